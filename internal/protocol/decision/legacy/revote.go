package legacy

import (
	"math"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// MayNeedRevote is a quick test that is true whenever SelectRevoters would select a replica.
// maxSupporterCount is an upper bound on the supporters of the leading form.
func (r *Rule) MayNeedRevote(maxSupporterCount, expectedCount int, policy *checker.Policy) bool {
	maxShortfall := r.current.GetRequiredSupport(policy, math.MaxInt64) - (r.faultLimit + 1)
	return maxSupporterCount > r.faultLimit && maxShortfall > expectedCount
}

// SelectRevoters returns the replicas to ask for a second ballot: those whose first ballot is
// outside the leading form, if that form would miss a semantic commit without them and could reach
// enough supporters with them. No ballot of input may be awaited. expectedCount is the number of outstanding
// first ballots on which the caller still counts, or minus the number of supporters that it may lose.
//
// The leading form needs more than f supporters, so that Byzantine replicas alone cannot make
// honest ones call their models again.
func (r *Rule) SelectRevoters(input decision.Input, expectedCount int, policy *checker.Policy) replicaset.Set {
	votes := newTally(input)
	var grouping decision.Grouping
	grouping.Build(input.Ballots, votes.getAnswered(), policy)
	leading := grouping.FindLargestWindow()
	if leading.Count() <= r.faultLimit {
		return 0
	}
	var revoters replicaset.Set
	uncastCount := 0
	for replica := range input.Ballots {
		switch ballot := &input.Ballots[replica]; {
		case ballot.Status == decision.Excluded:
		case !ballot.Cast:
			uncastCount++
		case !ballot.SecondCast && !leading.Contains(replica):
			revoters.Add(replica)
		}
	}
	median := input.Ballots[grouping.FindMedian(leading)].GetLastForm()
	shortfall := r.current.GetRequiredSupport(policy, median.PayoutCents) - leading.Count()
	if shortfall <= expectedCount || shortfall > uncastCount+revoters.Count() {
		return 0
	}
	if shortfall == 1 && r.version == version2 {
		return revoters
	}
	// Second ballots cannot settle a contest.
	if candidate := decision.NewFormCandidate(input.Ballots, votes.getAnswered(), leading, policy); r.isContested(&candidate, votes) {
		return 0
	}
	return revoters
}
