package replicated

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A tally keeps the voters and families of its admission, so that no change discards a ballot or ends a contest. Before
// rules version 6, it follows the membership until its decision.

// MembershipRules holds the decision rule of each cluster.Membership.MembershipEpoch. It is immutable, so views share it.
type MembershipRules map[uint32]*decision.Rule

// SetMembership takes the result of BuildMembershipRules.
func (s *State) SetMembership(membership *cluster.Membership, rulesByEpoch MembershipRules) {
	s.Membership, s.RulesByEpoch, s.Rule = membership, rulesByEpoch, rulesByEpoch[membership.MembershipEpoch]
}

// FindMembershipEpoch returns the epoch whose voters and families decide open.
func (s *State) FindMembershipEpoch(open *tally.Tally) uint32 {
	switch {
	case open.Input != nil:
		return open.Input.MembershipEpoch
	case open.PinnedMembershipEpoch != nil:
		return *open.PinnedMembershipEpoch
	}
	return s.Membership.MembershipEpoch
}

// FindRule returns the rule of FindMembershipEpoch.
func (s *State) FindRule(open *tally.Tally) *decision.Rule {
	if open.Input == nil && open.PinnedMembershipEpoch == nil {
		return s.Rule
	}
	return s.RulesByEpoch[s.FindMembershipEpoch(open)]
}

// BuildMembershipRules returns the decision rule of each membership of state.
func (s *State) BuildMembershipRules(state *wire.LedgerState) (rulesByEpoch MembershipRules, err error) {
	rulesByEpoch = MembershipRules{}
	for _, stored := range append([]*wire.MembershipState{nil}, state.Memberships...) {
		families := cluster.Membership{Replicas: s.listReplicas(stored)}
		if rulesByEpoch[stored.GetEpoch()], err = decision.NewRule(families.GetFamilyIndexes()); err != nil {
			return nil, err
		}
	}
	return rulesByEpoch, nil
}

// listReplicas returns the replicas of cluster.json with the changes of stored, which may be nil.
func (s *State) listReplicas(stored *wire.MembershipState) []cluster.Replica {
	replicas := slices.Clone(s.Config.Committees[s.Committee].Replicas)
	for index, member := range stored.GetReplicas() {
		if index == len(replicas) {
			replicas = append(replicas, cluster.Replica{Index: index})
		}
		replicas[index].Family, replicas[index].Temperature, replicas[index].Role = member.Family, member.Temperature, cluster.Role(member.Role)
	}
	return replicas
}

// ListEpochReplicas is listReplicas for a cluster.Membership.MembershipEpoch.
func (s *State) ListEpochReplicas(epoch uint32) []cluster.Replica {
	for _, stored := range s.Memberships {
		if stored.Epoch == epoch {
			return s.listReplicas(stored)
		}
	}
	return s.listReplicas(nil)
}

// RestoreMembership returns the current membership of the state of a snapshot.
func (s *State) RestoreMembership(state *wire.LedgerState) (*cluster.Membership, error) {
	var last *wire.MembershipState
	if count := len(state.Memberships); count > 0 {
		last = state.Memberships[count-1]
	}
	replicas := s.listReplicas(last)
	if len(state.Replicas) != len(replicas) {
		return nil, fmt.Errorf("the snapshot has %d replicas, not %d", len(state.Replicas), len(replicas))
	}
	for index, replica := range state.Replicas {
		// The addresses in cluster.json may differ between nodes, so a snapshot holds only those of admin commands.
		replicas[index].VerifierKey, replicas[index].Address = replica.VerifierKey, cmp.Or(replica.Address, replicas[index].Address)
	}
	membership, err := cluster.NewMembership(s.Membership.Origin, state.Epoch, replicas)
	if err != nil {
		return nil, err
	}
	membership.MembershipEpoch = last.GetEpoch()
	return membership, nil
}

// BuildRuleInput returns the argument of the decision rule, whose ballots are stored in buffer.
func (s *State) BuildRuleInput(input *wire.DecisionInput, open *tally.Tally, buffer *tally.BallotBuffer) decision.Input {
	return tally.FillRuleInput(s.FindRule(open), input, open.CountedVotes, buffer)
}
