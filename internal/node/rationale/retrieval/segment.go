package retrieval

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Segment is the content of a segment that an honest holder vouches for.
type Segment struct {
	Texts       [][]byte
	Layout      *clusterview.Layout
	IsRewritten bool
	// UnavailableID accompanies ErrUnavailable. It names the segment or its dictionary if that has too few shards, and is
	// nil if the author has coded the segment wrongly.
	UnavailableID *codec.SegmentID
}

// RetrieveSegment returns all replies of a segment, with the errors of Retrieve. It prefers this node's own rewritten
// shard, because the holders pass through several versions of a segment while they carry out erasures.
func (s *Retriever) RetrieveSegment(ctx context.Context, id codec.SegmentID) (segment Segment, err error) {
	deadline := time.Now().Add(Timeout)
	decode := func(set []*wire.Shard) (err error) {
		shard := set[slices.IndexFunc(set, func(shard *wire.Shard) bool { return shard != nil })]
		if segment = (Segment{Layout: s.GetHolders().FindLayout(shard), IsRewritten: codec.IsRewritten(shard)}); segment.Layout == nil {
			return errors.New("the shard set has no known layout")
		}
		segment.Texts, err = segment.Layout.DecodeTexts(set, func(dictionary codec.Locator) ([]byte, error) {
			stored, err := s.loadDictionary(ctx, deadline, int(id.Author), dictionary)
			if err != nil {
				segment.UnavailableID = &codec.SegmentID{Number: dictionary.Segment, Author: id.Author}
			}
			return stored, err
		})
		return err
	}
	own, err := s.collector.store.ReadBatch([]*wire.ShardSummary{{Author: id.Author, Segment: id.Number}}, 0)
	if err != nil {
		return segment, err
	}
	if set := s.buildRewrittenSet(own.Shards[0], s.Self); set != nil && decode(set) == nil {
		return segment, nil
	}
	segment = Segment{UnavailableID: &id}
	_, err = s.collectSegment(ctx, deadline, id, decode)
	return segment, err
}

// buildRewrittenSet returns the shard set that consists of the shard of holder, or nil unless that holds a whole segment.
func (s *Retriever) buildRewrittenSet(shard *wire.Shard, holder int) []*wire.Shard {
	holders := s.GetHolders()
	if !codec.IsRewritten(shard) || holders.CheckShard(shard, holder) != nil {
		return nil
	}
	layout := holders.FindLayout(shard)
	set := make([]*wire.Shard, layout.ShardCount)
	set[layout.GetShardIndex(holder)] = shard
	return set
}

// IsSegmentLost reports whether every voter has answered, none with a rewritten shard, and their shards do not rebuild the
// segment. An ErrUnavailable proves less: during an erasure, stopped or faulty holders can hide each version for a time.
func (s *Retriever) IsSegmentLost(ctx context.Context, id codec.SegmentID) bool {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	holders := s.GetHolders()
	collection, isComplete := newCollection(holders), false
	for holder := range holders.Voters.All() {
		shards := s.collector.fetchShards(ctx, holders, holder, []*wire.ShardSummary{{Author: id.Author, Segment: id.Number}}).shards
		if len(shards) == 0 || codec.IsRewritten(shards[0]) {
			return false
		}
		if shards[0] != nil {
			_, missingCount := collection.addShard(holder, shards[0])
			isComplete = isComplete || missingCount <= 0
		}
	}
	return !isComplete
}
