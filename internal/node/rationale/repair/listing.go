package repair

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
)

// ListTimeout bounds one call of ListShards.
const ListTimeout = 10 * time.Second

// firstRetryDivisor relates the poll interval to the first pause of a check that verified redundancy awaits.
const firstRetryDivisor = 128

// idlePageBackoffFactor relates the time spent on a page that led to no rebuilt shard to the pause
// after it. It bounds the cost of a source that never runs out of segments.
const idlePageBackoffFactor = 4

// listFollower finds the shards that the node lacks according to the list of one peer, its source. Each source has its own
// cursor, queue and pauses, so one that lists false segments delays the others by at most one call of rebuildWindow.
type listFollower struct {
	*Repairer
	source int
	client rpc.ShardServiceClient
	// retryStarts holds, for each author, the segment number at which retryQueue continues.
	retryStarts [cluster.MaxReplicaCount]uint64
}

// FollowPeer rebuilds the shards that source lists and the node lacks, until ctx ends.
func (s *Repairer) FollowPeer(ctx context.Context, source int, client rpc.ShardServiceClient) {
	r := &listFollower{Repairer: s, source: source, client: client}
	// Each source has its own phase, because the lists of all at once would saturate a slow link.
	peerCount := s.GetHolders().Voters.Count()
	firstPause := s.config.PollInterval * time.Duration(peerCount-(s.Self+source)%peerCount) / time.Duration(peerCount)
	// Verified redundancy waits for the first comparison, so its retries start early.
	retryPause := s.config.PollInterval / firstRetryDivisor
	for pause := firstPause; ; pause = s.config.PollInterval {
		holders := s.GetHolders()
		r.repairQueue(ctx, r.followListing(ctx))
		if !s.sources[source].isCompared.Load() {
			pause, retryPause = retryPause, min(2*retryPause, s.config.PollInterval)
		}
		select {
		case <-time.After(pause):
		case <-holders.Replaced:
			retryPause = s.config.PollInterval / firstRetryDivisor
		case <-ctx.Done():
			return
		}
	}
}

// repairQueue retries the source's queue. isListed means that the queue holds all that the node lacks.
func (r *listFollower) repairQueue(ctx context.Context, isListed bool) {
	// Byzantine authors can leave segments that nobody can rebuild, so f authors prove nothing. The
	// scan covers those of their segments that votes name.
	if r.retryQueue(ctx).Count() <= r.GetFaultLimit() && isListed && ctx.Err() == nil {
		r.sources[r.source].hasMissingShards.Store(false)
		r.sources[r.source].isCompared.Store(true)
	}
}

// followListing rebuilds the missing shards of the source's new segments. It returns false if it
// stopped early, because the source or too many holders do not answer, or because
// the source only fills its queue.
func (r *listFollower) followListing(ctx context.Context) bool {
	for queueGrowth := 0; ; {
		page := r.listPage(ctx)
		if len(page.GetSegments()) == 0 {
			return page != nil
		}
		isLast := len(page.GetSegments()) < shardstore.MaxPageEntries
		if isLast {
			// The pause lets the shards that their authors are still delivering arrive.
			delay.Sleep(ctx, r.config.PollInterval/100)
		}
		start := time.Now()
		result, err := r.rebuildSegments(ctx, r.source, page.GetSegments())
		if err != nil || r.store.SavePage(r.source, page.GetCursor(), result.postponed) != nil ||
			result.failedAuthors.Count() > r.GetFaultLimit() {
			return false
		}
		if isLast {
			return true
		}
		if queueGrowth += len(result.postponed) - result.rebuiltCount; queueGrowth >= shardstore.MaxPageEntries {
			return false
		}
		if result.rebuiltCount == 0 {
			delay.Sleep(ctx, min(idlePageBackoffFactor*time.Since(start), r.config.PollInterval))
		}
	}
}

// listPage returns the source's next page, or nil if the source gives no valid one.
func (r *listFollower) listPage(ctx context.Context) *wire.ListShardsResponse {
	cursor, err := r.store.GetPeerCursor(r.source)
	if err != nil || !r.IsVoter(r.Self) || r.IsExcluded(r.source) || r.IsRelayed(r.source) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ListTimeout)
	defer cancel()
	start := time.Now()
	page, err := r.client.ListShards(ctx, &wire.ListShardsRequest{Cursor: cursor}, grpc.WaitForReady(true))
	if err != nil || len(page.GetSegments()) > shardstore.MaxPageEntries || len(page.GetCursor()) > shardstore.MaxCursorBytes ||
		slices.ContainsFunc(page.GetSegments(), func(segment *wire.ShardSummary) bool { return segment.GetAuthor() >= cluster.MaxReplicaCount }) {
		return nil
	}
	r.config.RecordRoundTrip(r.source, time.Since(start))
	r.sources[r.source].storedBytes.Store(page.GetStoredBytes())
	return page
}

// retryQueue attempts the source's queued segments, and returns the authors of which one stays queued.
// It skips an author's segments after the first failure, and continues there in the next call. Batches
// start at one segment and double, so the downloads that it wastes do not grow with the queue.
func (r *listFollower) retryQueue(ctx context.Context) (pendingAuthors replicaset.Set) {
	var failedAuthors replicaset.Set
	var position *codec.SegmentID
	for count := 1; ; {
		queued, err := r.store.ListRepairs(r.source, position, count, func(id codec.SegmentID) bool {
			isSkipped := failedAuthors.Contains(int(id.Author)) || id.Number < r.retryStarts[id.Author]
			if isSkipped {
				pendingAuthors.Add(int(id.Author))
			}
			return !isSkipped
		})
		if err != nil || len(queued) == 0 {
			break
		}
		position = new(codec.GetSegmentID(queued[len(queued)-1]))
		result, err := r.rebuildSegments(ctx, r.source, queued)
		if err != nil || r.store.ReplaceRepairs(r.source, queued, result.postponed) != nil {
			break
		}
		count = min(2*count, shardstore.MaxPageEntries)
		for author := range result.failedAuthors.All() {
			r.retryStarts[author], count = position.Number+1, 1
		}
		failedAuthors |= result.failedAuthors
		for _, segment := range result.postponed {
			pendingAuthors.Add(int(segment.GetAuthor()))
		}
	}
	for author := range (^failedAuthors).All() {
		r.retryStarts[author] = 0
	}
	return pendingAuthors
}

// GetRebuildProgress reports whether the node lacks shards, which reduces the redundancy of their
// segments, and if so estimates the share of its shards that it holds. It does not block.
func (s *Repairer) GetRebuildProgress() (progress float32, isRebuilding bool) {
	sourceCount := 0
	for peer := range s.GetHolders().Voters.All() {
		if s.sources[peer].hasMissingShards.Load() {
			sourceCount++
		}
	}
	// Up to f peers may list false segments.
	if sourceCount <= s.GetFaultLimit() {
		return 1, false
	}
	return s.estimateStoredShare(), true
}

// estimateStoredShare compares the size of the node's shards with those of its peers, up to f of which may report false sizes.
func (s *Repairer) estimateStoredShare() float32 {
	peerBytes := make([]uint64, 0, cluster.MaxReplicaCount)
	holders := s.GetHolders()
	for peer := range holders.Voters.All() {
		peerBytes = append(peerBytes, s.sources[peer].storedBytes.Load())
	}
	slices.Sort(peerBytes)
	expectedBytes := max(1, peerBytes[len(peerBytes)-1-holders.FaultLimit])
	return min(maxUnfinishedProgress, float32(s.store.SumStoredBytes())/float32(expectedBytes))
}
