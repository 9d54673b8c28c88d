package rationale

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/dispersal"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

const linkDelay = 40 * time.Millisecond

// startDistantCommittee returns connected replicas with relays, whose links have linkDelay.
func startDistantCommittee(t *testing.T, replicaCount int) *testCommittee {
	committee := newTestCommittee(t, replicaCount)
	committee.hasRelays = true
	committee.network.Faults.SetConditions(faultproxy.Conditions{Delay: linkDelay})
	for _, replica := range committee.replicas {
		replica.settings.pollInterval, replica.settings.sampleBytes = time.Second, 2<<20
	}
	for index := range replicaCount {
		committee.startReplicas(index)
	}
	time.Sleep(3 * time.Second)
	return committee
}

// The author reaches holder 1 directly, and needs one of the relayed holders 2 and 3 for its quorum.
func TestOnlyTheShardsOfAQuorumCrossAPartition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startDistantCommittee(t, 4)
		committee.network.Faults.SetPartition([][]int{{0}, {2, 3}})
		time.Sleep(2 * time.Second)
		committee.disperseTexts(1, 0) // The first segment waits for a tunnel to open.
		time.Sleep(time.Second)
		saved := committee.disperseTexts(3, 0)
		time.Sleep(3 * time.Second)
		require.True(t, committee.replicas[0].CanDisperse())
		require.True(t, committee.hasShards(2, saved))
		for index := range saved {
			require.False(t, committee.hasShards(3, saved[index:][:1]), "neither the author nor repair may supply a deferred shard")
		}

		// Holder 2 now refuses the author's shards.
		committee.replicas[2].SetLedgerState(clusterview.LedgerState{Excluded: 1 << 0})
		start := time.Now()
		committee.requireRetrievable(3, committee.disperseTexts(1, 0))
		require.Less(t, time.Since(start), 3*dispersal.DeferralTimeout)

		// With both other sources down, the deferred shards can come only from the author.
		committee.stopReplicas(1, 2)
		committee.network.Faults.SetPartition(nil)
		committee.waitForShards(saved, 3)
	})
}

// The delay rises on open connections, as it does in a queue, and a relayed shard then takes over dispersal.DeferralTimeout.
func TestQueueOfTheRelayReleasesNoDeferredShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startDistantCommittee(t, 4)
		committee.network.Faults.SetPartition([][]int{{0}, {2, 3}})
		time.Sleep(2 * time.Second)
		committee.disperseTexts(1, 0) // The first segment waits for a tunnel to open.
		committee.network.Faults.SetConditions(faultproxy.Conditions{Delay: 300 * time.Millisecond})
		time.Sleep(3 * time.Second)
		saved := committee.disperseTexts(1, 0)
		time.Sleep(3 * time.Second)
		require.True(t, committee.hasShards(2, saved))
		require.False(t, committee.hasShards(3, saved))
	})
}

func TestRetrievalTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startDistantCommittee(t, 4)
		author, reader := committee.replicas[0], committee.replicas[1]
		var locator codec.Locator
		for seed, usesDictionary := 0, false; !usesDictionary; seed++ {
			usesDictionary = author.disperser.GetDictionary() != nil
			locator, _ = author.Disperse(committee.newContext(), rationaletest.GenerateProse(seed, 20_000))
		}
		countRoundTrips := func(locator codec.Locator, expectedErr error) int {
			start := time.Now()
			_, err := reader.Retrieve(t.Context(), 0, locator)
			require.ErrorIs(t, err, expectedErr)
			return int(time.Since(start) / (2 * linkDelay))
		}
		require.Equal(t, 2, countRoundTrips(locator, nil), "the first retrieval also loads the dictionary")
		require.Equal(t, 1, countRoundTrips(locator, nil))
		require.Equal(t, 1, countRoundTrips(codec.Locator{Segment: 1}, retrieval.ErrUnavailable))
		reader.SetLedgerState(clusterview.LedgerState{Excluded: 1 << 1})
		require.Zero(t, countRoundTrips(locator, retrieval.ErrNoQuorum))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := reader.Disperse(ctx, []byte("text"))
		require.ErrorIs(t, err, context.DeadlineExceeded, "an excluded replica must send no shards")
	})
}

// hasShardsAcrossPartition reports whether holder 3 of 7 has the shards of author 0 after duration.
func hasShardsAcrossPartition(t *testing.T, relayedPeers []int, duration time.Duration) (hasShards bool) {
	synctest.Test(t, func(t *testing.T) {
		committee := startDistantCommittee(t, 7)
		committee.network.Faults.SetPartition([][]int{relayedPeers, {3}})
		time.Sleep(3 * time.Second)
		saved := committee.disperseTexts(3, 0)
		time.Sleep(duration)
		hasShards = committee.hasShards(3, saved)
	})
	return hasShards
}

func TestDeferredShardsAreRebuiltOnlyIfDirectPeersMustHoldEnough(t *testing.T) {
	t.Parallel()
	require.True(t, hasShardsAcrossPartition(t, []int{0}, 4*time.Second))
	require.False(t, hasShardsAcrossPartition(t, []int{0, 1, 2, 4}, 14*time.Second), "a rebuild would load the relay")
}

func TestDeferredShardsAreRebuiltBesideTwoDeadLinks(t *testing.T) {
	t.Parallel()
	require.True(t, hasShardsAcrossPartition(t, []int{0, 1}, 4*time.Second))
}

func TestRestartedHolderRebuildsNoDeferredShardThroughTheRelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startDistantCommittee(t, 7)
		committee.network.Faults.SetPartition([][]int{{0, 1, 2, 4}, {3}})
		time.Sleep(3 * time.Second)
		saved := committee.disperseTexts(3, 0)
		time.Sleep(repair.DeferralMargin + time.Second)
		committee.stopReplicas(3)
		committee.startReplicas(3)
		time.Sleep(10 * time.Second)
		require.False(t, committee.hasShards(3, saved))
	})
}
