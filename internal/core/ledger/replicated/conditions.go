package replicated

import (
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Conditions is everything outside a tally that the evaluation of all tallies depends on.
type Conditions struct {
	ExcludedMask, AbstainingMask uint64
	// ReachableMask omits the replicas that are excluded or slow, or that a quorum reports as unreachable.
	ReachableMask uint64
	// RecentMask omits only those that are excluded or slow, or that a quorum reports as absent.
	RecentMask uint64
	// Under rules version 3, no decision waits for the replicas of SlowMask, but a decided tally stays open for their ballots.
	SlowMask        uint64
	SupportMargin   decision.SupportMargin
	correlatedPairs *wire.CorrelatedPairs
	// ReachableMargin is the support margin that the ballots of the open tallies can bring about. It is 0 before rules version 4.
	ReachableMargin decision.SupportMargin
	// While IsStatusChanging, no disagreement is decided early, because its dissenters may soon be abstaining.
	IsStatusChanging bool
	// ExpectedMask is ReachableMask without the replicas that report being behind or lacking their model.
	ExpectedMask                  uint64
	WaivedMask, DissentWaivedMask uint64
}

// GetPresentMask returns the replicas that are neither excluded nor absent.
func (c *Conditions) GetPresentMask() uint64 { return c.RecentMask | c.SlowMask }

// Watermarks holds, for each timer, the number of admissions for which it has run out at a quorum.
// More than f members of a quorum are honest, so Byzantine replicas cannot shorten a timer.
type Watermarks struct{ Revote, Window, expiry uint64 }

// CountEndedWindows returns the number of admissions whose answer window has ended.
func (w Watermarks) CountEndedWindows() uint64 { return max(w.Window, w.expiry) }

// ComputeConditions returns the conditions that follow from the newest reports and from calibration.
func (s *State) ComputeConditions() Conditions {
	current := Conditions{SupportMargin: s.Calibration.GetSupportMargin(), correlatedPairs: s.Calibration.GetCorrelatedPairs()}
	current.WaivedMask, current.DissentWaivedMask = s.WaivedMask, s.DissentWaivedMask
	if s.GetRules().Voting.AwaitsAllBallots || s.GetRules().Histories.HasFinalization {
		current.ReachableMargin = s.Calibration.ComputeReachableMargin(s.tallies.GetOpenCount())
	}
	for index := range s.Membership.GetVoters().All() {
		bit := uint64(1) << index
		if s.IsExcluded(index) {
			current.ExcludedMask |= bit
			continue
		}
		if s.Calibration.IsAbstaining(index) {
			current.AbstainingMask |= bit
		}
		if !s.IsReportedByQuorum(index, (*wire.Report).GetUnreachableMask) {
			current.ReachableMask |= bit
		}
		if !s.IsReportedByQuorum(index, (*wire.Report).GetAbsentMask) {
			current.RecentMask |= bit
		}
	}
	// A commit shows that a quorum is connected. Reports against more than f replicas are therefore
	// outdated or describe a partial partition, and would abort attempts on the ballots of a minority.
	includedMask := s.GetIncludedMask(current.ExcludedMask)
	if bits.OnesCount64(includedMask&^current.ReachableMask) > s.Membership.GetFaultLimit() {
		current.ReachableMask, current.RecentMask = includedMask, includedMask
	}
	current.SlowMask = s.selectSlowReplicas(current)
	current.ReachableMask &^= current.SlowMask
	current.RecentMask &^= current.SlowMask
	current.IsStatusChanging = s.GetRules().Ledger.DecidesEarly && s.Calibration.IsStatusChanging(replicaset.Set(current.ReachableMask))
	current.ExpectedMask = s.selectExpectedReplicas(current.ReachableMask)
	return current
}

// selectExpectedReplicas believes only a replica's own report, so no liar can keep an abort from waiting for an honest
// ballot. It removes no replica unless a quorum remains, because the decision would otherwise follow the ninth ballot at once.
func (s *State) selectExpectedReplicas(reachableMask uint64) uint64 {
	expectedMask := reachableMask
	for index, replica := range s.Replicas {
		if replica.Report.GetBehind() || replica.Report.GetModelUnavailable() {
			expectedMask &^= 1 << index
		}
	}
	if !s.GetRules().Histories.HasFinalization || bits.OnesCount64(expectedMask) < s.Membership.GetQuorum() {
		return reachableMask
	}
	return expectedMask
}

// GetIncludedMask returns the voters that are not in excludedMask.
func (s *State) GetIncludedMask(excludedMask uint64) uint64 {
	return uint64(s.Membership.GetVoters()) &^ excludedMask
}

// IsReportedByQuorum reports whether getMask contains replica for the reports of a quorum.
func (s *State) IsReportedByQuorum(replica int, getMask func(*wire.Report) uint64) bool {
	reportCount := s.countReports(replica, getMask)
	return reportCount >= s.Membership.GetQuorum()
}

func (s *State) countReports(replica int, getMask func(*wire.Report) uint64) (reportCount int) {
	for _, author := range s.Replicas {
		// The report of an excluded author is no longer updated.
		if !author.Excluded && replicaset.Set(getMask(author.Report)).Contains(replica) {
			reportCount++
		}
	}
	return reportCount
}

// ComputeWatermarks returns the watermarks that follow from the newest reports.
func (s *State) ComputeWatermarks() Watermarks {
	return Watermarks{
		Revote: s.FindQuorumWatermark(func(author *wire.ReplicaState) uint64 { return author.Report.GetRevoteWatermark() }),
		Window: s.FindQuorumWatermark(func(author *wire.ReplicaState) uint64 { return author.Report.GetWindowWatermark() }),
		expiry: s.FindQuorumWatermark((*wire.ReplicaState).GetWatermark),
	}
}

// FindQuorumWatermark returns the highest value that the watermarks of a quorum have reached.
func (s *State) FindQuorumWatermark(getWatermark func(*wire.ReplicaState) uint64) uint64 {
	values := make([]uint64, 0, cluster.MaxReplicaCount)
	for _, author := range s.Replicas {
		values = append(values, getWatermark(author))
	}
	slices.Sort(values)
	return values[len(values)-s.Membership.GetQuorum()]
}

// IsExpired reports whether the attempt of open has expired at a quorum.
func (s *State) IsExpired(open *tally.Tally) bool { return open.AdmissionIndex < s.Watermarks.expiry }

// BuildInput returns the stored input of a decision under these conditions.
func (c *Conditions) BuildInput(castMask, secondCastMask, awaitedMask uint64) *wire.DecisionInput {
	return &wire.DecisionInput{
		CastMask: castMask, SecondCastMask: secondCastMask, AwaitedMask: awaitedMask,
		AbstainingMask: c.AbstainingMask, ExcludedMask: c.ExcludedMask, SupportMargin: uint64(c.SupportMargin), CorrelatedPairs: c.correlatedPairs,
	}
}

// HasModelQuorum reports whether a quorum of the replicas is reachable and reports an available model.
func (s *State) HasModelQuorum() bool {
	availableCount := 0
	for index, replica := range s.Replicas {
		if replicaset.Set(s.Conditions.ReachableMask).Contains(index) && !replica.Report.GetModelUnavailable() {
			availableCount++
		}
	}
	return availableCount >= s.Membership.GetQuorum()
}

// selectSlowReplicas returns the slow replicas of current.RecentMask, or none unless a quorum of the others
// is reachable and has a model.
func (s *State) selectSlowReplicas(current Conditions) (slowMask uint64) {
	answeringMask := current.ReachableMask
	for index, replica := range s.Replicas {
		if replica.Timeliness.GetSlow() {
			slowMask |= 1 << index
		}
		if replica.Report.GetModelUnavailable() {
			answeringMask &^= 1 << index
		}
	}
	if bits.OnesCount64(answeringMask&^slowMask) < s.Membership.GetQuorum() {
		return 0
	}
	return slowMask & current.RecentMask
}
