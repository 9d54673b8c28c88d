package rationale

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/rationale/dispersal"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

const (
	longRoundTrip = 4 * time.Second
	// maxDistantDispersal allows for sealing and an fsync.
	maxDistantDispersal = longRoundTrip + 200*time.Millisecond
)

func startCommitteeOnLongRoundTrip(t *testing.T) *testCommittee {
	committee := newTestCommittee(t, 4)
	committee.hasRelays = true
	committee.network.Faults.SetConditions(faultproxy.Conditions{Delay: longRoundTrip / 2})
	for _, replica := range committee.replicas {
		replica.settings.pollInterval = time.Hour
	}
	committee.startReplicas(0, 1, 2, 3)
	time.Sleep(time.Minute)
	return committee
}

func (c *testCommittee) measureDispersal(seed int) time.Duration {
	start := time.Now()
	_, err := c.replicas[0].Disperse(c.t.Context(), rationaletest.GenerateText(seed, 20_000))
	assert.NoError(c.t, err)
	return time.Since(start)
}

func TestDispersalAfterAnIdlePeriodNeedsNoHandshake(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startCommitteeOnLongRoundTrip(t)
		require.Less(t, committee.measureDispersal(0), maxDistantDispersal)
		time.Sleep(2 * dispersal.IdleTimeout)
		committee.stopReplicas(2, 3)
		committee.startReplicas(2, 3)
		time.Sleep(time.Minute)
		require.Less(t, committee.measureDispersal(1), maxDistantDispersal)
	})
}

// The first replies measure the round trip, and their backlog then drains.
func TestPeakLoadIsDispersedInOneLongRoundTrip(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const repliesPerSecond = 11
		committee, durations := startCommitteeOnLongRoundTrip(t), make([]time.Duration, 25*repliesPerSecond)
		var authors sync.WaitGroup
		for index := range durations {
			authors.Go(func() { durations[index] = committee.measureDispersal(index) })
			time.Sleep(time.Second / repliesPerSecond)
		}
		authors.Wait()
		require.Less(t, slices.Max(durations), 2*maxDistantDispersal)
		require.Less(t, slices.Max(durations[15*repliesPerSecond:]), longRoundTrip+timing.ReleaseInterval+2*shardstore.GroupCommitDelay)
	})
}
