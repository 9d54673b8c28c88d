package ledger

import (
	"math/bits"

	"github.com/lorvane/quorate/internal/protocol/decision"
)

// needsLateAnswers reports whether a tally waits beyond the answer window: fewer than a quorum have
// answered, fewer than a quorum have finished, and the outstanding ballots could complete a commit. Up to
// f replicas that have not finished may all be Byzantine, so they alone do not prolong the wait.
func (l *Ledger) needsLateAnswers(open *tally) bool {
	approvingMask, denyingMask := open.approvingMask&^open.DiscardedMask, open.denyingMask&^open.DiscardedMask
	awaitedMask := open.getOutstandingMask() & l.conditions.reachableMask
	return max(bits.OnesCount64(approvingMask|denyingMask), open.countFinishedReplicas()) < l.membership.GetQuorum() &&
		max(bits.OnesCount64(approvingMask|awaitedMask), bits.OnesCount64(denyingMask|awaitedMask)) >= l.rule.GetThreshold()
}

// countFinishedReplicas counts the replicas that owe no ballot, except those that are known to be
// faulty because their ballots are discarded or their model endpoint is down.
func (t *tally) countFinishedReplicas() int {
	finishedMask := t.getCastMask() &^ t.getOutstandingMask()
	for index := range t.votes {
		if cause := t.votes[index].labels.abstention; cause != nil && cause.Reason == decision.ReasonModelUnavailable {
			finishedMask &^= 1 << t.votes[index].replica
		}
	}
	return bits.OnesCount64(finishedMask)
}
