package repair

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// One intermediate node may carry the repairs of all holders beside ordering. A scan therefore asks relayed
// holders only for segments that may have no spare shard, and only within a budget. It counts the rest as at risk.

const (
	// DeferralMargin covers the difference between two clocks.
	DeferralMargin = 10 * time.Second
	// RelayedBytesPerSecond keeps the repairs of 12 holders at about 3 Mbit/s on one intermediate node.
	RelayedBytesPerSecond = 32 << 10
	// relayedRepairTimeout lets a slow path complete a large segment.
	relayedRepairTimeout = 16 * repairHedgeDelay
)

// relayBudget is a token bucket whose unit is time. It fills only between scans, so that each scan ends.
type relayBudget struct {
	balance     time.Duration
	scanEndTime time.Time
	// minSegmentNumber lets each scan continue after the previous one, whose downloads may all have failed.
	minSegmentNumber uint64
}

func (b *relayBudget) startScan(maxBalance time.Duration) {
	if !b.scanEndTime.IsZero() {
		b.balance = min(b.balance+time.Since(b.scanEndTime), maxBalance)
	}
}

func (b *relayBudget) finishScan() {
	if b.scanEndTime = time.Now(); b.balance > 0 {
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
	b.balance -= max(2*duration, time.Duration(byteCount)*time.Second/RelayedBytesPerSecond)
	b.minSegmentNumber = segment.GetSegment()
}

// needsRelay reports whether missing was never stored, and a download from the direct holders would be wasted.
func (s *scanner) needsRelay(missing missingShard) bool {
	return missing.unreadable == nil && (s.isDeferredByAuthor(missing.segment) || s.indirectAuthors.Contains(int(missing.segment.GetAuthor())))
}

// hasSpareHolder reports whether every quorum has more reachable members than a segment needs.
func (s *Repairer) hasSpareHolder() bool {
	_, unreachable := s.Relay.ListIndirectPeers()
	return s.GetQuorum()-unreachable.Count() > s.GetCoder().Base.DataShardCount
}

// downloadThroughRelay replaces the collections that only relayed holders can complete, one at a time.
func (s *scanner) downloadThroughRelay(missing []missingShard, collections []retrieval.Collection, relayed, unreachable replicaset.Set) {
	for index := range missing {
		candidate, result := &missing[index], &collections[index]
		if result.MissingCount <= 0 || result.IsSettled() {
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
		*result = s.collector.CollectShards(ctx, retrieval.CollectRequest{
			Segments: []*wire.ShardSummary{candidate.segment}, Holders: slices.DeleteFunc(s.collector.RankHolders(), unreachable.Contains),
			HedgeDelay: repairHedgeDelay, Decode: acceptShardSet,
		})[0]
		cancel()
		s.relayBudget.chargeDownload(candidate.segment, result.Shards, time.Since(startTime))
	}
}

// isDeferredByAuthor reports whether the author of segment is relayed, and the direct peers may have no spare
// shard. A rebuild would then load a link that ordering needs. That author delivers the shard after the partition.
func (s *Repairer) isDeferredByAuthor(segment *wire.ShardSummary) bool {
	author := int(segment.GetAuthor())
	return s.IsRelayed(author) &&
		segment.GetSegment() <= codec.ConvertToSegmentNumber(time.Now().Add(DeferralMargin)) && s.countDirectHolders(author) <= s.GetCoder().Base.DataShardCount
}

// countDirectHolders estimates how many peers that are not relayed hold each segment of a relayed author, which
// delivers it to a quorum and to all its direct peers. An estimate that is too high costs no relayed download.
func (s *Repairer) countDirectHolders(author int) int {
	relayed, _ := s.Relay.ListIndirectPeers()
	return max(s.GetQuorum()-relayed.Count(), s.Relay.CountCommonNeighbors(author))
}
