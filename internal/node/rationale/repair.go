package rationale

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
)

const listTimeout = 10 * time.Second

// firstRetryDivisor relates the poll interval to the first pause of a check that the all-clear awaits.
const firstRetryDivisor = 128

// idlePageBackoffFactor relates the time spent on a page that led to no rebuilt shard to the pause
// after it. It bounds the cost of a source that never runs out of segments.
const idlePageBackoffFactor = 4

// repairer finds the shards that the node lacks according to the list of one peer, its source. Each source has its own
// cursor, queue and pauses, so one that lists false segments delays the others by at most its turn in rebuildSegments.
type repairer struct {
	*Service
	source int
	client rpc.ShardServiceClient
	// retryStarts holds, for each author, the segment number at which retryQueue continues.
	retryStarts [cluster.MaxReplicaCount]uint64
}

func (s *Service) runRepair(ctx context.Context, source int, client rpc.ShardServiceClient) {
	r := &repairer{Service: s, source: source, client: client}
	// Each source has its own phase, because the lists of all at once would saturate a slow link.
	peerCount := len(s.peers)
	firstPause := s.settings.pollInterval * time.Duration(peerCount-(s.config.Self+source)%peerCount) / time.Duration(peerCount)
	// The all-clear waits for the first comparison, so its retries start early.
	retryPause := s.settings.pollInterval / firstRetryDivisor
	for pause := firstPause; ; pause = s.settings.pollInterval {
		r.repairQueue(ctx, r.followListing(ctx))
		if !s.peers[source].isCompared.Load() {
			pause, retryPause = retryPause, min(2*retryPause, s.settings.pollInterval)
		}
		if !delay.Sleep(ctx, pause) {
			return
		}
	}
}

// repairQueue retries the source's queue. isListed means that the queue holds all that the node lacks.
func (r *repairer) repairQueue(ctx context.Context, isListed bool) {
	// Byzantine authors can leave segments that nobody can rebuild, so f authors prove nothing. The
	// survey covers those of their segments that votes name.
	if r.retryQueue(ctx).Count() <= r.membership.Load().GetFaultLimit() && isListed && ctx.Err() == nil {
		r.peers[r.source].hasMissingShards.Store(false)
		r.peers[r.source].isCompared.Store(true)
	}
}

// followListing rebuilds the missing shards of the source's new segments. It returns false if it
// stopped early, because the source or too many holders do not answer, or because
// the source only fills its queue.
func (r *repairer) followListing(ctx context.Context) bool {
	for queueGrowth := 0; ; {
		page := r.listPage(ctx)
		if len(page.GetSegments()) == 0 {
			return page != nil
		}
		isLast := len(page.GetSegments()) < maxPageEntries
		if isLast {
			// The pause lets the shards that their authors are still delivering arrive.
			delay.Sleep(ctx, r.settings.pollInterval/100)
		}
		start := time.Now()
		result, err := r.rebuildSegments(ctx, r.source, page.GetSegments())
		if err != nil || r.store.index.savePage(r.source, page.GetCursor(), result.postponed) != nil ||
			result.failedAuthors.Count() > r.membership.Load().GetFaultLimit() {
			return false
		}
		if isLast {
			return true
		}
		if queueGrowth += len(result.postponed) - result.rebuiltCount; queueGrowth >= maxPageEntries {
			return false
		}
		if result.rebuiltCount == 0 {
			delay.Sleep(ctx, min(idlePageBackoffFactor*time.Since(start), r.settings.pollInterval))
		}
	}
}

// listPage returns the source's next page, or nil if the source gives no valid one.
func (r *repairer) listPage(ctx context.Context) *wire.ListShardsResponse {
	cursor, err := r.store.index.getPeerCursor(r.source)
	if err != nil || r.isExcluded(r.source) || r.isRelayed(r.source) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	start := time.Now()
	page, err := r.client.ListShards(ctx, &wire.ListShardsRequest{Cursor: cursor}, grpc.WaitForReady(true))
	if err != nil || len(page.GetSegments()) > maxPageEntries || len(page.GetCursor()) > maxCursorBytes ||
		slices.ContainsFunc(page.GetSegments(), func(segment *wire.ShardSummary) bool { return segment.GetAuthor() >= uint32(len(r.peers)) }) {
		return nil
	}
	r.peers[r.source].baseRoundTrip.recordSample(time.Since(start))
	r.peers[r.source].storedBytes.Store(page.GetStoredBytes())
	return page
}

// retryQueue attempts the source's queued segments, and returns the authors of which one stays queued.
// It skips an author's segments after the first failure, and continues there in the next call. Batches
// start at one segment and double, so the downloads that it wastes do not grow with the queue.
func (r *repairer) retryQueue(ctx context.Context) (pendingAuthors replicaset.Set) {
	var failedAuthors replicaset.Set
	var position *segmentID
	for count := 1; ; {
		queued, err := r.store.index.listRepairs(r.source, position, count, func(id segmentID) bool {
			isSkipped := failedAuthors.Contains(int(id.author)) || id.number < r.retryStarts[id.author]
			if isSkipped {
				pendingAuthors.Add(int(id.author))
			}
			return !isSkipped
		})
		if err != nil || len(queued) == 0 {
			break
		}
		position = new(getSegmentID(queued[len(queued)-1]))
		result, err := r.rebuildSegments(ctx, r.source, queued)
		if err != nil || r.store.index.replaceRepairs(r.source, queued, result.postponed) != nil {
			break
		}
		count = min(2*count, maxPageEntries)
		for author := range result.failedAuthors.All() {
			r.retryStarts[author], count = position.number+1, 1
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
func (s *Service) GetRebuildProgress() (progress float32, isRebuilding bool) {
	sourceCount := 0
	for _, peer := range s.peers {
		if peer.hasMissingShards.Load() {
			sourceCount++
		}
	}
	// Up to f peers may list false segments.
	if sourceCount <= s.membership.Load().GetFaultLimit() {
		return 1, false
	}
	return s.estimateStoredShare(), true
}

// estimateStoredShare compares the size of the node's shards with those of its peers, up to f of which may report false sizes.
func (s *Service) estimateStoredShare() float32 {
	peerBytes := make([]uint64, 0, cluster.MaxReplicaCount)
	for _, peer := range s.peers {
		peerBytes = append(peerBytes, peer.storedBytes.Load())
	}
	slices.Sort(peerBytes)
	expectedBytes := max(1, peerBytes[len(peerBytes)-1-s.membership.Load().GetFaultLimit()])
	return min(maxUnfinishedProgress, float32(s.store.index.sumStoredBytes())/float32(expectedBytes))
}
