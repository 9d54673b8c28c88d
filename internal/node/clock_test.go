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
