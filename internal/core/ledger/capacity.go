package ledger

import (
	"math"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// executeCapacityReport stores the capacity that author reports. Unlike a watermark, the limit may decrease.
func (e *execution) executeCapacityReport(author *wire.ReplicaState, report *wire.Report) {
	if e.GetRules().Ledger.HasAdmissionQueue && report.AdmissionLimit != nil {
		author.AvailableCapacity = &wire.ReplicaCapacity{
			AdmissionLimit:     *report.AdmissionLimit,
			BulkAdmissionLimit: min(report.BulkAdmissionLimit, *report.AdmissionLimit),
			WaitWatermark:      max(author.AvailableCapacity.GetWaitWatermark(), min(report.WaitWatermark, e.state.EnqueuedCount)),
			UnsupportedCount:   author.AvailableCapacity.GetUnsupportedCount(),
		}
	}
}

// admissionLimits holds the admission counts up to which a quorum has capacity for live and for bulk claims.
type admissionLimits struct{ live, bulk uint64 }

// computeAdmissionLimits returns the limits that a quorum reports. More than f members of a quorum are honest, so
// Byzantine replicas cannot raise a limit above theirs, and the honest replicas form a quorum without them.
//
// There is no limit until a quorum has reported one, which takes a commit after the genesis or the
// activation of the rules. A replica cannot withdraw its first report.
func (l *Ledger) computeAdmissionLimits() admissionLimits {
	reportCount, ignoredMask := 0, uint64(0)
	for replica, author := range l.state.Replicas {
		if author.AvailableCapacity != nil {
			reportCount++
		}
		// The last limit of a stopped replica can be thousands of admissions ahead.
		isStopped := l.GetRules().Voting.IgnoresUnreachableCapacity && l.isReportedByQuorum(replica, (*wire.Report).GetUnreachableMask)
		// The votes of an excluded replica do not count, and a replacement has no capacity before its own report.
		if isStopped || author.Excluded || author.Report == nil {
			ignoredMask |= 1 << replica
		}
	}
	if reportCount < l.membership.GetQuorum() {
		return admissionLimits{math.MaxUint64, math.MaxUint64}
	}
	trialMask, trialLimit := l.findTrialReplicas(ignoredMask)
	findLimit := func(getLimit func(*wire.ReplicaCapacity) uint64) uint64 {
		return l.findQuorumWatermark(func(author *wire.ReplicaState) uint64 {
			switch replica := slices.Index(l.state.Replicas, author); {
			case hasReplica(ignoredMask, replica):
				return 0
			case hasReplica(trialMask, replica):
				return min(getLimit(author.AvailableCapacity), trialLimit)
			}
			return getLimit(author.AvailableCapacity)
		})
	}
	return admissionLimits{findLimit((*wire.ReplicaCapacity).GetAdmissionLimit), findLimit((*wire.ReplicaCapacity).GetBulkAdmissionLimit)}
}
