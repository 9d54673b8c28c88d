package voter

import (
	"context"
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
)

// admitBurst starts 2,000 ballots within both limits, as a client does, and returns the time until the
// last has started. Each must be answered within 30 s of its admission.
func (f *loadFixture) admitBurst(t *testing.T) time.Duration {
	start := time.Now()
	for remainingCount := 2000; remainingCount > 0; {
		if !f.hasHeadroom() {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		remainingCount--
		f.ballots.Go(func() {
			admissionTime := time.Now()
			f.evaluateBallot(firstOrdinal)
			assert.Less(t, time.Since(admissionTime), 30*time.Second)
		})
		time.Sleep(time.Microsecond)
	}
	defer f.requireAnsweredShare(t, 0.995)
	return time.Since(start)
}

func TestAdmissionLimitBoundsTheWaitOnASmallEndpoint(t *testing.T) {
	for _, latency := range []string{"", "min: 2s, median: 2s, p99: 2s, max: 2s"} {
		for _, warmUp := range []time.Duration{0, 20 * time.Second} {
			runWithLoadFixture(t, "models: {defaults: {slots: 64, latency: {"+latency+"}}}", func(t *testing.T, f *loadFixture) {
				// The calls of a burst reach the endpoint in any order.
				f.intercept = func(_ context.Context, call model.Call) error {
					time.Sleep(time.Duration(crc32.ChecksumIEEE([]byte(call.Claim.ID))) % (20 * time.Millisecond))
					return nil
				}
				f.offerLoad(peakInterval, warmUp)
				require.False(t, f.GetState().IsQueuing)
				f.admitBurst(t)
				require.True(t, f.GetState().IsQueuing)
			})
		}
	}
}

func TestUnlimitedEndpointDelaysOnlyItsFirstBurst(t *testing.T) {
	for seed := range 2 {
		runWithLoadFixture(t, fmt.Sprint("seed: ", seed+1), func(t *testing.T, f *loadFixture) {
			f.offerLoad(peakInterval, 20*time.Second)
			holdDuration := f.admitBurst(t)
			t.Log(holdDuration)
			require.Less(t, holdDuration, 700*time.Millisecond)
			require.Less(t, f.admitBurst(t), 10*time.Millisecond)
			require.False(t, f.GetState().IsQueuing)
		})
	}
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		require.Less(t, f.admitBurst(t), prefetchTimeout, "a node that has made no call also proves its capacity before a client refuses")
	})
	runWithLoadFixture(t, "models: {settings: {initial_admission_limit: 2000}}", func(t *testing.T, f *loadFixture) {
		require.Less(t, f.admitBurst(t), 10*time.Millisecond)
	})
}
