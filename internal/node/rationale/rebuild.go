package rationale

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxRebuildWindowBytes bounds the shards that one turn rebuilds. Each takes a download of as many
	// shards as its code has data shards.
	maxRebuildWindowBytes = 64 << 20
	maxConcurrentRebuilds = 20
	repairHedgeDelay      = 2 * time.Second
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
func (s *Service) rebuildSegments(ctx context.Context, source int, segments []*wire.ShardSummary) (result rebuildResult, err error) {
	segments, err = s.selectRebuilds(source, segments, &result)
	for err == nil && len(segments) > 0 && result.failedAuthors.Count() <= s.membership.Load().GetFaultLimit() {
		s.peers[source].hasMissingShards.Store(true)
		segments, err = s.rebuildWindow(ctx, source, segments, &result)
	}
	result.postponed = append(result.postponed, segments...)
	return result, err
}

// selectRebuilds returns the segments whose shards to rebuild now. It postpones those in transit, and those of an
// author without quota.
func (s *Service) selectRebuilds(source int, segments []*wire.ShardSummary, result *rebuildResult) (selected []*wire.ShardSummary, err error) {
	slices.SortFunc(segments, compareSummaries)
	// A source that repeats a segment must not have it stored, and charged to its author, many times.
	segments = slices.CompactFunc(slices.Clone(segments), func(a, b *wire.ShardSummary) bool { return getSegmentID(a) == getSegmentID(b) })
	entries, err := s.store.index.findEntries(segments)
	if err != nil {
		return nil, err
	}
	cutoff := s.getRetentionCutoff()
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
// a fraction of a download of the shard set, and is late exactly when the links have no room for one.
func (s *Service) isInTransit(segment *wire.ShardSummary) bool {
	number, backlogStart := segment.GetSegment(), s.peers[segment.GetAuthor()].backlogStart.Load()
	// backlogStart is as old as the last batch that has arrived, so it omits the newest segments.
	return s.isSealedWithin(segment, s.settings.pollInterval) || backlogStart != 0 && number >= backlogStart || s.isDeferredByAuthor(segment)
}

// isSealedWithin reports whether segment was sealed after the start of this process, and less than maxAge from now.
func (s *Service) isSealedWithin(segment *wire.ShardSummary, maxAge time.Duration) bool {
	sealTime := time.Unix(0, int64(segment.GetSegment()))
	return sealTime.After(s.startTime) && s.settings.readClock().Sub(sealTime).Abs() < maxAge
}

// rebuildWindow is one turn of source. It rebuilds the first segments and returns the others.
func (s *Service) rebuildWindow(ctx context.Context, source int, segments []*wire.ShardSummary, result *rebuildResult) ([]*wire.ShardSummary, error) {
	if err := s.rebuildTurn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.rebuildTurn.Release(1)
	// Another source may have rebuilt the same shards during the wait.
	segments, err := s.selectRebuilds(source, segments, result)
	if err != nil || len(segments) == 0 {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentRebuilds)
	var resultMutex sync.Mutex
	rebuiltBytes, longestDownload := 0, time.Duration(0)
	window, remaining := splitSegments(segments, s.rebuildCongestion.byteLimit, maxPageEntries)
	for len(window) > 0 {
		var batch []*wire.ShardSummary
		batch, window = splitSegments(window, batchBytes/2, maxBatchShards)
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
			_, err := s.store.appendShards(rebuilt)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if rebuiltBytes > 0 {
		s.logRebuildProgress()
	}
	s.rebuildCongestion.recordTransfer(rebuiltBytes, longestDownload)
	if result.failedAuthors.Count() > s.membership.Load().GetFaultLimit() {
		s.rebuildCongestion = newCongestionWindow(maxRebuildWindowBytes)
	}
	if longestDownload > transferTimeTarget {
		// The link or the processors are saturated, and new claims need them too.
		delay.Sleep(ctx, min(longestDownload, 2*transferTimeTarget))
	}
	return remaining, ctx.Err()
}

func (s *Service) logRebuildProgress() {
	s.rebuildReports.Do(func() { s.config.Logger.Info("rebuilt rationale shards", "progress", s.GetHealth().Progress) })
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
func (s *Service) rebuildBatch(ctx context.Context, source int, segments []*wire.ShardSummary) (rebuilt []*wire.Shard, failed []*wire.ShardSummary) {
	ctx, cancel := context.WithTimeout(ctx, 2*repairHedgeDelay)
	defer cancel()
	coder, isRebuilt := newCoder(len(s.peers), true), make(map[segmentID]bool, len(segments))
	collections := s.collectShards(ctx, collectRequest{segments: segments, holders: s.rankDirectHolders(), hedgeDelay: repairHedgeDelay, decode: func(set []*wire.Shard) bool {
		// Other shards under the same root cannot succeed where these fail.
		if shard, err := coder.rebuildShard(set, s.config.Self); err == nil {
			rebuilt, isRebuilt[getSegmentID(shard)] = append(rebuilt, shard), true
		}
		return true
	}})
	for index := range collections {
		if !collections[index].isSettled() {
			failed = append(failed, segments[index])
		} else if !isRebuilt[getSegmentID(segments[index])] {
			s.chargeWastedDownload(source, segments[index].GetAuthor(), &collections[index])
		}
	}
	return rebuilt, failed
}
