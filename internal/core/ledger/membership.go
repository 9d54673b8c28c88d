package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// A tally follows the membership until its decision, and then keeps the voters and families of that decision.

// membershipRules holds the decision rule of each cluster.Membership.MembershipEpoch. It is immutable, so views share it.
type membershipRules map[uint32]*decision.Rule

// changeMembership changes nothing but e.nextMembership.
func (e *execution) changeMembership(command *record.AdminCommand) error {
	if command.Replica != 0 || command.Address != "" {
		return fmt.Errorf("replica and address are not allowed for %s", record.ActionChangeMembership)
	}
	next, err := e.membership.ApplyChanges(command.Changes)
	if err != nil {
		return err
	}
	if _, err := decision.NewRule(next.GetFamilyIndexes()); err != nil {
		return err
	}
	if count := e.selectKeptWaivers(next).Count(); count > next.GetFaultLimit() {
		return fmt.Errorf("%d replicas have a waiver, and the new fault limit is %d; remove a waiver first", count, next.GetFaultLimit())
	}
	e.nextMembership = next
	return nil
}

// selectKeptWaivers returns the replicas that have a waiver in next. A removal waives the missing ballots of a replica,
// but not the contests that it has cast, so a waiver of those remains.
func (l *Ledger) selectKeptWaivers(next *cluster.Membership) replicaset.Set {
	return replicaset.Set(l.state.WaivedMask)&next.GetVoters() | replicaset.Set(l.state.DissentWaivedMask)
}

func (e *execution) isMembershipChanging() bool {
	return e.nextMembership != nil && e.nextMembership.MembershipEpoch != e.membership.MembershipEpoch
}

// listNextReplicas omits the addresses of cluster.json, which may differ between nodes.
func (e *execution) listNextReplicas() []cluster.Replica {
	replicas := slices.Clone(e.nextMembership.Replicas)
	for index, replica := range e.state.Replicas {
		replicas[index].Address = replica.Address
	}
	return replicas
}

// adoptMembership is startEpoch for a membership change. It follows the last decision of the commit, because the
// certificates of that commit prove only the old membership.
func (e *execution) adoptMembership() error {
	previous, next := e.membership, e.nextMembership
	promoted, removed := next.GetVoters()&^previous.GetVoters(), previous.GetVoters()&^next.GetVoters()
	isAdmissionLimited := e.computeAdmissionLimits().live != math.MaxUint64
	stored := &wire.MembershipState{Epoch: next.Epoch}
	for index, replica := range next.Replicas {
		stored.Replicas = append(stored.Replicas, &wire.MemberState{Family: replica.Family, Temperature: replica.Temperature, Role: string(replica.Role)})
		if index == len(e.state.Replicas) {
			e.state.Replicas = append(e.state.Replicas, &wire.ReplicaState{VerifierKey: replica.VerifierKey, Address: replica.Address})
		}
		// Only voters have reports, so every quorum of reports is one of voters.
		if state := e.state.Replicas[index]; removed.Contains(index) {
			e.state.Replicas[index] = &wire.ReplicaState{VerifierKey: state.VerifierKey, Address: state.Address}
		} else if promoted.Contains(index) && isAdmissionLimited {
			state.AvailableCapacity = &wire.ReplicaCapacity{}
		}
	}
	e.state.Memberships = append(e.state.Memberships, stored)
	rulesByEpoch, err := e.buildMembershipRules(e.state)
	if err != nil {
		return err
	}
	e.restartRounds()
	e.calibration = e.calibration.AdaptTo(next)
	e.setMembership(next, rulesByEpoch)
	e.state.WaivedMask = uint64(e.selectKeptWaivers(next))
	for open := range e.iterateTallies {
		if open.DiscardedMask |= uint64(removed); open.Input != nil {
			open.DiscardedMask |= uint64(promoted)
		} else if promoted != 0 {
			// The new voters have not had the answer window, so an abort must wait for them.
			open.IsOverdue = true
		}
	}
	if removed != 0 {
		e.scheduleReviews(0)
	}
	// A snapshot follows, and restoreSnapshot derives the same values.
	e.conditions, e.watermarks, e.state.IsReevaluationDue = e.computeConditions(), e.computeWatermarks(), true
	return nil
}

func (l *Ledger) setMembership(membership *cluster.Membership, rulesByEpoch membershipRules) {
	l.membership, l.rulesByEpoch, l.rule = membership, rulesByEpoch, rulesByEpoch[membership.MembershipEpoch]
	l.observations = make([]calibration.Observation, membership.GetSize())
}

// findRule returns the rule of the decision of open, or the current one if it is undecided.
func (l *Ledger) findRule(open *tally) *decision.Rule {
	if open.Input == nil {
		return l.rule
	}
	return l.rulesByEpoch[open.Input.MembershipEpoch]
}

func (l *Ledger) buildMembershipRules(state *wire.LedgerState) (rulesByEpoch membershipRules, err error) {
	rulesByEpoch = membershipRules{}
	for _, stored := range append([]*wire.MembershipState{nil}, state.Memberships...) {
		families := cluster.Membership{Replicas: l.listReplicas(stored)}
		if rulesByEpoch[stored.GetEpoch()], err = decision.NewRule(families.GetFamilyIndexes()); err != nil {
			return nil, err
		}
	}
	return rulesByEpoch, nil
}

// listReplicas returns the replicas of cluster.json with the changes of stored, which may be nil.
func (l *Ledger) listReplicas(stored *wire.MembershipState) []cluster.Replica {
	replicas := slices.Clone(l.config.Committees[l.committee].Replicas)
	for index, member := range stored.GetReplicas() {
		if index == len(replicas) {
			replicas = append(replicas, cluster.Replica{Index: index})
		}
		replicas[index].Family, replicas[index].Temperature, replicas[index].Role = member.Family, member.Temperature, cluster.Role(member.Role)
	}
	return replicas
}

// listEpochReplicas is listReplicas for a cluster.Membership.MembershipEpoch.
func (l *Ledger) listEpochReplicas(epoch uint32) []cluster.Replica {
	for _, stored := range l.state.Memberships {
		if stored.Epoch == epoch {
			return l.listReplicas(stored)
		}
	}
	return l.listReplicas(nil)
}

// buildRepeatedAborts prepares aborts for the review of a commit of commitEpoch. Each answer keeps the family
// in which it was cast, so neither the removal of a replica nor its move to another family ends a contest.
func (l *Ledger) buildRepeatedAborts(aborts []*claim.Decision, commitEpoch uint32) (repeated []decision.RepeatedAbort) {
	for _, aborted := range aborts {
		merged, abortReplicas := cluster.Membership{Replicas: l.listEpochReplicas(commitEpoch)}, l.listEpochReplicas(aborted.MembershipEpoch)
		for _, answer := range aborted.Ballots.Answers {
			merged.Replicas[answer.Replica] = abortReplicas[answer.Replica]
		}
		repeated = append(repeated, decision.RepeatedAbort{Answers: aborted.Ballots.Answers, Families: decision.GroupFamilies(merged.GetFamilyIndexes())})
	}
	return repeated
}

// restoreMembership returns the current membership of the state of a snapshot.
func (l *Ledger) restoreMembership(state *wire.LedgerState) (*cluster.Membership, error) {
	var last *wire.MembershipState
	if count := len(state.Memberships); count > 0 {
		last = state.Memberships[count-1]
	}
	replicas := l.listReplicas(last)
	if len(state.Replicas) != len(replicas) {
		return nil, fmt.Errorf("the snapshot has %d replicas, not %d", len(state.Replicas), len(replicas))
	}
	for index, replica := range state.Replicas {
		// The addresses in cluster.json may differ between nodes, so a snapshot holds only those of admin commands.
		replicas[index].VerifierKey, replicas[index].Address = replica.VerifierKey, cmp.Or(replica.Address, replicas[index].Address)
	}
	membership, err := cluster.NewMembership(l.membership.Origin, state.Epoch, replicas)
	if err != nil {
		return nil, err
	}
	membership.MembershipEpoch = last.GetEpoch()
	return membership, nil
}

// ClosedTally is what a learner compares its own answer with.
type ClosedTally struct {
	Subject         claim.Digest
	Result          decision.Result
	AnswersByFamily map[string][]claim.Form
}

// SetListsClosedTallies selects whether Effects.ClosedTallies is filled. It affects no result.
func (l *Ledger) SetListsClosedTallies(isListed bool) { l.listsClosedTallies = isListed }

// listClosedTally follows the collection of e.observations.
func (e *execution) listClosedTally(subject claim.Digest, result decision.Result) {
	if !e.listsClosedTallies {
		return
	}
	closed := ClosedTally{Subject: subject, Result: result, AnswersByFamily: map[string][]claim.Form{}}
	for replica, observed := range e.observations {
		if family := e.membership.Replicas[replica].Family; observed.Form.Verdict != claim.NoVerdict {
			closed.AnswersByFamily[family] = append(closed.AnswersByFamily[family], observed.Form)
		}
	}
	e.effects.ClosedTallies = append(e.effects.ClosedTallies, closed)
}
