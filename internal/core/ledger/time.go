package ledger

import (
	"cmp"
	"slices"
	"time"

	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxTimeMilliseconds is the end of the year 9999, the last time that RFC 3339 can express.
const maxTimeMilliseconds = 253_402_300_799_999

// currentReportRounds is the number of rounds for which a report shows the current clock of its author.
const currentReportRounds = 3

// GetTime returns the time that the next record gets. It is zero until a quorum has reported its clocks.
func (l *Ledger) GetTime() time.Time { return convertMilliseconds(l.state.TimeMs) }

func convertMilliseconds(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds).UTC()
}

// advanceTime sets the time to the (f+1)-th highest reported clock, unless that would move it back.
// That is the median of the 2f+1 highest clocks, so it lies between the clocks of two honest
// replicas, and the outdated reports of stopped replicas do not delay it.
func (l *Ledger) advanceTime() {
	clocks := make([]int64, 0, 64)
	for _, replica := range l.state.Replicas {
		if clock := min(replica.Report.GetUnixMilliseconds(), maxTimeMilliseconds); clock > 0 {
			clocks = append(clocks, clock)
		}
	}
	if len(clocks) < l.membership.GetQuorum() {
		return
	}
	slices.Sort(clocks)
	if maxStep := l.GetRules().Ledger.MaxClockStepMilliseconds; maxStep > 0 && l.state.TimeMs > 0 {
		// A quorum of clocks proves an outage. Fewer that are far ahead do not count if an honest replica contradicts them.
		minClock := l.state.TimeMs - maxStep
		l.state.TimeMs = max(l.state.TimeMs, clocks[len(clocks)-l.membership.GetQuorum()])
		if !l.GetRules().Ledger.NeedsOpposingClocks || l.countOpposingClocks(minClock, l.state.TimeMs+maxStep) > l.membership.GetFaultLimit() {
			clocks = slices.DeleteFunc(clocks, func(clock int64) bool { return clock > l.state.TimeMs+maxStep })
		}
	}
	if index := len(clocks) - 1 - l.membership.GetFaultLimit(); index >= 0 {
		l.state.TimeMs = max(l.state.TimeMs, clocks[index])
	}
	l.state.FirstTimeMs = cmp.Or(l.state.FirstTimeMs, l.state.TimeMs)
}

// countOpposingClocks counts the replicas that have not reported a clock above maxClock. It omits those
// that are excluded, that an honest replica does not hear, or whose current clock is below minClock.
func (l *Ledger) countOpposingClocks(minClock, maxClock int64) (count int) {
	for index := range l.membership.GetVoters().All() {
		replica := l.state.Replicas[index]
		clock := replica.Report.GetUnixMilliseconds()
		isBehind := clock < minClock && replica.ReportRound+currentReportRounds > l.state.HighestRound
		if clock <= maxClock && !isBehind && !replica.Excluded &&
			l.countReports(index, (*wire.Report).GetUnreachableMask) <= l.membership.GetFaultLimit() {
			count++
		}
	}
	return count
}

// GetRetentionHorizon returns the time before which submitted claims, their votes and their
// rationales are dropped. It only increases, and it is zero if nothing is dropped.
func (l *Ledger) GetRetentionHorizon() time.Time {
	return convertMilliseconds(l.state.RetentionHorizonMs)
}

func (l *Ledger) setRetentionHorizon(horizon time.Time) error {
	formatTime := func(unixMilliseconds int64) string {
		return convertMilliseconds(unixMilliseconds).Format(time.RFC3339Nano)
	}
	switch horizonMs := horizon.UnixMilli(); {
	case horizonMs <= 0:
		return errors.New("horizon is required")
	case horizonMs > l.state.TimeMs:
		return fmt.Errorf("horizon is after the certified time, %s", formatTime(l.state.TimeMs))
	case horizonMs < l.state.FirstTimeMs:
		// Data of format 1 has no time, so any horizon drops all of it, whatever its age.
		return fmt.Errorf("horizon is before the first certified time, %s", formatTime(l.state.FirstTimeMs))
	case horizonMs < l.state.RetentionHorizonMs:
		return fmt.Errorf("horizon is before the current horizon, %s", formatTime(l.state.RetentionHorizonMs))
	case horizonMs > l.state.RetentionHorizonMs:
		if err := l.checkLegalHolds(horizonMs); err != nil {
			return err
		}
		l.state.RetentionHorizonMs, l.state.RetentionCommitIndex = horizonMs, l.state.CommitIndex
	}
	return nil
}
