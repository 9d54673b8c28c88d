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
	"github.com/lorvane/quorate/internal/node/rationale/congestion"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// The queue of the shards also delays heartbeats, and the transport closes a connection after 3 s of silence.
func TestBurstDoesNotLengthenTheQueueOfASlowLink(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee, _ := startSlowCommittee(t)
		time.Sleep(2 * congestion.BaseRoundTripPeriod)
		var author sync.WaitGroup
		author.Go(func() { committee.disperseBurst(committee.newContext(), 200) })
		var longestTransfer time.Duration
		for range 400 {
			time.Sleep(100 * time.Millisecond)
			longestTransfer = max(longestTransfer, committee.replicas[0].disperser.GetTransferDuration(1))
		}
		author.Wait()
		require.Less(t, longestTransfer, 3*time.Second)
	})
}

// measurePeakLoadAfterRise returns the longest dispersal of 10 s of peak load, which starts idleDuration after the round trip has risen.
func measurePeakLoadAfterRise(t *testing.T, idleDuration time.Duration) time.Duration {
	const repliesPerSecond = 11
	committee, _ := startSlowCommittee(t)
	committee.measureDispersal(0)
	committee.network.Faults.SetConditions(faultproxy.Conditions{Delay: longRoundTrip / 2})
	time.Sleep(idleDuration)
	durations := make([]time.Duration, 10*repliesPerSecond)
	var authors sync.WaitGroup
	for index := range durations {
		authors.Go(func() { durations[index] = committee.measureDispersal(1 + index) })
		time.Sleep(time.Second / repliesPerSecond)
	}
	authors.Wait()
	return slices.Max(durations)
}

func TestDispersalAdaptsToARisenRoundTrip(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, measurePeakLoadAfterRise(t, congestion.BaseRoundTripPeriod+time.Second), 2*maxDistantDispersal)
	})
}

func TestDispersalAdaptsAtOnceToARisenRoundTrip(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		duration := measurePeakLoadAfterRise(t, 30*time.Second)
		knownissue.ExpectFailure(t, "queue-raises-shard-limit.md", func(t testing.TB) { require.Less(t, duration, 2*maxDistantDispersal) })
	})
}

func TestLongRoundTripLeavesSpareCapacity(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startCommitteeOnLongRoundTrip(t)
		committee.measureDispersal(0)
		committee.measureDispersal(1)
		require.True(t, committee.replicas[0].HasSpareCapacity())
	})
}

func TestBurstLeavesASlowLinkNoSpareCapacity(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee, _ := startSlowCommittee(t)
		time.Sleep(time.Minute)
		var author sync.WaitGroup
		author.Go(func() { committee.disperseBurst(committee.newContext(), 50) })
		time.Sleep(time.Second)
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			assert.False(t, committee.replicas[0].HasSpareCapacity())
		}
		author.Wait()
	})
}
