package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunningNodeRefusesAJumpOfItsClock(t *testing.T) {
	start := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	var filter clockFilter
	for index, step := range []struct{ clockOffset, reportedOffset time.Duration }{
		{-time.Hour, -time.Hour}, {0, 0}, {3 * time.Hour, 0}, {3 * time.Hour, 0}, {-time.Hour, -time.Hour}, {time.Second, time.Second},
	} {
		uptime := time.Duration(index) * time.Hour
		now := start.Add(uptime)
		require.Equal(t, now.Add(step.reportedOffset), filter.filterReading(now.Add(step.clockOffset), uptime, now), "step %d", index)
		require.Equal(t, step.clockOffset, filter.getOffset(), "step %d", index)
	}
}

func TestStartingNodeReportsALongOutageOnlyIfAClientConfirmsIt(t *testing.T) {
	recordTime := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	now := recordTime.Add(time.Hour)
	for _, clockOffset := range []time.Duration{0, 72 * time.Hour} {
		var filter clockFilter
		require.Equal(t, recordTime, filter.filterReading(now.Add(clockOffset), 0, recordTime))
		filter.addClientReading(now.Add(-24*time.Hour), 0)
		require.Equal(t, recordTime, filter.filterReading(now.Add(clockOffset), 0, recordTime))
		filter.addClientReading(now, 0)
		require.Equal(t, now.Add(time.Second), filter.filterReading(now.Add(clockOffset+time.Second), time.Second, recordTime))
	}
}
