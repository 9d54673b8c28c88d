package blocksync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASlowCatchUpNeedsThrottling(t *testing.T) {
	for name, test := range map[string]struct {
		lagsByPeriod []uint64
		expected     bool
	}{
		"first period":     {[]uint64{0, 0, 1000}, false},
		"shrinking":        {[]uint64{1000, 700, 400}, false},
		"hardly shrinking": {[]uint64{1000, 900}, true},
		"throttled":        {[]uint64{1000, 1200, 100}, true},
		"caught up":        {[]uint64{1000, 1200, 0}, false},
	} {
		var monitor lagMonitor
		for period, lagRounds := range test.lagsByPeriod {
			monitor.observeLag(time.Duration(period)*lagPeriod, lagRounds)
		}
		require.Equal(t, test.expected, monitor.needsThrottling, name)
	}
}
