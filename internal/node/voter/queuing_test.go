package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// IsQueuing holds the answer windows, so without it the ballots of a queuing endpoint would not count.
func TestOnlyAnEndpointWithAQueueIsReportedAsQueuing(t *testing.T) {
	for defaults, isQueuing := range map[string]bool{"": false, "slots: 64": true, "slots: 64, latency: {min: 2s, median: 2s, p99: 2s, max: 2s}": true} {
		for _, warmUp := range []time.Duration{0, 20 * time.Second} {
			runWithLoadFixture(t, "models: {defaults: {"+defaults+"}}", func(t *testing.T, f *loadFixture) {
				f.offerLoad(peakInterval, warmUp)
				require.False(t, f.GetState().IsQueuing)
				f.admitBurst()
				require.Equal(t, isQueuing, f.GetState().IsQueuing, "%q after a warm-up of %v", defaults, warmUp)
			})
		}
	}
}
