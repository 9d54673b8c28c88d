package rationale

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
)

// repairBytesPerSecond bounds the rebuilt shards. Rebuilding one downloads f+1 times its size.
const repairBytesPerSecond = 8 << 20

// runRepair rebuilds the missing shards that were reported by source: a peer, whose new shards it
// lists through client, or the node itself, with a nil client. Each source has its own queue, so
// one that lists false segments delays the others by at most its turn.
func (s *Service) runRepair(ctx context.Context, source int, client rpc.ShardServiceClient) {
	var position *segmentID
	for ctx.Err() == nil {
		// Listing waits for the end of a pass, so that a source cannot outpace its queue.
		isListed := client == nil || position == nil && s.listMissingShards(ctx, source, client)
		// The pause lets a shard that its author is still delivering arrive, and bounds the cost
		// of a source that never runs out of segments.
		delay.Sleep(ctx, s.settings.pollInterval/100)
		var isProgressing bool
		for position, isProgressing = s.repairBatch(ctx, source, position); isProgressing; {
			position, isProgressing = s.repairBatch(ctx, source, position)
		}
		if isListed && position == nil {
			delay.Sleep(ctx, s.settings.pollInterval)
		}
	}
}

// listMissingShards queues the segments of source's next page that the node lacks, and reports
// whether that page is the last.
func (s *Service) listMissingShards(ctx context.Context, source int, client rpc.ShardServiceClient) bool {
	cursor, err := s.store.index.getPeerCursor(source)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	page, err := client.ListShards(ctx, &wire.ListShardsRequest{Cursor: cursor}, grpc.WaitForReady(true))
	if err != nil || len(page.GetSegments()) > maxPageEntries || len(page.GetCursor()) > maxCursorBytes {
		return false
	}
	if len(page.GetSegments()) == 0 {
		return true
	}
	if slices.ContainsFunc(page.GetSegments(), func(segment *wire.ShardSummary) bool { return segment.GetAuthor() >= uint32(len(s.peers)) }) {
		return false
	}
	return s.store.index.queueMissing(source, page) == nil && len(page.GetSegments()) < maxPageEntries
}

// repairBatch attempts the next batch of source's queue after position. It returns the position
// of the following batch, or nil at the end of the queue, and whether that batch should follow
// without a pause.
func (s *Service) repairBatch(ctx context.Context, source int, position *segmentID) (next *segmentID, isProgressing bool) {
	if s.repairs.Acquire(ctx, 1) != nil {
		return nil, false
	}
	defer s.repairs.Release(1)
	missing, next, err := s.selectRepairs(source, position)
	if err != nil || len(missing) == 0 {
		return next, next != nil
	}
	// The segments of an author without quota stay queued. A corrupt shard was counted before.
	missing = slices.DeleteFunc(missing, func(segment *wire.ShardSummary) bool {
		return source != s.config.Self && !s.hasRepairQuota(segment.GetAuthor())
	})
	if len(missing) == 0 {
		return next, false
	}
	var rebuilt []*wire.Shard
	byteCount := 0
	collections := s.collectShards(ctx, missing, func(set []*wire.Shard) bool {
		// Other shards under the same root cannot succeed where these fail.
		if shard, err := s.coder.rebuildShard(set, s.config.Self); err == nil {
			rebuilt = append(rebuilt, shard)
			byteCount += len(shard.GetData())
		}
		return true
	})
	if len(rebuilt) > 0 {
		if _, err := s.store.appendShards(rebuilt); err != nil {
			return nil, false
		}
		s.config.Logger.Info("rebuilt rationale shards", "count", len(rebuilt), "bytes", byteCount)
	}
	// A segment leaves the queue unless the holders that did not answer could complete it. If it
	// reaches more holders later, they list it again.
	var settled []segmentID
	for index, result := range collections {
		if result.isSettled(s.coder.dataShardCount) {
			settled = append(settled, getSegmentID(missing[index]))
		}
	}
	if s.store.index.dequeueRepairs(source, settled) != nil {
		return nil, false
	}
	delay.Sleep(ctx, s.repairLimiter.ReserveN(time.Now(), min(byteCount, repairBytesPerSecond)).Delay())
	return next, next != nil && len(rebuilt) > 0
}

// selectRepairs is listRepairs without the shards that have arrived since a peer listed them.
func (s *Service) selectRepairs(source int, after *segmentID) (missing []*wire.ShardSummary, next *segmentID, err error) {
	index := s.store.index
	queued, next, err := index.listRepairs(source, after)
	if err != nil || len(queued) == 0 || source == s.config.Self {
		return queued, next, err
	}
	arrived, missing, err := index.partitionSegments(queued)
	if err != nil {
		return nil, nil, err
	}
	return missing, next, index.dequeueRepairs(source, arrived)
}
