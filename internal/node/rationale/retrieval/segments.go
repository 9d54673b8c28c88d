package retrieval

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxSegmentBatchBytes ends the result of RetrieveSegments. Its last segment may exceed it.
const maxSegmentBatchBytes = 8 << 20

// RetrieveSegments rebuilds a prefix of segments in one download, and does not decompress them. It fails with
// ErrNoQuorum if too few replicas answer to tell whether the first exists.
func (s *Retriever) RetrieveSegments(ctx context.Context, segments []*wire.ShardSummary) (packed []*wire.PackedSegment, err error) {
	if s.IsExcluded(s.Self) || len(segments) == 0 {
		return nil, ErrNoQuorum
	}
	finishDownload, err := s.downloads.startDownload(ctx)
	if err != nil {
		return nil, err
	}
	defer finishDownload()
	// All shards of a segment have one size, so the node's own show how many fit in the answer of a holder.
	own, err := s.collector.store.ReadBatch(segments, s.GetRetentionCutoff())
	if err != nil {
		return nil, err
	}
	collectContext, cancel := context.WithTimeout(s.ctx, Timeout)
	defer cancel()
	collections := s.collector.CollectShards(collectContext, CollectRequest{
		Segments: segments[:len(own.Shards)], Holders: s.collector.RankHolders(), HedgeDelay: s.downloads.getHedgeDelay(),
		Decode: func([]*wire.Shard) bool { return true },
		ReportQuorum: func() {
			finishDownload()
			time.AfterFunc(MinTimeout, cancel)
		},
	})
	byteCount := 0
	for _, collected := range collections {
		if byteCount >= maxSegmentBatchBytes || !collected.IsSettled() && collected.AnswerCount < s.GetQuorum() {
			break
		}
		segment := &wire.PackedSegment{IsUnreachable: !collected.IsSettled()}
		if collected.IsComplete {
			segment.Data, _ = s.DecodeSegment(collected.LargestSet) // Only the shards of a Byzantine author fail.
		} else if slices.ContainsFunc(collected.Shards, codec.IsRewritten) {
			// During an erasure, no version of the segment may have enough holders. One holder's version proves no absence.
			segment.Data, segment.IsUnreachable = s.decodeAnyRewritten(collected.Shards), true
		}
		packed, byteCount = append(packed, segment), byteCount+len(segment.Data)
	}
	if len(packed) == 0 {
		return nil, ErrNoQuorum
	}
	return packed, nil
}

// decodeAnyRewritten returns the segment in one of the rewritten shards, which are indexed by holder. The caller checks the digests of
// its replies, as Retrieve does. The choice is random, so that a faulty holder cannot hide the others from a repeated call.
func (s *Retriever) decodeAnyRewritten(shards []*wire.Shard) []byte {
	for _, holder := range rand.Perm(len(shards)) {
		if set := s.buildRewrittenSet(shards[holder], holder); set != nil {
			if data, err := s.DecodeSegment(set); err == nil {
				return data
			}
		}
	}
	return nil
}
