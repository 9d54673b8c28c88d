package replicated

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxTimeMilliseconds is the end of the year 9999, the last time that RFC 3339 can express.
const maxTimeMilliseconds = 253_402_300_799_999

// currentReportRounds is the number of rounds for which a report shows the current clock of its author.
const currentReportRounds = 3

// GetTime returns the time that the next record gets. It is zero until a quorum has reported its clocks.
func (s *State) GetTime() time.Time { return ConvertMilliseconds(s.TimeMs) }

// ConvertMilliseconds returns the zero time for 0.
func ConvertMilliseconds(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds).UTC()
}

// AdvanceTime sets the time to the (f+1)-th highest reported clock, unless that would move it back.
// That is the median of the 2f+1 highest clocks, so it lies between the clocks of two honest
// replicas, and the outdated reports of stopped replicas do not delay it.
func (s *State) AdvanceTime() {
	clocks := make([]int64, 0, 64)
	for _, replica := range s.Replicas {
		if clock := min(replica.Report.GetUnixMilliseconds(), maxTimeMilliseconds); clock > 0 {
			clocks = append(clocks, clock)
		}
	}
	if len(clocks) < s.Membership.GetQuorum() {
		return
	}
	slices.Sort(clocks)
	if maxStep := s.GetRules().Ledger.MaxClockStepMilliseconds; maxStep > 0 && s.TimeMs > 0 {
		// A quorum of clocks proves an outage. Fewer that are far ahead do not count if an honest replica contradicts them.
		minClock := s.TimeMs - maxStep
		s.TimeMs = max(s.TimeMs, clocks[len(clocks)-s.Membership.GetQuorum()])
		if !s.GetRules().Ledger.NeedsOpposingClocks || s.countOpposingClocks(minClock, s.TimeMs+maxStep) > s.Membership.GetFaultLimit() {
			clocks = slices.DeleteFunc(clocks, func(clock int64) bool { return clock > s.TimeMs+maxStep })
		}
	}
	if index := len(clocks) - 1 - s.Membership.GetFaultLimit(); index >= 0 {
		s.TimeMs = max(s.TimeMs, clocks[index])
	}
	s.FirstTimeMs = cmp.Or(s.FirstTimeMs, s.TimeMs)
}

// countOpposingClocks counts the replicas that have not reported a clock above maxClock. It omits those
// that are excluded, that an honest replica does not hear, or whose current clock is below minClock.
func (s *State) countOpposingClocks(minClock, maxClock int64) (count int) {
	for index := range s.Membership.GetVoters().All() {
		replica := s.Replicas[index]
		clock := replica.Report.GetUnixMilliseconds()
		isBehind := clock < minClock && replica.ReportRound+currentReportRounds > s.HighestRound
		if clock <= maxClock && !isBehind && !replica.Excluded &&
			s.countReports(index, (*wire.Report).GetUnreachableMask) <= s.Membership.GetFaultLimit() {
			count++
		}
	}
	return count
}

// GetRetentionHorizon returns the time before which submitted claims, their votes and their
// rationales are dropped. It only increases, and it is zero if nothing is dropped.
func (s *State) GetRetentionHorizon() time.Time {
	return ConvertMilliseconds(s.RetentionHorizonMs)
}
