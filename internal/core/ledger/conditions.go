package ledger

import (
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// conditions is everything outside a tally that the evaluation of all tallies depends on.
type conditions struct {
	excludedMask, abstainingMask uint64
	// reachableMask omits the replicas that are excluded or slow, or that a quorum reports as unreachable.
	reachableMask uint64
	// recentMask omits only those that are excluded or slow, or that a quorum reports as absent.
	recentMask uint64
	// Under rules version 3, no decision waits for the replicas of slowMask, but a decided tally stays open for their ballots.
	slowMask        uint64
	supportMargin   decision.SupportMargin
	correlatedPairs *wire.CorrelatedPairs
	// reachableMargin is the support margin that the ballots of the open tallies can bring about. It is 0 before rules version 4.
	reachableMargin decision.SupportMargin
	// While isStatusChanging, no disagreement is decided early, because its dissenters may soon be abstaining.
	isStatusChanging bool
	// expectedMask is reachableMask without the replicas that report being behind or lacking their model.
	expectedMask                  uint64
	waivedMask, dissentWaivedMask uint64
}

// getPresentMask returns the replicas that are neither excluded nor absent.
func (c *conditions) getPresentMask() uint64 { return c.recentMask | c.slowMask }

// watermarks holds, for each timer, the number of admissions for which it has run out at a quorum.
// More than f members of a quorum are honest, so Byzantine replicas cannot shorten a timer.
type watermarks struct{ revote, window, expiry uint64 }

func (w watermarks) countEndedWindows() uint64 { return max(w.window, w.expiry) }

func (l *Ledger) computeConditions() conditions {
	current := conditions{supportMargin: l.calibration.GetSupportMargin(), correlatedPairs: l.calibration.GetCorrelatedPairs()}
	current.waivedMask, current.dissentWaivedMask = l.state.WaivedMask, l.state.DissentWaivedMask
	if l.GetRules().Voting.AwaitsAllBallots || l.GetRules().Histories.HasFinalization {
		current.reachableMargin = l.calibration.ComputeReachableMargin(l.openTallies.Len())
	}
	for index := range l.membership.GetVoters().All() {
		bit := uint64(1) << index
		if l.IsExcluded(index) {
			current.excludedMask |= bit
			continue
		}
		if l.calibration.IsAbstaining(index) {
			current.abstainingMask |= bit
		}
		if !l.isReportedByQuorum(index, (*wire.Report).GetUnreachableMask) {
			current.reachableMask |= bit
		}
		if !l.isReportedByQuorum(index, (*wire.Report).GetAbsentMask) {
			current.recentMask |= bit
		}
	}
	// A commit shows that a quorum is connected. Reports against more than f replicas are therefore
	// outdated or describe a partial partition, and would abort attempts on the ballots of a minority.
	includedMask := l.getIncludedMask(current.excludedMask)
	if bits.OnesCount64(includedMask&^current.reachableMask) > l.membership.GetFaultLimit() {
		current.reachableMask, current.recentMask = includedMask, includedMask
	}
	current.slowMask = l.selectSlowReplicas(current)
	current.reachableMask &^= current.slowMask
	current.recentMask &^= current.slowMask
	current.isStatusChanging = l.GetRules().Ledger.DecidesEarly && l.calibration.IsStatusChanging(replicaset.Set(current.reachableMask))
	current.expectedMask = l.selectExpectedReplicas(current.reachableMask)
	return current
}

// selectExpectedReplicas believes only a replica's own report, so no liar can keep an abort from waiting for an honest
// ballot. It removes no replica unless a quorum remains, because the decision would otherwise follow the ninth ballot at once.
func (l *Ledger) selectExpectedReplicas(reachableMask uint64) uint64 {
	expectedMask := reachableMask
	for index, replica := range l.state.Replicas {
		if replica.Report.GetBehind() || replica.Report.GetModelUnavailable() {
			expectedMask &^= 1 << index
		}
	}
	if !l.GetRules().Histories.HasFinalization || bits.OnesCount64(expectedMask) < l.membership.GetQuorum() {
		return reachableMask
	}
	return expectedMask
}

func (l *Ledger) getIncludedMask(excludedMask uint64) uint64 {
	return uint64(l.membership.GetVoters()) &^ excludedMask
}

func (l *Ledger) isReportedByQuorum(replica int, getMask func(*wire.Report) uint64) bool {
	reportCount := l.countReports(replica, getMask)
	return reportCount >= l.membership.GetQuorum()
}

func (l *Ledger) countReports(replica int, getMask func(*wire.Report) uint64) (reportCount int) {
	for _, author := range l.state.Replicas {
		// The report of an excluded author is no longer updated.
		if !author.Excluded && hasReplica(getMask(author.Report), replica) {
			reportCount++
		}
	}
	return reportCount
}

func (l *Ledger) computeWatermarks() watermarks {
	return watermarks{
		revote: l.findQuorumWatermark(func(author *wire.ReplicaState) uint64 { return author.Report.GetRevoteWatermark() }),
		window: l.findQuorumWatermark(func(author *wire.ReplicaState) uint64 { return author.Report.GetWindowWatermark() }),
		expiry: l.findQuorumWatermark((*wire.ReplicaState).GetWatermark),
	}
}

// findQuorumWatermark returns the highest value that the watermarks of a quorum have reached.
func (l *Ledger) findQuorumWatermark(getWatermark func(*wire.ReplicaState) uint64) uint64 {
	values := make([]uint64, 0, cluster.MaxReplicaCount)
	for _, author := range l.state.Replicas {
		values = append(values, getWatermark(author))
	}
	slices.Sort(values)
	return values[len(values)-l.membership.GetQuorum()]
}
