package rationale

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// One intermediate node may carry the repairs of all holders beside ordering. A survey therefore asks relayed
// holders only for segments that may have no spare shard, and only within a budget. It counts the rest as at risk.

const (
	// relayedRepairBytesPerSecond keeps the repairs of 12 holders at about 3 Mbit/s on one intermediate node.
	relayedRepairBytesPerSecond = 32 << 10
	// relayedRepairTimeout lets a slow path complete a large segment.
	relayedRepairTimeout = 16 * repairHedgeDelay
)

// relayBudget is a token bucket whose unit is time. It fills only between surveys, so that each survey ends.
type relayBudget struct {
	balance       time.Duration
	surveyEndTime time.Time
	// minSegmentNumber lets each survey continue after the previous one, whose downloads may all have failed.
	minSegmentNumber uint64
}

func (b *relayBudget) startSurvey(maxBalance time.Duration) {
	if !b.surveyEndTime.IsZero() {
		b.balance = min(b.balance+time.Since(b.surveyEndTime), maxBalance)
	}
}

func (b *relayBudget) finishSurvey() {
	if b.surveyEndTime = time.Now(); b.balance > 0 {
		b.minSegmentNumber = 0
	}
}

func (b *relayBudget) allowsDownload(segment *wire.ShardSummary) bool {
	return b.balance > 0 && segment.GetSegment() >= b.minSegmentNumber
}

// chargeDownload charges at least twice the duration, which covers canceled calls and yields to a congested path.
func (b *relayBudget) chargeDownload(segment *wire.ShardSummary, shards []*wire.Shard, duration time.Duration) {
	byteCount := 0
	for _, shard := range shards {
		byteCount += shard.SizeVT()
	}
	b.balance -= max(2*duration, time.Duration(byteCount)*time.Second/relayedRepairBytesPerSecond)
	b.minSegmentNumber = segment.GetSegment()
}

// needsRelay reports whether missing was never stored, and a download from the direct holders would be wasted.
func (s *surveyor) needsRelay(missing missingShard) bool {
	return missing.unreadable == nil && (s.isDeferredByAuthor(missing.segment) || s.indirectAuthors.Contains(int(missing.segment.GetAuthor())))
}

// hasSpareHolder reports whether every quorum has more reachable members than a segment needs.
func (s *Service) hasSpareHolder() bool {
	_, unreachable := s.config.Relay.ListIndirectPeers()
	return s.membership.Load().GetQuorum()-unreachable.Count() > s.coder.base.dataShardCount
}

// downloadThroughRelay replaces the collections that only relayed holders can complete, one at a time.
func (s *surveyor) downloadThroughRelay(missing []missingShard, collections []collection, relayed, unreachable replicaset.Set) {
	for index := range missing {
		candidate, result := &missing[index], &collections[index]
		if result.missingCount <= 0 || result.isSettled() {
			continue
		}
		if author := int(candidate.segment.GetAuthor()); candidate.unreadable == nil && (relayed | unreachable).Contains(author) {
			s.indirectAuthors.Add(author)
			candidate.needsRelay = true
		}
		if candidate.needsRelay && s.hasSpareHolder() || !s.relayBudget.allowsDownload(candidate.segment) {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, relayedRepairTimeout)
		startTime := time.Now()
		*result = s.collectShards(ctx, collectRequest{
			segments: []*wire.ShardSummary{candidate.segment}, holders: slices.DeleteFunc(s.rankHolders(), unreachable.Contains),
			hedgeDelay: repairHedgeDelay, decode: acceptShardSet,
		})[0]
		cancel()
		s.relayBudget.chargeDownload(candidate.segment, result.shards, time.Since(startTime))
	}
}
