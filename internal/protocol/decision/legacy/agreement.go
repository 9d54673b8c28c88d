package legacy

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// FindAgreeingReplicas returns the replicas whose answers all agree with one form that has the supporters of its tier and that no contest
// prevents. Those forms include the semantic commit of input, if it has one. grouping holds the answers of input, which awaits no ballot.
func FindAgreeingReplicas(families decision.Families, input decision.Input, grouping *decision.Grouping, policy *checker.Policy) (agreeing replicaset.Set) {
	rule, votes := Rule{families: families, threshold: decision.ComputeThreshold(families)}, newTally(input)
	for _, window := range grouping.GetWindows() {
		if window.Count() < rule.threshold {
			continue
		}
		candidate, median := decision.NewFormCandidate(input.Ballots, votes.getAnswered(), window, policy), input.Ballots[grouping.FindMedian(window)].GetLastForm()
		candidate.RemoveAgreeingDissent(median)
		if window.Count() >= decision.FindTier(policy, median.PayoutCents).Supporters && !rule.isContested(&candidate, votes) {
			agreeing |= votes.getAnswered() &^ candidate.GetDissenters()
		}
	}
	return agreeing
}
