package blocksync

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
)

func TestUnansweredRequestDelaysNoOtherAndIsNotRepeated(t *testing.T) {
	f := newFixture(t)
	f.hasRecovered = true
	f.dag.Core.AddBlock(f.now, faultyPeer, f.committee.SignBlock(2, faultyPeer))
	first := f.takeSyncRequests(timing.FetchDelay)[faultyPeer]
	require.Positive(t, first.GetMaxBytes())

	f.dag.Core.AddBlock(f.now, 2, f.committee.SignBlock(2, 2))
	requests := f.takeSyncRequests(timing.FetchDelay)
	require.Len(t, requests, 1)
	require.Positive(t, requests[2].GetMaxBytes())

	require.Zero(t, f.takeSyncRequests(syncTimeout)[faultyPeer].MaxBytes, "an overdue response causes only a probe")
	f.fetcher.channels[faultyPeer].recordResponse(f.now, &wire.SyncResponse{RequestNumber: first.RequestNumber}, 0, 0, syncTimeout)
	require.Positive(t, f.takeSyncRequests(0)[faultyPeer].GetMaxBytes(), "the answer to the probe shows a loss")
}

func TestResponseSizeAllowsOnlyForTheInitialRoundTripOfAnHonestPeer(t *testing.T) {
	const roundTrip = 3 * time.Second
	for name, test := range map[string]struct {
		distantPeers  replicaset.Set
		responseTime  time.Duration
		expectedBytes uint64
	}{
		"long round trip":         {replicatest.Peers, roundTrip, 4 * initialSyncBytes},
		"long and slow link":      {replicatest.Peers, roundTrip + time.Second, initialSyncBytes / 2},
		"queue after the probe":   {0, roundTrip, initialSyncBytes / 2},
		"one peer delays a probe": {1 << faultyPeer, roundTrip, initialSyncBytes / 2},
	} {
		f := newFixture(t)
		require.Len(t, f.fetcher.ProbeRoundTrips(0), replicatest.Peers.Count(), name)
		for peer := range (replicatest.Peers &^ test.distantPeers).All() {
			f.fetcher.AddResponse(time.Millisecond, peer, &wire.SyncResponse{})
		}
		for peer := range replicatest.Peers.All() {
			f.fetcher.AddResponse(roundTrip, peer, &wire.SyncResponse{})
		}
		request := f.fetcher.requestSync(roundTrip, faultyPeer, math.MaxUint64).Content.GetSyncRequest()
		f.fetcher.CountReceivedBytes(faultyPeer, initialSyncBytes)
		f.fetcher.AddResponse(roundTrip+test.responseTime, faultyPeer, &wire.SyncResponse{RequestNumber: request.RequestNumber})
		require.Equal(t, test.expectedBytes, f.fetcher.channels[faultyPeer].maxBytes, name)
	}
}

// A queue has delayed the probes. Duplicates of the larger responses would keep the link congested.
func TestResponseThatKeepsItsSizeCausesNoDuplicateRequest(t *testing.T) {
	const queueDelay = time.Second
	for responseTime := syncTimeout / 4; responseTime < 4*queueDelay; responseTime += syncTimeout / 2 {
		f := newFixture(t)
		f.answerProbes(queueDelay)
		requestRounds := func() []peering.Message {
			for peer := range replicatest.Peers.All() {
				f.peers.ReplaceStatus(f.now, peer, &wire.PeerStatus{HighestRound: 100})
			}
			return f.fetcher.requestFromNextPeer(f.now, true)
		}
		first := requestRounds()[0]
		f.now += responseTime
		hasDuplicate := len(requestRounds()) > 0
		f.fetcher.AddResponse(f.now, first.Peer, &wire.SyncResponse{RequestNumber: first.Content.GetSyncRequest().RequestNumber})
		require.Equal(t, f.fetcher.channels[first.Peer].maxBytes < initialSyncBytes, hasDuplicate, responseTime)
		require.Equal(t, responseTime > queueDelay+syncTimeout, hasDuplicate, responseTime)
	}
}

func TestProbesDistinguishAQueueFromALongRoundTrip(t *testing.T) {
	const second = time.Second
	f := newFixture(t)
	for index, step := range []struct{ roundTrip, expectedLong, expectedStable time.Duration }{
		{2 * second, 2 * second, 0},
		{3 * second, 2 * second, 0},
		{2 * second, 2 * second, 0},
		{2*second + time.Millisecond, 2 * second, 2 * second},
		{3 * second, 2 * second, 2 * second},
		{second, second, 0},
		{second, second, 0},
		{time.Millisecond, 0, 0},
	} {
		require.Equal(t, replicatest.Peers.Count(), f.answerProbes(step.roundTrip), index)
		require.Equal(t, step.expectedLong, f.fetcher.longRoundTrip, index)
		require.Equal(t, syncTimeout+step.expectedLong-step.expectedStable, f.fetcher.getResponseTimeout(), index)
	}
	require.Zero(t, f.answerProbes(0))
}

func TestOnlyAFullAndFastResponseRaisesTheLimitOfEveryPeer(t *testing.T) {
	for _, test := range []struct {
		byteCount     int
		elapsed       time.Duration
		expectedLimit uint64
	}{{initialSyncBytes, timing.MaxRoundTrip, maxSyncBytes}, {100, 0, initialSyncBytes}, {initialSyncBytes, syncTimeout, initialSyncBytes}} {
		c := newFixture(t).fetcher
		request := c.requestSync(0, 1, math.MaxUint64).Content.GetSyncRequest()
		c.CountReceivedBytes(1, test.byteCount)
		c.AddResponse(test.elapsed, 1, &wire.SyncResponse{RequestNumber: request.RequestNumber, IsTruncated: true})
		require.Equal(t, test.expectedLimit, c.requestSync(test.elapsed, 2, math.MaxUint64).Content.GetSyncRequest().MaxBytes)
	}
}

// Replica 3 withholds its blocks. The second block of replica 1 arrives before the response for its first.
func TestPipelinedRequestBringsWithheldBlocksOnce(t *testing.T) {
	source, f := newFixture(t), newFixture(t)
	f.hasRecovered = true
	source.committee.BlockItems = [][]byte{make([]byte, initialSyncBytes)}
	f.committee.BlockItems = source.committee.BlockItems
	source.completeRounds(2)
	w := source.peers.NewResponseWriter(0, f.server.self)
	for round := uint64(1); round <= 3; round++ {
		for _, author := range []int{1, 2} {
			f.dag.Core.AddBlock(f.now, author, f.committee.SignBlock(round, author))
		}
		if request := f.takeSyncRequests(timing.FetchDelay)[1]; round > 1 {
			require.Equal(t, round == 3, request.IsPipelined)
			source.server.serveSync(w, request)
		}
		require.Empty(t, f.takeSyncRequests(timing.FetchDelay))
	}
	require.Len(t, slices.DeleteFunc(w.Messages, func(m peering.Message) bool { return m.Content.GetBlock() == nil }), 2)
}

// timing.MaxPropagation needs a replica to keep following, and one response to suffice.
func TestFetchLimitsCoverOnePropagation(t *testing.T) {
	config := newFixture(t).config
	lagRounds := uint64(timing.MaxPropagation/(config.MinRoundInterval/2)) + 1
	require.Less(t, lagRounds, min(maxLagRounds, config.GarbageDepth/4))
	require.Less(t, int(time.Second/timing.FetchDelay), peering.RequestsPerSecond)
	// A certificate needs five of the nine honest replicas, so four authors can each use 9/5 of a ceiling.
	ceilingBytes := float64(config.CeilingBurstCost)*5/4 + float64(config.CeilingCostPerSecond)*timing.MaxPropagation.Seconds()
	require.Less(t, 4*ceilingBytes*9/5, float64(maxSyncResponseBytes))
}

func TestOnlyArrivalsOnACongestedLinkDeferAStall(t *testing.T) {
	for name, test := range map[string]struct {
		isCongested                      bool
		arrivalDuration, expectedTimeout time.Duration
	}{
		"timely link":       {false, time.Minute, syncTimeout},
		"no arrivals":       {true, 0, syncTimeout},
		"arrivals end":      {true, time.Second, time.Second + syncTimeout},
		"arrivals continue": {true, time.Minute, maxStallTimeout},
	} {
		c := newFixture(t).fetcher
		startTime := c.dag.Core.GetRoundStartTime()
		for peer := range replicatest.Peers.All() {
			if test.isCongested {
				c.channels[peer].lateUntil = startTime + time.Second
			}
		}
		for elapsed := time.Duration(0); elapsed <= test.expectedTimeout; elapsed += timing.FetchDelay {
			if elapsed <= test.arrivalDuration {
				c.CountReceivedBytes(faultyPeer, 1)
			}
			c.AdvanceState(startTime+elapsed, true, true)
			require.Equal(t, elapsed == test.expectedTimeout, c.state == stateStalled, "%s after %v", name, elapsed)
		}
	}
}

// Byzantine authors can make every peer send megabytes, which must not slow the next fetches.
func TestOnlySlowResponsesOfFewBytesShowCongestion(t *testing.T) {
	const elapsed = 300 * time.Millisecond
	for byteCount, expectsCongestion := range map[int]bool{30 << 10: true, 3 << 20: false} {
		c := newFixture(t).fetcher
		for peer := range replicatest.Peers.All() {
			c.requestSync(0, peer, 1)
			c.CountReceivedBytes(peer, byteCount)
			c.AddResponse(elapsed, peer, &wire.SyncResponse{RequestNumber: 1})
		}
		require.Equal(t, expectsCongestion, c.isCongested(elapsed))
	}
}

func TestResponseGrowsThroughASlowStart(t *testing.T) {
	const roundTrip = 3 * time.Second
	for roundTripCount, expectedBytes := range map[time.Duration]uint64{2: 9 * initialSyncBytes / 4, 5: initialSyncBytes, 6: initialSyncBytes / 2} {
		f := newFixture(t)
		for range 1 + stableProbeCount {
			f.answerProbes(roundTrip)
		}
		request := f.fetcher.requestSync(f.now, faultyPeer, math.MaxUint64).Content.GetSyncRequest()
		f.fetcher.CountReceivedBytes(faultyPeer, initialSyncBytes)
		f.fetcher.AddResponse(f.now+roundTripCount*roundTrip, faultyPeer, &wire.SyncResponse{RequestNumber: request.RequestNumber})
		require.InEpsilon(t, expectedBytes, f.fetcher.channels[faultyPeer].maxBytes, 0.1, "%d round trips", roundTripCount)
	}
}
