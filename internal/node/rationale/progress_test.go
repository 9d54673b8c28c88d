package rationale

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/repair"
)

// The archive of a new disk is fetched backward, so its gap ends ever earlier.
func TestProgressFollowsTheVotesThatANewDiskFetches(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const firstCursor, endCursor = 1000, 1100
		var gapEnd atomic.Uint64
		gapEnd.Store(endCursor)
		committee := newTestCommittee(t, 4)
		replica := committee.replicas[0]
		replica.listVotedSegments = func(cursor uint64) (repair.VotedSegments, error) {
			page := repair.VotedSegments{Cursor: max(cursor, firstCursor), IsLast: true, GapEndCursor: gapEnd.Load(), FirstCursor: firstCursor, EndCursor: endCursor}
			if page.Cursor >= page.GapEndCursor {
				page.Cursor, page.IsComplete = endCursor, true
			}
			return page, nil
		}
		committee.startReplicas(0, 1, 2, 3)
		committee.storeSegments(8, 1000, false)
		for _, fetchedCount := range []uint64{0, 25, 75} {
			gapEnd.Store(endCursor - fetchedCount)
			time.Sleep(2 * replica.settings.pollInterval)
			require.InDelta(t, 0.5+float64(fetchedCount)/200, replica.GetHealth().Progress, 0.01)
		}
		gapEnd.Store(0)
		committee.waitForVerifiedRedundancy(0)
	})
}

func TestProgressOfAnEmptyDiskIsZeroBeforeItsPeersAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.replicas[0].listVotedSegments = func(uint64) (repair.VotedSegments, error) { return repair.VotedSegments{IsLast: true}, nil }
		committee.startReplicas(0)
		time.Sleep(time.Second)
		require.Zero(t, committee.replicas[0].GetHealth().Progress)
	})
}

// The shards and the interval are scaled down together. A limit of 8 MiB/s would allow less than one pass.
func TestScrubberReadsAllShardsInEachInterval(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const passCount, interval = 5, time.Millisecond
		committee := newTestCommittee(t, 4)
		replica := committee.replicas[0]
		replica.settings.scrubInterval = interval
		committee.startReplicas(0)
		committee.storeSegments(4, 100_000, false)
		initialBytes := replica.store.GetScrubbedBytes()
		time.Sleep((passCount + 1) * interval)
		require.GreaterOrEqual(t, replica.store.GetScrubbedBytes()-initialBytes, passCount*replica.store.SumStoredBytes())
	})
}
