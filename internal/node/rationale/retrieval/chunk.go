package retrieval

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/combiner"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxCombinedChunks bounds the chunks that share their calls. A call costs more than the bytes of a chunk.
const maxCombinedChunks = 16

var errChunkUnavailable = errors.New("the segment has no usable index, or a holder of its data shards has failed")

// chunkRead is the download of one reply's chunk from the data shards, which are the consecutive equal parts of the segment.
type chunkRead struct {
	id         codec.SegmentID
	digest     [32]byte
	shardBytes int
	// dataHolders has the holder of each data shard.
	dataHolders []int

	chunk codec.Chunk
	// contents has the bytes of the latest ranges.
	contents  [][]byte
	hasFailed atomic.Bool
}

// readFromChunk downloads only the index of a segment and the chunk of one reply. It verifies nothing but
// the reply's digest, and so proves no absence. A faulty holder can make it fail, within two of retrievalHedgeDelay.
func (s *Retriever) readFromChunk(ctx context.Context, author int, locator codec.Locator, loadDictionary codec.DictionaryLoader) ([]byte, error) {
	id := codec.SegmentID{Number: locator.Segment, Author: uint32(author)}
	header, shardBytes := s.collector.store.ReadLayout(id)
	read := &chunkRead{id: id, digest: locator.Digest, shardBytes: shardBytes, dataHolders: s.collector.listDataHolders(header)}
	if read.getSegmentBytes() < codec.MinIndexedBytes || s.downloads.isCongested.Load() {
		return nil, errChunkUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, 2*retrievalHedgeDelay) // This includes the wait for one earlier batch.
	defer cancel()
	if _, err := s.chunkReads.SubmitCall(ctx, read); err != nil {
		return nil, err
	}
	// The author has named this number, so a faulty holder cannot cause a wait for a segment that does not exist.
	if read.hasFailed.Load() || read.chunk.Dictionary.Segment != header.GetDictionarySegment() {
		return nil, errChunkUnavailable
	}
	return read.chunk.ExtractText([3][]byte(read.contents), locator.Digest, loadDictionary)
}

func (r *chunkRead) getSegmentBytes() int { return len(r.dataHolders) * r.shardBytes }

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

// downloadChunks reads all indexes and then all chunks, each with one call to a holder.
func (s *Retriever) downloadChunks(calls []*combiner.Call[*chunkRead, struct{}]) {
	finishDownload, err := s.downloads.startDownload(s.ctx)
	defer func() {
		for _, call := range calls {
			call.Finish(struct{}{}, err)
		}
	}()
	if err != nil {
		return
	}
	defer finishDownload()
	ctx, cancel := context.WithTimeout(s.ctx, retrievalHedgeDelay)
	defer cancel()
	indexParts, chunkParts := rangePlan{}, rangePlan{}
	for _, call := range calls {
		indexParts.addRanges(call.Request, codec.Range{Offset: call.Request.getSegmentBytes() - codec.MaxIndexBytes, Length: codec.MaxIndexBytes})
	}
	s.collector.fetchRanges(ctx, indexParts)
	for _, call := range calls {
		read := call.Request
		chunk, findErr := codec.FindChunk(read.contents[0], read.getSegmentBytes(), read.digest)
		if read.chunk = chunk; findErr != nil {
			read.hasFailed.Store(true)
		} else {
			chunkParts.addRanges(read, chunk.Ranges[:]...)
		}
	}
	s.collector.fetchRanges(ctx, chunkParts)
}

// rangePlan lists by holder the parts of shards to fetch.
type rangePlan map[int][]shardPart

type shardPart struct {
	read        *chunkRead
	offset      int
	destination []byte
}

// addRanges allocates read.contents for ranges of its segment.
func (p rangePlan) addRanges(read *chunkRead, ranges ...codec.Range) {
	read.contents = make([][]byte, len(ranges))
	for index, span := range ranges {
		read.contents[index] = make([]byte, span.Length)
		for offset := span.Offset; offset < span.GetEnd(); {
			holder, shardOffset := read.dataHolders[offset/read.shardBytes], offset%read.shardBytes
			destination := read.contents[index][offset-span.Offset:][:min(span.GetEnd()-offset, read.shardBytes-shardOffset)]
			p[holder], offset = append(p[holder], shardPart{read, shardOffset, destination}), offset+len(destination)
		}
	}
}

// fetchRanges fills each part of plan, or marks its read as failed.
func (s *Collector) fetchRanges(ctx context.Context, plan rangePlan) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for holder, parts := range plan {
		fetches.Go(func() {
			defer s.holders[holder].recordFetch(time.Now())
			request := &wire.FetchShardsRequest{}
			for _, part := range parts {
				request.Ranges = append(request.Ranges, &wire.ShardRange{
					Author: part.read.id.Author, Segment: part.read.id.Number, Offset: uint32(part.offset), ByteCount: uint32(len(part.destination)),
				})
			}
			batch, err := s.fetchBatch(ctx, holder, request)
			for index, part := range parts {
				if err != nil || index >= len(batch.GetShards()) || copy(part.destination, batch.GetShards()[index].GetData()) < len(part.destination) {
					part.read.hasFailed.Store(true)
				}
			}
		})
	}
}
