package ledger

import (
	"container/list"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// tally is an open attempt. It is undecided while Input is nil, then pending until its history
// has emitted the earlier decisions, and then takes late votes until it closes.
type tally struct {
	// Tally and votes are the replicated part; all other fields follow from them. Tally.Votes is nil.
	*wire.Tally
	votes []countedVote
	// The masks include the discarded votes.
	votedMask, approvingMask, denyingMask uint64
	// element is nil once the tally has closed.
	element   *list.Element
	isTouched bool
	// isFirstInHistory saves a read. It is false after a restart.
	isFirstInHistory bool

	policy        *checker.Policy
	facts         claim.Facts
	claimDigest   claim.Digest
	subject       claim.Digest
	nextInHistory *tally
}

func newTally(stored *wire.Tally, facts claim.Facts, policy *checker.Policy) *tally {
	created := &tally{Tally: stored, facts: facts, policy: policy, claimDigest: facts.ComputeDigest()}
	created.subject = claim.ComputeSubject(created.claimDigest, facts.Attempt, policy.GetDigest())
	return created
}

func (t *tally) getOriginalID() string { return claim.GetOriginalID(t.facts.ID) }

// getCastMask returns the replicas whose votes count.
func (t *tally) getCastMask() uint64 { return t.votedMask &^ t.DiscardedMask }

// getMissingMask returns the replicas that could still vote. Bits beyond the committee are set.
func (t *tally) getMissingMask() uint64 { return ^(t.votedMask | t.DiscardedMask) }

func (t *tally) lacksVote(replica int) bool { return hasReplica(t.getMissingMask(), replica) }

func (t *tally) buildAttempt(submitted *claim.Claim) *Attempt {
	return &Attempt{Subject: t.subject, AdmissionIndex: t.AdmissionIndex, Claim: submitted, Policy: t.policy, Ordinal: 1}
}

// addTally opens a tally. Calls must be in admission order.
func (l *Ledger) addTally(opened *tally) {
	opened.element = l.openTallies.PushBack(opened)
	l.talliesBySubject[opened.subject] = opened
	if opened.RecordIndex != nil {
		return
	}
	l.pendingByClaimID[opened.facts.ID] = opened
	queue := l.pendingHistories[opened.getOriginalID()]
	if queue == nil {
		queue = &pendingHistory{first: opened}
		l.pendingHistories[opened.getOriginalID()] = queue
	} else {
		queue.last.nextInHistory = opened
	}
	queue.last = opened
	queue.length++
}

// iterateTallies visits the open tallies in admission order. The visitor must not close any.
func (l *Ledger) iterateTallies(yield func(*tally) bool) {
	for element := l.openTallies.Front(); element != nil; element = element.Next() {
		if !yield(element.Value.(*tally)) {
			return
		}
	}
}

func hasReplica(mask uint64, replica int) bool { return replicaset.Set(mask).Contains(replica) }

// buildRuleInput returns the argument of the decision rule. The next call overwrites its ballots.
func (l *Ledger) buildRuleInput(input *wire.DecisionInput, votes []countedVote) decision.Input {
	for replica := range l.ballots {
		l.ballots[replica] = decision.Ballot{
			Cast:     hasReplica(input.CastMask, replica),
			Awaited:  hasReplica(input.AwaitedMask, replica),
			Standing: getStanding(input.ExcludedMask, input.AbstainingMask, replica),
		}
	}
	for index := range votes {
		if ballot := &l.ballots[votes[index].replica]; ballot.Cast {
			ballot.Form = votes[index].getForm()
		}
	}
	return decision.Input{Ballots: l.ballots, Expired: input.Expired, Caution: decision.Caution(input.Caution)}
}

func getStanding(excludedMask, abstainingMask uint64, replica int) decision.Standing {
	switch {
	case hasReplica(excludedMask, replica):
		return decision.Excluded
	case hasReplica(abstainingMask, replica):
		return decision.Abstaining
	}
	return decision.Active
}
