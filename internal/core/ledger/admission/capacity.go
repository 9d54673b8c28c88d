package admission

import (
	"math"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Limits holds the admission counts up to which a quorum has capacity for live and for bulk claims.
type Limits struct{ Live, Bulk uint64 }

// ComputeLimits returns the limits that a quorum reports. More than f members of a quorum are honest, so
// Byzantine replicas cannot raise a limit above theirs, and the honest replicas form a quorum without them.
//
// There is no limit until a quorum has reported one, which takes a commit after the genesis or the
// activation of the rules. A replica cannot withdraw its first report.
func (a *Admitter) ComputeLimits() Limits {
	reportCount, ignoredMask := 0, uint64(0)
	for replica, author := range a.state.Replicas {
		if author.AvailableCapacity != nil {
			reportCount++
		}
		// The last limit of a stopped replica can be thousands of admissions ahead.
		isStopped := a.state.GetRules().Voting.IgnoresUnreachableCapacity && a.state.IsReportedByQuorum(replica, (*wire.Report).GetUnreachableMask)
		// The votes of an excluded replica do not count, and a replacement has no capacity before its own report.
		if isStopped || author.Excluded || author.Report == nil {
			ignoredMask |= 1 << replica
		}
	}
	if reportCount < a.state.Membership.GetQuorum() {
		return Limits{math.MaxUint64, math.MaxUint64}
	}
	trialMask, trialLimit := a.findTrialReplicas(ignoredMask)
	findLimit := func(getLimit func(*wire.ReplicaCapacity) uint64) uint64 {
		return a.state.FindQuorumWatermark(func(author *wire.ReplicaState) uint64 {
			switch replica := slices.Index(a.state.Replicas, author); {
			case replicaset.Set(ignoredMask).Contains(replica):
				return 0
			case replicaset.Set(trialMask).Contains(replica):
				return min(getLimit(author.AvailableCapacity), trialLimit)
			}
			return getLimit(author.AvailableCapacity)
		})
	}
	return Limits{findLimit((*wire.ReplicaCapacity).GetAdmissionLimit), findLimit((*wire.ReplicaCapacity).GetBulkAdmissionLimit)}
}

// BeginCommit fixes the limits for the claims in the blocks of a commit.
func (a *Admitter) BeginCommit() { a.limits = a.ComputeLimits() }
