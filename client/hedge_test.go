package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/concurrency/delay"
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
