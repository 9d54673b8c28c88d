package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func TestFastHedgingStopsWhenLatencyRepeats(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {latency_persistence: 1}, settings: {hedging: fast}}", func(t *testing.T, f *loadFixture) {
		f.offerLoad(peakInterval, 40*time.Second)
		extraCount := f.extraCount.Load()
		f.offerLoad(peakInterval, 400*peakInterval)
		require.Less(t, f.extraCount.Load()-extraCount, int64(200))
	})
}

func TestEarlyLossesOfABurstDoNotStopHedging(t *testing.T) {
	state := hedgingState{latency: latencyEstimator{median: 2 * time.Second, sampleCount: minLatencySampleCount}}
	for range 10 * maxLostRaceCount {
		state.recordRace(time.Minute, false)
	}
	require.True(t, state.shouldHedge(time.Minute+time.Second, claim.Digest{1}))
	require.False(t, state.shouldHedge(time.Minute+2*time.Second, claim.Digest{1}))
}
