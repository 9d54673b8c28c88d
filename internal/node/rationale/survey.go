package rationale

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A survey counts the shards that the peers hold of each segment whose shard this node lacks. While a
// quorum runs, every segment without a spare shard is lacked by a running node, so one of them counts it.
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
}

// Redundancy counts segments whose shards this node lacks.
type Redundancy struct {
	// LostCount is the number that cannot be rebuilt, whatever the unreachable holders have.
	LostCount uint64
	// AtRiskCount is the number of the others of which the reachable holders have no spare shard.
	AtRiskCount uint64
}

func (s *Service) runSurveys() {
	for {
		isScrubbed := s.startupCheck.isScrubbed.Load()
		hasAllVotes := s.findMissingShards()
		start := time.Now()
		if s.surveyMissingShards() && hasAllVotes && isScrubbed {
			s.startupCheck.isSurveyed.Store(true)
		}
		pause := s.settings.pollInterval
		if !s.startupCheck.isSurveyed.Load() {
			pause /= firstRetryDivisor
		}
		if !delay.Sleep(s.ctx, max(pause, idlePageBackoffFactor*time.Since(start))) {
			return
		}
	}
}

// findMissingShards looks up the segments of the new votes, and reports whether it has seen all votes.
func (s *Service) findMissingShards() bool {
	if s.config.ListVotedSegments == nil {
		return true
	}
	for {
		start := time.Now()
		cursor, err := s.store.index.getVoteCursor()
		if err != nil {
			return false
		}
		page, err := s.config.ListVotedSegments(cursor)
		if err != nil || s.store.index.addMissing(page) != nil {
			return false
		}
		if page.IsLast || !delay.Sleep(s.ctx, idlePageBackoffFactor*time.Since(start)) {
			return page.IsComplete
		}
	}
}

// surveyMissingShards updates s.redundancy. It returns false if it stopped because no quorum answered.
func (s *Service) surveyMissingShards() bool {
	var counts Redundancy
	var cursor *segmentID
	previous := *s.redundancy.Load()
	for batchSize := 1; ; {
		start := time.Now()
		segments, err := s.store.index.listMissing(cursor, batchSize)
		if err != nil {
			return false
		}
		if len(segments) == 0 {
			s.redundancy.Store(&counts)
			if counts.LostCount > previous.LostCount {
				s.config.Logger.Error("too few shards remain to rebuild rationales that votes name", "segment_count", counts.LostCount)
			}
			return true
		}
		if cursor = s.surveyBatch(segments, &counts); cursor == nil {
			return false
		}
		s.redundancy.Store(&Redundancy{max(counts.LostCount, previous.LostCount), max(counts.AtRiskCount, previous.AtRiskCount)})
		duration := time.Since(start)
		if batchSize = min(2*batchSize, maxBatchShards); duration > transferTimeTarget {
			batchSize = max(1, len(segments)/2)
		}
		if !delay.Sleep(s.ctx, duration) {
			return false
		}
	}
}

// surveyBatch adds a prefix of segments to counts, and returns its last segment, or nil if it is empty.
func (s *Service) surveyBatch(segments []*wire.ShardSummary, counts *Redundancy) (last *segmentID) {
	missing, err := s.selectMissing(segments)
	if err != nil {
		return nil
	}
	var collections []collection
	if missing = slices.DeleteFunc(missing, s.isInTransit); len(missing) > 0 {
		ctx, cancel := context.WithTimeout(s.ctx, 2*repairHedgeDelay)
		defer cancel()
		// The shards themselves are fetched, because a faulty holder could claim to have any.
		collections = s.collectShards(ctx, collectRequest{
			segments: missing, holders: s.rankRepairHolders(), hedgeDelay: repairHedgeDelay, spareCount: 1,
			decode: func([]*wire.Shard) bool { return true },
		})
	}
	for index, result := range collections {
		switch {
		case result.isComplete:
		case result.isSettled():
			counts.LostCount++
		case result.answerCount >= s.membership.Load().GetQuorum():
			counts.AtRiskCount++
		default:
			return last
		}
		last = new(getSegmentID(missing[index]))
	}
	return new(getSegmentID(segments[len(segments)-1]))
}

// selectMissing returns the segments whose shards are still needed and missing, and deletes the rows of the others.
func (s *Service) selectMissing(segments []*wire.ShardSummary) (missing []*wire.ShardSummary, err error) {
	for remaining := segments; len(remaining) > 0; {
		batch, err := s.readLocalShards(remaining)
		if err != nil {
			return nil, err
		}
		for index, shard := range batch.GetShards() {
			if len(shard.GetData()) == 0 && remaining[index].GetSegment() >= s.getRetentionCutoff() {
				missing = append(missing, remaining[index])
			}
		}
		remaining = remaining[len(batch.GetShards()):]
	}
	return missing, s.store.index.writeRows(func(batch kv.Batch) {
		for _, segment := range segments {
			if !slices.Contains(missing, segment) {
				batch.Delete(newMissingKey(getSegmentID(segment)))
			}
		}
	})
}
