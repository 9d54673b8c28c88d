package retrieval

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// rangeReader reads parts of one segment from its data shards, which are its consecutive equal parts.
type rangeReader struct {
	*Collector
	id         codec.SegmentID
	shardBytes int
	// dataHolders has the holder of each data shard.
	dataHolders []int
}

// readFromChunk downloads only the index of a segment and the chunk of one reply, from the holders of the data shards. It verifies
// nothing but the reply's digest, and so proves no absence. A faulty holder can make it fail, within retrievalHedgeDelay.
func (s *Retriever) readFromChunk(ctx context.Context, author int, locator codec.Locator, loadDictionary codec.DictionaryLoader) ([]byte, error) {
	id := codec.SegmentID{Number: locator.Segment, Author: uint32(author)}
	header, shardBytes := s.collector.store.ReadLayout(id)
	reader := rangeReader{s.collector, id, shardBytes, s.collector.listDataHolders(header)}
	if len(reader.dataHolders)*shardBytes < codec.MinIndexedBytes || s.downloads.isCongested.Load() {
		return nil, errors.New("the segment has no index, or a holder of its data shards is slow")
	}
	finishDownload, err := s.downloads.startDownload(ctx)
	if err != nil {
		return nil, err
	}
	downloadContext, cancel := context.WithTimeout(s.ctx, retrievalHedgeDelay)
	defer cancel()
	chunk, streams, err := reader.downloadChunk(downloadContext, locator.Digest)
	if finishDownload(); err != nil {
		return nil, err
	}
	// The author has named this number, so a faulty holder cannot cause a wait for a segment that does not exist.
	if chunk.Dictionary.Segment != header.GetDictionarySegment() {
		return nil, errors.New("the index and the shard name different dictionaries")
	}
	return chunk.ExtractText([3][]byte(streams), locator.Digest, loadDictionary)
}

// listDataHolders returns a responsive holder for each data shard of the segment of header, or nil.
func (s *Collector) listDataHolders(header *wire.Shard) []int {
	holders := s.GetHolders()
	layout := holders.FindLayout(header)
	if header == nil || layout == nil || header.GetDataShardCount() != 0 {
		return nil
	}
	dataHolders, missingCount := slices.Repeat([]int{-1}, layout.GetDataShardCount()), layout.GetDataShardCount()
	for holder := range holders.Voters.All() {
		index := layout.GetShardIndex(holder)
		isResponsive := holder == s.Self || !s.IsExcluded(holder) && !s.IsRelayed(holder) && !s.holders[holder].wasSlow(retrievalHedgeDelay/2)
		if index < len(dataHolders) && dataHolders[index] < 0 && isResponsive {
			dataHolders[index], missingCount = holder, missingCount-1
		}
	}
	if missingCount > 0 {
		return nil
	}
	return dataHolders
}

func (r rangeReader) downloadChunk(ctx context.Context, digest [32]byte) (chunk codec.Chunk, streams [][]byte, err error) {
	segmentBytes := len(r.dataHolders) * r.shardBytes
	tail, err := r.readRanges(ctx, codec.Range{Offset: segmentBytes - codec.MaxIndexBytes, Length: codec.MaxIndexBytes})
	if err != nil {
		return chunk, nil, err
	}
	if chunk, err = codec.FindChunk(tail[0], segmentBytes, digest); err != nil {
		return chunk, nil, err
	}
	streams, err = r.readRanges(ctx, chunk.Ranges[:]...)
	return chunk, streams, err
}

// readRanges reads ranges of the segment in parallel.
func (r rangeReader) readRanges(ctx context.Context, ranges ...codec.Range) ([][]byte, error) {
	var reads errgroup.Group
	results := make([][]byte, len(ranges))
	for index, span := range ranges {
		results[index] = make([]byte, span.Length)
		for offset := span.Offset; offset < span.GetEnd(); {
			holder, shardOffset := r.dataHolders[offset/r.shardBytes], offset%r.shardBytes
			part := results[index][offset-span.Offset:][:min(span.GetEnd()-offset, r.shardBytes-shardOffset)]
			reads.Go(func() error { return r.readPart(ctx, holder, shardOffset, part) })
			offset += len(part)
		}
	}
	return results, reads.Wait()
}

// readPart fills part from the data of holder's shard.
func (r rangeReader) readPart(ctx context.Context, holder, offset int, part []byte) error {
	var data []byte
	if holder == r.Self {
		data = r.store.ReadRange(r.id, codec.Range{Offset: offset, Length: len(part)})
	} else {
		defer r.holders[holder].recordFetch(time.Now())
		batch, err := r.callHolder(ctx, holder, &wire.FetchShardsRequest{
			Segments: []*wire.ShardSummary{{Author: r.id.Author, Segment: r.id.Number}}, RangeOffset: uint32(offset), RangeBytes: uint32(len(part)),
		})
		if err == nil && len(batch.GetShards()) == 1 {
			data = batch.GetShards()[0].GetData()
		}
	}
	if len(data) != len(part) {
		return fmt.Errorf("replica %d has sent %d instead of %d bytes", holder, len(data), len(part))
	}
	copy(part, data)
	return nil
}
