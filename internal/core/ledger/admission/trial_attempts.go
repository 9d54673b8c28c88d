package admission

import "math/bits"

// findTrialReplicas returns the replicas whose capacity ends at trialLimit. The attempts up to it let them show a recovery.
func (a *Admitter) findTrialReplicas(ignoredMask uint64) (trialMask, trialLimit uint64) {
	maxCount := a.state.GetRules().Ledger.MaxUnsupportedCount
	if maxCount == 0 {
		return 0, 0
	}
	for replica, author := range a.state.Replicas {
		if author.AvailableCapacity.GetUnsupportedCount() == maxCount {
			trialMask |= 1 << replica
		}
	}
	// Without a quorum of other replicas, the commits need those of trialMask too.
	if trialMask |= a.state.ComputeConditions().SlowMask; bits.OnesCount64((ignoredMask|trialMask)&uint64(a.state.Membership.GetVoters())) > a.state.Membership.GetFaultLimit() {
		return 0, 0
	}
	return trialMask, a.state.AdmissionCount + uint64(max(0, a.state.GetRules().Ledger.TrialAttemptCount-a.tallies.GetUndecidedCount()))
}
