package legacy

import (
	"math/bits"

	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// needsLateAnswers reports whether a tally waits beyond the answer window: fewer than a quorum have
// answered, fewer than a quorum have finished, and the outstanding ballots could complete a commit. Up to
// f replicas that have not finished may all be Byzantine, so they alone do not prolong the wait.
func (e *Executor) needsLateAnswers(open *tally.Tally) bool {
	approvingMask, denyingMask := open.ApprovingMask&^open.DiscardedMask, open.DenyingMask&^open.DiscardedMask
	awaitedMask := open.GetOutstandingMask() & e.state.Conditions.ReachableMask
	return max(bits.OnesCount64(approvingMask|denyingMask), countFinishedReplicas(open)) < e.state.Membership.GetQuorum() &&
		max(bits.OnesCount64(approvingMask|awaitedMask), bits.OnesCount64(denyingMask|awaitedMask)) >= e.state.Rule.GetThreshold()
}

// countFinishedReplicas counts the replicas that owe no ballot, except those that are known to be
// faulty because their ballots are discarded or their model endpoint is down.
func countFinishedReplicas(t *tally.Tally) int {
	finishedMask := t.GetCastMask() &^ t.GetOutstandingMask()
	for index := range t.CountedVotes {
		if cause := t.CountedVotes[index].Labels.Abstention; cause != nil && cause.Reason == decision.ReasonModelUnavailable {
			finishedMask &^= 1 << t.CountedVotes[index].Replica
		}
	}
	return bits.OnesCount64(finishedMask)
}
