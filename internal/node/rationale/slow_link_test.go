package rationale

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

const slowLinkBytesPerSecond = 125_000

// startSlowCommittee returns replicas on links of slowLinkBytesPerSecond, and the bytes of all shards that they serve.
func startSlowCommittee(t *testing.T) (*testCommittee, *atomic.Int64) {
	const replicaCount = 4
	committee, servedBytes := newTestCommittee(t, replicaCount), &atomic.Int64{}
	committee.hasRelays = true
	committee.network.Faults.SetConditions(faultproxy.Conditions{Delay: linkDelay, NodeMbitPerSecond: slowLinkBytesPerSecond * 8 / 1e6})
	for _, replica := range committee.replicas {
		replica.settings.pollInterval = newDefaultSettings().pollInterval
		// gRPC closes an idle connection under a mutex, which stops the virtual clock while the link is busy.
		replica.dialOptions = []grpc.DialOption{grpc.WithIdleTimeout(0)}
		replica.serverOptions = editResponses(func(response any) {
			if batch, isBatch := response.(*wire.ShardBatch); isBatch {
				servedBytes.Add(int64(batch.SizeVT()))
			}
		})
	}
	committee.startReplicas(rationaletest.ListRange(0, replicaCount)...)
	return committee, servedBytes
}

// disperseBurst disperses replyCount replies of replica 0 within one seal interval.
func (c *testCommittee) disperseBurst(ctx context.Context, replyCount int) []savedText {
	saved, errs := make([]savedText, replyCount), make([]error, replyCount)
	var authors sync.WaitGroup
	for index := range saved {
		saved[index].text = rationaletest.GenerateText(index, 20_000)
		authors.Go(func() { saved[index].locator, errs[index] = c.replicas[0].Disperse(ctx, saved[index].text) })
		synctest.Wait()
	}
	authors.Wait()
	require.NoError(c.t, errors.Join(errs...))
	return saved
}

// The clients ask every node for 8 times what its link carries, and cancel each call after 1 s.
func TestAuditsRequestLessThanSlowLinksCarry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const loadSeconds = 40
		committee, servedBytes := startSlowCommittee(t)
		large := savedText{text: rationaletest.GenerateText(0, 200_000)}
		var err error
		large.locator, err = committee.replicas[0].Disperse(committee.newContext(), large.text)
		require.NoError(t, err)
		var clients sync.WaitGroup
		for index := range 10 * loadSeconds * len(committee.replicas) {
			clients.Go(func() {
				time.Sleep(time.Duration(index/len(committee.replicas)) * time.Second / 10)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, _ = committee.replicas[index%len(committee.replicas)].Retrieve(ctx, 0, large.locator) // Most calls time out.
			})
		}
		clients.Wait()
		require.Less(t, servedBytes.Load(), int64(len(committee.replicas)*loadSeconds*slowLinkBytesPerSecond))
		time.Sleep((1 + retrieval.DownloadPauseFactor) * retrieval.Timeout)
		committee.requireRetrievable(2, []savedText{large})
	})
}

func TestReaderOfOneReplyDownloadsLittleOfABurstOnSlowLinks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee, servedBytes := startSlowCommittee(t)
		saved := committee.disperseBurst(committee.newContext(), 50)
		committee.requireRetrievable(1, saved[30:31])
		require.Less(t, servedBytes.Load(), int64(100_000))
	})
}

// The author has given its shards to holders 1 and 2 only, and a vote names the segment.
func TestScanAndRepairDownloadNoShardInTransit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee, servedBytes := startSlowCommittee(t)
		time.Sleep(5 * time.Second)
		holder, number := committee.replicas[0], codec.ConvertToSegmentNumber(time.Now())
		shards := holder.view.GetCoder().EncodeSegment(codec.SegmentID{Number: number, Author: 3}, rationaletest.GenerateText(0, 1000))
		for _, index := range []int{1, 2} {
			_, err := committee.replicas[index].store.AppendShards(shards[index:][:1])
			require.NoError(t, err)
		}
		require.NoError(t, holder.store.AddMissing([]*wire.ShardSummary{{Author: 3, Segment: number}}))
		time.Sleep(holder.settings.pollInterval - time.Second)
		require.Zero(t, servedBytes.Load())
		committee.waitForShards([]savedText{{author: 3, locator: codec.Locator{Segment: number}}}, 0)
	})
}
