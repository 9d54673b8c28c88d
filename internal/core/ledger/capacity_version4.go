package ledger

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// Only rules version 4 limits the capacity of a replica by its recent ballots.

// findTrialReplicas returns the replicas whose capacity ends at trialLimit. The attempts up to it let them show a recovery.
func (l *Ledger) findTrialReplicas(ignoredMask uint64) (trialMask, trialLimit uint64) {
	maxCount := l.GetRules().Ledger.MaxUnsupportedCount
	if maxCount == 0 {
		return 0, 0
	}
	for replica, author := range l.state.Replicas {
		if author.AvailableCapacity.GetUnsupportedCount() == maxCount {
			trialMask |= 1 << replica
		}
	}
	// Without a quorum of other replicas, the commits need those of trialMask too.
	if trialMask |= l.computeConditions().slowMask; bits.OnesCount64((ignoredMask|trialMask)&uint64(l.membership.GetVoters())) > l.membership.GetFaultLimit() {
		return 0, 0
	}
	return trialMask, l.state.AdmissionCount + uint64(max(0, l.GetRules().Ledger.TrialAttemptCount-l.GetUndecidedCount()))
}

// recordSupport updates the unsupported counts if a quorum of the first ballots of closing agree. That
// resets the counts of a quorum, so at most f replicas have one.
func (l *Ledger) recordSupport(closing *tally) {
	maxCount := l.GetRules().Ledger.MaxUnsupportedCount
	if maxCount == 0 {
		return
	}
	for index := range closing.votes {
		supporterMask := closing.findFirstSupporters(closing.votes[index].getForm())
		if bits.OnesCount64(supporterMask) < l.membership.GetQuorum() {
			continue
		}
		for replica, author := range l.state.Replicas {
			if author.AvailableCapacity != nil && hasReplica(supporterMask, replica) {
				author.AvailableCapacity.UnsupportedCount = 0
			} else if author.AvailableCapacity != nil {
				author.AvailableCapacity.UnsupportedCount = min(author.AvailableCapacity.UnsupportedCount+1, maxCount)
			}
		}
		return
	}
}

func (t *tally) findFirstSupporters(form claim.Form) (supporterMask uint64) {
	for index := range t.votes {
		if vote := &t.votes[index]; form.Verdict != claim.NoVerdict && !vote.isSecond && decision.Agree(new(vote.getForm()), &form, t.policy) {
			supporterMask |= 1 << vote.replica
		}
	}
	return supporterMask & t.getCastMask()
}
