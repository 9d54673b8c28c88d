package repair

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/congestion"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A scan downloads the peers' shards of each segment whose shard this node lacks. It rebuilds that shard, or
// else counts the segment. While a quorum runs, every segment without a spare shard is lacked by a running node,
// so one of them counts it.
//
// The votes say which segments must exist. The peers' lists cannot: they omit a segment that all holders
// have lost, and include those that a crash interrupted before any vote named them.

// VotedSegments is one page of Config.ListVotedSegments.
type VotedSegments struct {
	Segments []*wire.ShardSummary
	// Cursor requests the next page.
	Cursor uint64
	// IsLast is set if no further page is available now. IsComplete then means that the node lacks no vote.
	IsLast, IsComplete bool
	// GapEndCursor, if it exceeds Cursor, requests the page after the votes that the node lacks.
	GapEndCursor uint64
	// IsGapPermanent means that no peer supplies those votes. The peers' lists then stand in for them.
	IsGapPermanent bool
	// FirstCursor and EndCursor bound all retained votes, including those that the node lacks. Both are 0 if unknown.
	FirstCursor, EndCursor uint64
}

// Redundancy counts segments whose shards this node lacks.
type Redundancy struct {
	// LostCount is the number that cannot be rebuilt, whatever the unreachable holders have.
	LostCount uint64
	// AtRiskCount is the number of the others of which the reachable holders have no spare shard.
	AtRiskCount uint64
}

const (
	// The timeout of a batch doubles after each batch without a result, so that a slow link completes a large segment.
	minScanTimeout, maxScanTimeout = 2 * repairHedgeDelay, 64 * repairHedgeDelay
	// maxBacklogPolls bounds, in poll intervals, the age of a segment that a scan leaves to its author's backlog.
	maxBacklogPolls = 10
)

// scanCoverage is the state in which a scan has begun.
type scanCoverage struct {
	holders *clusterview.Holders
	// damageCount is the value of shardstore.Store.GetDamageCount.
	damageCount uint64
}

// isCurrent reports whether the node has seen no damage and no move to other shards since the scan began.
func (s *Repairer) isCurrent(coverage *scanCoverage) bool {
	return coverage != nil && coverage.damageCount == s.store.GetDamageCount() && !s.GetHolders().HasMoved(coverage.holders, s.Self)
}

type cursorRange struct{ first, end uint64 }

// scanner holds the state of runScans.
type scanner struct {
	*Repairer
	voteCursor uint64
	// scannedCount is the total length of the cursor ranges that scanVotes has read.
	scannedCount uint64
	// skippedVotes holds the ranges before voteCursor that were gaps of the archive, which may be permanent.
	skippedVotes []cursorRange
	// awaitsVotes is set if the node may still receive any of skippedVotes.
	awaitsVotes  bool
	batchTimeout time.Duration
	relayBudget  relayBudget

	// The remaining fields describe the current scan.
	// verification receives the result if Verify has started the scan, which then leaves no segment to its author.
	verification chan<- Verification
	counts       Redundancy
	// pendingAuthors have a required segment that is neither lost nor unresolved, and whose shard the node may still lack.
	pendingAuthors replicaset.Set
	unresolved     Unresolved
	// indirectAuthors have no direct path, and a segment that the direct peers have not completed.
	indirectAuthors replicaset.Set
	hasRebuilt      bool
}

func (s *Repairer) runScans() {
	for holders := s.GetHolders(); !holders.Voters.Contains(s.Self); holders = s.GetHolders() {
		select {
		case <-holders.Replaced:
		case <-s.ctx.Done():
			return
		}
	}
	v := &scanner{Repairer: s, batchTimeout: minScanTimeout}
	minPause := s.config.PollInterval / firstRetryDivisor
	for retryPause := minPause; ; {
		coverage := &scanCoverage{holders: s.GetHolders()}
		isScrubbed := s.isScrubbed(coverage.holders)
		var err error
		if coverage.damageCount, err = s.store.VerifyDamagedFiles(s.ctx); err != nil {
			return
		}
		hasAllVotes := v.findMissingShards()
		if hasAllVotes {
			s.scannedVotePercent.Store(100)
		}
		start, pause := time.Now(), minPause
		isComplete := v.scanMissingShards() && hasAllVotes && isScrubbed
		if v.verification != nil {
			v.verification <- v.buildVerification(coverage, hasAllVotes, isComplete)
		}
		switch incompleteAuthors := v.pendingAuthors | v.unresolved.Authors; {
		case !isComplete:
			coverage = nil
		case incompleteAuthors == 0:
			pause, retryPause = s.config.PollInterval, minPause
		default:
			if coverage, pause, retryPause = nil, retryPause, min(2*retryPause, s.config.PollInterval); pause == retryPause {
				s.Logger.Warn("shards that votes require cannot be rebuilt yet", "authors", incompleteAuthors.ListReplicas())
			}
		}
		s.coverage.Store(coverage)
		if !v.hasRebuilt {
			idlePause := idlePageBackoffFactor * time.Since(start)
			if coverage == nil {
				// Verified redundancy awaits the next scan.
				idlePause = min(idlePause, s.config.PollInterval)
			}
			pause = max(pause, idlePause)
		}
		v.verification = nil
		select {
		case <-time.After(pause):
		case <-s.store.GetDamageSignal():
		case <-s.scrubSignal:
			retryPause = minPause
		case v.verification = <-s.verifications:
		case <-s.ctx.Done():
			return
		}
	}
}

// findMissingShards looks up the segments of the new votes, and reports whether it has seen all that any node has.
func (s *scanner) findMissingShards() bool {
	if s.config.ListVotedSegments == nil {
		return true
	}
	ranges := slices.Concat(s.skippedVotes, []cursorRange{{s.voteCursor, math.MaxUint64}})
	s.skippedVotes, s.awaitsVotes = nil, false
	isComplete := false
	for _, unread := range ranges {
		if unread.first, isComplete = s.scanVotes(unread); unread.end == math.MaxUint64 {
			s.voteCursor = unread.first
		} else if unread.first < unread.end && !isComplete {
			s.skippedVotes, s.awaitsVotes = append(s.skippedVotes, unread), true
		}
	}
	return isComplete && !s.awaitsVotes
}

// scanVotes looks up the segments of the votes in unread, and adds each gap to s.skippedVotes. It returns the cursor
// at which it has stopped, and whether that is the end of all votes.
func (s *scanner) scanVotes(unread cursorRange) (cursor uint64, isComplete bool) {
	for cursor = unread.first; cursor < unread.end; {
		start := time.Now()
		page, err := s.config.ListVotedSegments(cursor)
		if err != nil || s.store.AddMissing(page.Segments) != nil {
			break
		}
		if first, end := max(cursor, page.FirstCursor), min(page.Cursor, unread.end); first < end && page.FirstCursor < page.EndCursor {
			s.scannedCount += end - first
			s.scannedVotePercent.Store(100 * s.scannedCount / (page.EndCursor - page.FirstCursor))
		}
		if cursor = page.Cursor; cursor < min(page.GapEndCursor, unread.end) {
			cursor = min(page.GapEndCursor, unread.end)
			s.skippedVotes, s.awaitsVotes = append(s.skippedVotes, cursorRange{page.Cursor, cursor}), s.awaitsVotes || !page.IsGapPermanent
		} else if page.IsLast || !delay.Sleep(s.ctx, idlePageBackoffFactor*time.Since(start)) {
			return cursor, page.IsComplete
		}
	}
	return cursor, false
}

// scanMissingShards updates s.redundancy. It returns false if it stopped because no quorum answered.
func (s *scanner) scanMissingShards() bool {
	s.counts, s.unresolved, s.pendingAuthors, s.indirectAuthors, s.hasRebuilt = Redundancy{}, Unresolved{}, 0, 0, false
	s.relayBudget.startScan(s.config.PollInterval)
	defer s.relayBudget.finishScan()
	var cursor *codec.SegmentID
	previous := *s.redundancy.Load()
	for batchSize := 1; ; {
		start := time.Now()
		segments, err := s.store.ListMissing(cursor, batchSize)
		if err != nil {
			return false
		}
		if len(segments) == 0 {
			s.redundancy.Store(new(s.counts))
			if s.counts.LostCount > previous.LostCount {
				s.Logger.Error("too few shards remain to rebuild rationales that votes name", "segment_count", s.counts.LostCount)
			}
			return true
		}
		if cursor = s.scanBatch(segments); cursor == nil {
			s.batchTimeout = min(max(s.batchTimeout, 2*time.Since(start)), maxScanTimeout)
			return false
		}
		s.batchTimeout = minScanTimeout
		s.redundancy.Store(&Redundancy{max(s.counts.LostCount, previous.LostCount), max(s.counts.AtRiskCount, previous.AtRiskCount)})
		duration := time.Since(start)
		if batchSize = min(2*batchSize, shardstore.MaxBatchShards); duration > congestion.TransferTimeTarget || s.hasRebuilt && s.yieldToVotes(s.ctx) {
			batchSize = max(1, len(segments)/2)
		}
		if !delay.Sleep(s.ctx, duration) {
			return false
		}
	}
}

// scanBatch rebuilds or counts a prefix of segments, and returns its last segment, or nil if it is empty.
func (s *scanner) scanBatch(segments []*wire.ShardSummary) (last *codec.SegmentID) {
	missing, err := s.selectMissing(segments)
	if err != nil {
		return nil
	}
	collections := s.downloadShardSets(missing)
	relayed, unreachable := s.Relay.ListIndirectPeers()
	if relayed != 0 {
		s.downloadThroughRelay(missing, collections, relayed, unreachable)
	}
	isStored, err := s.rebuildMissing(missing, collections)
	if err != nil {
		return nil
	}
	droppedCutoff, err := s.store.GetDroppedCutoff()
	if err != nil || s.removeDropped(missing, collections) != nil {
		return nil
	}
	for index, result := range collections {
		// This node's cutoff may have risen during the download, or may lag behind that of its peers.
		isCounted := missing[index].isRequired && missing[index].segment.GetSegment() >= max(s.GetRetentionCutoff(), droppedCutoff) && !result.IsDropped()
		switch {
		case isStored[index], result.IsComplete:
		case !result.IsSettled() && !missing[index].needsRelay && result.AnswerCount+relayed.Count() < s.GetQuorum():
			return last
		case !isCounted:
		case result.IsSettled():
			s.counts.LostCount++
		case !missing[index].needsRelay || !s.hasSpareHolder():
			s.counts.AtRiskCount++
		}
		last = new(codec.GetSegmentID(missing[index].segment))
	}
	return new(codec.GetSegmentID(segments[len(segments)-1]))
}

// removeDropped keeps later scans from requesting the segments that an honest peer has deleted and that nobody can rebuild.
// This node's own cutoff may lag for as long as it cannot read a bucket.
func (s *scanner) removeDropped(missing []missingShard, collections []retrieval.Collection) error {
	var dropped []codec.SegmentID
	for index, result := range collections {
		if result.IsDropped() && result.IsSettled() && result.MissingCount > 0 {
			dropped = append(dropped, codec.GetSegmentID(missing[index].segment))
		}
	}
	if len(dropped) == 0 {
		return nil
	}
	return s.store.RemoveMissing(dropped)
}

// downloadShardSets asks the direct holders. It fetches the shards themselves also for a count, because a faulty
// holder could claim to have any. The collection of a shard that needs the relay stays empty.
func (s *scanner) downloadShardSets(missing []missingShard) []retrieval.Collection {
	request := retrieval.CollectRequest{Holders: s.rankDirectHolders(), HedgeDelay: s.batchTimeout / 2, SpareCount: 1, Decode: acceptShardSet}
	collections := make([]retrieval.Collection, len(missing))
	var requestedIndexes []int
	for index, shard := range missing {
		if collections[index] = s.collector.NewCollection(); !shard.needsRelay {
			request.Segments, requestedIndexes = append(request.Segments, shard.segment), append(requestedIndexes, index)
		}
	}
	if len(requestedIndexes) > 0 {
		ctx, cancel := context.WithTimeout(s.ctx, s.batchTimeout)
		defer cancel()
		for position, result := range s.collector.CollectShards(ctx, request) {
			collections[requestedIndexes[position]] = result
		}
	}
	return collections
}

func acceptShardSet([]*wire.Shard) bool { return true }
