package retrieval

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Segment is the content of a segment that an honest holder vouches for.
type Segment struct {
	Texts       [][]byte
	Tags        []codec.ReplyTag
	Layout      *clusterview.Layout
	IsRewritten bool
	// DataShardCount is the number of shards that rebuild this version of the segment.
	DataShardCount int
	// UnavailableID accompanies ErrUnavailable. It names the segment or its dictionary if that has too few shards, and is
	// nil if the author has coded the segment wrongly.
	UnavailableID *codec.SegmentID
	// SingleVersions accompanies ErrUnavailable too. It yields the rewritten shards of single holders. Their Tags are those of
	// this node's own shard, and their Texts are untrusted.
	SingleVersions iter.Seq[Segment]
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
		segment.DataShardCount = segment.Layout.GetCode(shard).DataShardCount
		packed, err := segment.Layout.DecodeSegment(set)
		if err != nil {
			return err
		}
		segment.Tags = codec.ParseTags(packed)
		segment.Texts, err = codec.ListTexts(packed, func(dictionary codec.Locator) ([]byte, error) {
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
	shards, err := s.collectSegment(ctx, deadline, id, decode)
	segment.SingleVersions = s.iterateSingleVersions(shards, own.Shards[0].GetTagsDigest())
	return segment, err
}

// iterateSingleVersions yields the rewritten ones of shards, which are indexed by holder, that have tags with tagsDigest.
func (s *Retriever) iterateSingleVersions(shards []*wire.Shard, tagsDigest []byte) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		for holder, shard := range shards {
			if len(tagsDigest) == 0 || s.buildRewrittenSet(shard, holder) == nil {
				continue
			}
			version := Segment{Tags: codec.ParseTags(shard.Data), Layout: s.GetHolders().FindLayout(shard), IsRewritten: true}
			if !bytes.Equal(codec.ComputeTagsDigest(version.Tags), tagsDigest) {
				continue
			}
			var err error
			version.Texts, err = codec.ListTexts(shard.Data, func(codec.Locator) ([]byte, error) { return nil, errors.New("a rewritten segment has no dictionary") })
			if err == nil && !yield(version) {
				return
			}
		}
	}
}

// buildRewrittenSet returns the shard set that consists of the shard of holder, or nil unless that holds a whole segment.
func (s *Retriever) buildRewrittenSet(shard *wire.Shard, holder int) []*wire.Shard {
	holders := s.GetHolders()
	if !codec.IsRewritten(shard) {
		return nil
	}
	index, err := holders.LocateShard(shard, holder)
	if err != nil {
		return nil
	}
	set := make([]*wire.Shard, holders.FindLayout(shard).ShardCount)
	set[index] = shard
	return set
}

// SurveySegment asks every voter for its shard of a segment, and returns the answers once all calls have ended or Collection.CountHolders
// has reached maxHolderCount.
func (s *Retriever) SurveySegment(ctx context.Context, id codec.SegmentID, maxHolderCount int) Collection {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	holders := s.GetHolders()
	request := &CollectRequest{Segments: []*wire.ShardSummary{{Author: id.Author, Segment: id.Number}}, Decode: func([]*wire.Shard) bool { return false }}
	answers := make(chan holderAnswer, holders.Voters.Count())
	for holder := range holders.Voters.All() {
		go func() { answers <- s.collector.fetchShards(ctx, holders, holder, request.Segments) }()
	}
	collections := []Collection{s.collector.newCollection(holders)}
	for count := 0; count < holders.Voters.Count() && collections[0].CountHolders() < maxHolderCount; count++ {
		s.collector.applyAnswer(collections, <-answers, request)
	}
	return collections[0]
}
