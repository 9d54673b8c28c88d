package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/congestion"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxRebuildWindowBytes bounds the shards that one call of rebuildWindow rebuilds. Each takes a download of as many
	// shards as its code has data shards.
	maxRebuildWindowBytes = 64 << 20
	maxConcurrentRebuilds = 20
	repairHedgeDelay      = 2 * time.Second
	// A busy node rebuilds busyWindowBytes in each busyPause. A quorum holds the other shards, and the downloads at
	// full speed would delay its catch-up and the votes of every holder.
	busyWindowBytes, busyPause = 256 << 10, time.Second
)

// rebuildResult is the outcome of rebuildSegments.
type rebuildResult struct {
	rebuiltCount int
	// postponed are the segments that need another attempt.
	postponed []*wire.ShardSummary
	// failedAuthors have a segment that only the holders that did not answer could complete.
	failedAuthors replicaset.Set
}

// rebuildSegments rebuilds the node's missing shards of segments, which it sorts. A failure for more
// than f authors shows that too few holders answer, and postpones the remaining segments.
func (s *Repairer) rebuildSegments(ctx context.Context, source int, segments []*wire.ShardSummary) (result rebuildResult, err error) {
	segments, err = s.selectRebuilds(source, segments, &result)
	for err == nil && len(segments) > 0 && result.failedAuthors.Count() <= s.GetFaultLimit() {
		s.sources[source].hasMissingShards.Store(true)
		segments, err = s.rebuildWindow(ctx, source, segments, &result)
	}
	result.postponed = append(result.postponed, segments...)
	return result, err
}

// selectRebuilds returns the segments whose shards to rebuild now. It postpones those in transit, and those of an
// author without quota.
func (s *Repairer) selectRebuilds(source int, segments []*wire.ShardSummary, result *rebuildResult) (selected []*wire.ShardSummary, err error) {
	slices.SortFunc(segments, codec.CompareSummaries)
	// A source that repeats a segment must not have it stored, and charged to its author, many times.
	segments = slices.CompactFunc(slices.Clone(segments), func(a, b *wire.ShardSummary) bool { return codec.GetSegmentID(a) == codec.GetSegmentID(b) })
	entries, err := s.store.FindEntries(segments)
	if err != nil {
		return nil, err
	}
	cutoff := s.GetRetentionCutoff()
	for index, segment := range segments {
		switch {
		case segment.GetSegment() < cutoff:
		case entries[index] != nil:
		case s.isInTransit(segment), !s.hasRepairQuota(source, segment.GetAuthor()):
			result.postponed = append(result.postponed, segment)
		default:
			selected = append(selected, segment)
		}
	}
	return selected, nil
}

// isInTransit reports whether the author of segment is expected to deliver this node's shard. A delivery costs
// a fraction of a download of the shard set, and is late exactly when the links have no capacity for one.
func (s *Repairer) isInTransit(segment *wire.ShardSummary) bool {
	number, backlogStart := segment.GetSegment(), s.deliveries.GetBacklogStart(segment.GetAuthor())
	// backlogStart is as old as the last batch that has arrived, so it omits the newest segments.
	return s.isSealedWithin(segment, s.config.PollInterval) || backlogStart != 0 && number >= backlogStart || s.isDeferredByAuthor(segment)
}

// isSealedWithin reports whether segment was sealed after the start of this process and the last change of the voters, and less
// than maxAge from now. An author sends an earlier segment to no promoted voter, and a removed author sends nothing.
func (s *Repairer) isSealedWithin(segment *wire.ShardSummary, maxAge time.Duration) bool {
	sealTime := time.Unix(0, int64(segment.GetSegment()))
	return sealTime.After(s.GetHolders().StartTime) && s.ReadClock().Sub(sealTime).Abs() < maxAge
}

// rebuildWindow rebuilds the first segments under rebuildLock, and returns the others.
func (s *Repairer) rebuildWindow(ctx context.Context, source int, segments []*wire.ShardSummary, result *rebuildResult) ([]*wire.ShardSummary, error) {
	if err := s.rebuildLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.rebuildLock.Release(1)
	// Another source may have rebuilt the same shards during the wait.
	segments, err := s.selectRebuilds(source, segments, result)
	if err != nil || len(segments) == 0 {
		return nil, err
	}
	if s.yieldToVotes(ctx) {
		s.rebuildCongestion.ByteLimit = min(s.rebuildCongestion.ByteLimit, busyWindowBytes)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentRebuilds)
	var resultMutex sync.Mutex
	rebuiltBytes, longestDownload := 0, time.Duration(0)
	window, remaining := splitSegments(segments, s.rebuildCongestion.ByteLimit, shardstore.MaxPageEntries)
	for len(window) > 0 {
		var batch []*wire.ShardSummary
		batch, window = splitSegments(window, shardstore.BatchBytes/2, shardstore.MaxBatchShards)
		group.Go(func() error {
			start := time.Now()
			rebuilt, failed := s.rebuildBatch(ctx, source, batch)
			resultMutex.Lock()
			longestDownload = max(longestDownload, time.Since(start))
			result.rebuiltCount += len(rebuilt)
			for _, shard := range rebuilt {
				rebuiltBytes += shard.SizeVT()
			}
			result.postponed = append(result.postponed, failed...)
			for _, segment := range failed {
				result.failedAuthors.Add(int(segment.GetAuthor()))
			}
			resultMutex.Unlock()
			_, err := s.store.AppendShards(rebuilt)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if rebuiltBytes > 0 {
		s.logRebuildProgress()
	}
	s.rebuildCongestion.RecordTransfer(rebuiltBytes, longestDownload)
	if result.failedAuthors.Count() > s.GetFaultLimit() {
		s.rebuildCongestion = congestion.NewWindow(maxRebuildWindowBytes)
	}
	if longestDownload > congestion.TransferTimeTarget {
		// The link or the processors are saturated, and new claims need them too.
		delay.Sleep(ctx, min(longestDownload, 2*congestion.TransferTimeTarget))
	}
	return remaining, ctx.Err()
}

// yieldToVotes pauses if the node is busy, and reports whether it has. The next download must then be small.
func (s *Repairer) yieldToVotes(ctx context.Context) bool {
	return s.GetLedgerState().IsBusy && delay.Sleep(ctx, busyPause)
}

func (s *Repairer) logRebuildProgress() {
	s.rebuildReports.Do(func() { s.Logger.Info("rebuilt rationale shards", "progress", s.GetHealth().Progress) })
}

// splitSegments cuts segments after the one that reaches byteLimit or countLimit.
func splitSegments(segments []*wire.ShardSummary, byteLimit, countLimit int) (first, remaining []*wire.ShardSummary) {
	count := 0
	for byteCount := 0; count < min(len(segments), countLimit) && byteCount < byteLimit; count++ {
		byteCount += int(segments[count].GetByteCount())
	}
	return segments[:count], segments[count:]
}

// rebuildBatch downloads and rebuilds shards. A segment that too few holders have is in neither
// result: if it reaches more holders later, they list it again.
func (s *Repairer) rebuildBatch(ctx context.Context, source int, segments []*wire.ShardSummary) (rebuilt []*wire.Shard, failed []*wire.ShardSummary) {
	ctx, cancel := context.WithTimeout(ctx, 2*repairHedgeDelay)
	defer cancel()
	rebuilder, isRebuilt := s.NewRebuilder(), make(map[codec.SegmentID]bool, len(segments))
	collections := s.collector.CollectShards(ctx, retrieval.CollectRequest{Segments: segments, Holders: s.rankDirectHolders(), HedgeDelay: repairHedgeDelay, Decode: func(set []*wire.Shard) bool {
		// Other shards under the same root cannot succeed where these fail.
		if shard, err := rebuilder.RebuildShard(set); err == nil {
			rebuilt, isRebuilt[codec.GetSegmentID(shard)] = append(rebuilt, shard), true
		}
		return true
	}})
	for index := range collections {
		if !collections[index].IsSettled() {
			failed = append(failed, segments[index])
		} else if !isRebuilt[codec.GetSegmentID(segments[index])] {
			s.chargeWastedDownload(source, segments[index].GetAuthor(), &collections[index])
		}
	}
	return rebuilt, failed
}

func (s *Repairer) hasRepairQuota(source int, author uint32) bool {
	return s.deliveries.HasRepairQuota(author) && s.sources[source].wastedDownloads[author].TokensAt(s.ReadClock()) > 0
}

// chargeWastedDownload charges for a segment that is coded wrongly or has too few holders. The fault may
// be the author's or the source's, so each pair has its own bucket.
func (s *Repairer) chargeWastedDownload(source int, author uint32, wasted *retrieval.Collection) {
	byteCount, limiter := 0, s.sources[source].wastedDownloads[author]
	for _, shard := range wasted.Shards {
		byteCount += shard.SizeVT()
	}
	limiter.ReserveN(s.ReadClock(), min(byteCount, limiter.Burst()))
}

// rankDirectHolders omits the relayed and the slow holders. Only downloadThroughRelay asks those for a repair.
func (s *Repairer) rankDirectHolders() []int {
	return slices.DeleteFunc(s.collector.RankResponsiveHolders(repairHedgeDelay), s.IsRelayed)
}
