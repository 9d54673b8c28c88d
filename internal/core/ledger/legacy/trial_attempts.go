package legacy

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Only rules version 4 limits the capacity of a replica by its recent ballots.

// FindTrialReplicas returns the replicas whose capacity ends at trialLimit. The attempts up to it let them show a recovery.
func (e *Executor) FindTrialReplicas(ignoredMask uint64) (trialMask, trialLimit uint64) {
	maxCount := e.state.GetRules().Ledger.MaxUnsupportedCount
	if maxCount == 0 {
		return 0, 0
	}
	for replica, author := range e.state.Replicas {
		if author.AvailableCapacity.GetUnsupportedCount() == maxCount {
			trialMask |= 1 << replica
		}
	}
	// Without a quorum of other replicas, the commits need those of trialMask too.
	if trialMask |= e.state.ComputeConditions().SlowMask; bits.OnesCount64((ignoredMask|trialMask)&uint64(e.state.Membership.GetVoters())) > e.state.Membership.GetFaultLimit() {
		return 0, 0
	}
	return trialMask, e.state.AdmissionCount + uint64(max(0, e.state.GetRules().Ledger.TrialAttemptCount-e.tallies.GetUndecidedCount()))
}

// recordSupport updates the unsupported counts if a quorum of the first ballots of closing agree. That
// resets the counts of a quorum, so at most f replicas have one.
func (e *Executor) recordSupport(closing *tally.Tally) {
	maxCount := e.state.GetRules().Ledger.MaxUnsupportedCount
	if maxCount == 0 {
		return
	}
	for index := range closing.CountedVotes {
		supporterMask := findFirstSupporters(closing, closing.CountedVotes[index].GetForm())
		if bits.OnesCount64(supporterMask) < e.state.Membership.GetQuorum() {
			continue
		}
		for replica, author := range e.state.Replicas {
			if author.AvailableCapacity != nil && replicaset.Set(supporterMask).Contains(replica) {
				author.AvailableCapacity.UnsupportedCount = 0
			} else if author.AvailableCapacity != nil {
				author.AvailableCapacity.UnsupportedCount = min(author.AvailableCapacity.UnsupportedCount+1, maxCount)
			}
		}
		return
	}
}

func findFirstSupporters(t *tally.Tally, form claim.Form) (supporterMask uint64) {
	for index := range t.CountedVotes {
		if vote := &t.CountedVotes[index]; form.Verdict != claim.NoVerdict && !vote.IsSecond && decision.Agree(new(vote.GetForm()), &form, t.Policy) {
			supporterMask |= 1 << vote.Replica
		}
	}
	return supporterMask & t.GetCastMask()
}
