package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// measureHedgedCall returns the number of nodes that one HedgedCall asks, and its duration.
func measureHedgedCall(t *testing.T, c *quorumclient.Committee, getLatency func(*quorumclient.Node) time.Duration) (int, time.Duration) {
	var callCount atomic.Int32
	start := time.Now()
	_, err := quorumclient.HedgedCall[bool]{Ranking: c.ReadRanking, Call: func(ctx context.Context, n *quorumclient.Node) (bool, error) {
		callCount.Add(1)
		return delay.Sleep(ctx, getLatency(n)), ctx.Err()
	}}.CallNodes(t.Context(), c)
	require.NoError(t, err)
	return int(callCount.Load()), time.Since(start)
}

func TestCongestionDoesNotMultiplyReads(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newFixture(t).newClient(clientKey, Options{}).committees[0]
		for _, expectedCount := range []int{faultLimit + 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1} {
			callCount, _ := measureHedgedCall(t, c, func(*quorumclient.Node) time.Duration { return 1400 * time.Millisecond })
			require.Equal(t, expectedCount, callCount)
		}
	})
}

func TestFaultyNodesCannotLengthenTheHedgeDelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newFixture(t).newClient(clientKey, Options{}).committees[0]
		time.Sleep(time.Second) // Only responsive nodes are ranked.
		for range 3 {
			for _, honest := range c.GetVoters().Nodes[faultLimit:] {
				c.ReadRanking.DemoteNode(honest)
			}
			callCount, duration := measureHedgedCall(t, c, func(n *quorumclient.Node) time.Duration {
				if n.Index < faultLimit {
					return time.Hour
				}
				return 0
			})
			require.Equal(t, faultLimit+1, callCount)
			require.Equal(t, faultLimit*quorumclient.HedgeDelay, duration)
		}
	})
}

func TestFeedReadsCachedRecordsFromNoNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		f.setScript(0, replicaCount, interceptMethod("ReadLog", scriptedCall.stallCall))
		records, err := c.committees[0].ReadCertifiedLog(f.ctx, 0, quorumclient.MaxLogReadCount)
		require.NoError(t, err)
		require.Len(t, records, 1)
		require.Equal(t, "A", records[0].Entry.Decision.ClaimID)
	})
}

func TestSilentNodesCannotLengthenTheHedgeDelayOfABatch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newFixture(t).newClient(clientKey, Options{}).committees[0]
		time.Sleep(time.Second) // Only responsive nodes are ranked.
		for _, honest := range c.GetVoters().Nodes[faultLimit:] {
			c.ReadRanking.DemoteNode(honest)
		}
		start := time.Now()
		_, err := quorumclient.BatchCall[bool]{Ranking: c.ReadRanking, Count: 1, Call: func(ctx context.Context, n *quorumclient.Node, _ []int) ([]*bool, error) {
			if n.Index < faultLimit {
				<-ctx.Done()
			}
			return []*bool{new(true)}, ctx.Err()
		}}.CallNodes(t.Context(), c)
		require.NoError(t, err)
		require.Equal(t, faultLimit*2*time.Second, time.Since(start))
	})
}

func TestLogReadLeavesANodeThatSendsShortReplies(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const recordCount, cachedCount = 20, 4
		f := newFixture(t)
		writer := f.newClient(clientKey, Options{})
		for index := range recordCount {
			f.decideClaim(writer, newClaim(fmt.Sprint("C", index)))
		}
		reader := f.newClient(clientKey, Options{})
		require.EqualValues(t, recordCount, mustGet(reader.GetLogSize(f.ctx, 0)))
		time.Sleep(time.Second) // Only responsive nodes are ranked.
		reader.committees[0].LogRanking.StartRotationAt(0)
		require.Len(t, mustGet(reader.ReadLog(f.ctx, 0, 0, cachedCount)), cachedCount)
		f.setScript(0, 1, interceptMethod("ReadLog", func(call scriptedCall) (any, error) {
			request := call.request.(*wire.ReadLogRequest)
			assert.GreaterOrEqual(t, request.FirstIndex, uint64(cachedCount))
			request.MaxCount = 1
			time.Sleep(quorumclient.HedgeDelay * 3 / 4)
			return call.serve()
		}))
		start := time.Now()
		events := mustGet(reader.ReadLog(f.ctx, 0, 0, recordCount))
		require.Equal(t, quorumclient.HedgeDelay, time.Since(start))
		require.Len(t, events, recordCount)
		for index, event := range events {
			require.EqualValues(t, index, event.Certificate.Index)
		}
		require.NotZero(t, reader.committees[0].LogRanking.ChooseNode(0, 1).Index)
		time.Sleep(time.Second)
	})
}

func TestSpreadBatchesUseEveryNodeButTheSlowest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newFixture(t).newClient(clientKey, Options{}).committees[0]
		time.Sleep(time.Second) // Only responsive nodes are ranked.
		callCounts := make([]int, replicaCount)
		for range 1000 {
			_, err := quorumclient.BatchCall[bool]{Ranking: c.ReadRanking, IsSpread: true, Count: 1, Call: func(_ context.Context, n *quorumclient.Node, _ []int) ([]*bool, error) {
				if callCounts[n.Index]++; n.Index < faultLimit {
					time.Sleep(time.Second)
				}
				return []*bool{new(true)}, nil
			}}.CallNodes(t.Context(), c)
			require.NoError(t, err)
		}
		require.LessOrEqual(t, slices.Max(callCounts[:faultLimit]), 1)
		require.Greater(t, slices.Min(callCounts[faultLimit:]), 1000/replicaCount/2)
	})
}
