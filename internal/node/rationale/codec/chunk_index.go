package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
)

const (
	// MinIndexedBytes is the size from which a segment has an index. A smaller one is as fast to download whole.
	MinIndexedBytes = 64 << 10
	// MaxIndexBytes bounds the index with the padding after it. It suffices for about 1,000 replies.
	MaxIndexBytes = 4 << 10
	// maxPaddingBytes exceeds the number of data shards.
	maxPaddingBytes = 64

	streamCount       = 3
	digestPrefixBytes = 3
	locatorBytes      = 40
	chunkEntryBytes   = 2 + 8*streamCount
	indexVersion      = 1
	// finalDeflateBlock is an empty stored block that ends a DEFLATE stream.
	finalDeflateBlock = "\x01\x00\x00\xff\xff"
)

var errNoChunk = errors.New("the segment has no index, or that lists no such reply")

// Range is a part of a segment or of a shard's data.
type Range struct{ Offset, Length int }

// GetEnd returns the offset after the range.
func (r Range) GetEnd() int { return r.Offset + r.Length }

// ChunkRanges locates the symbols, the offsets and the zstd frame of one chunk. The first two are empty without a dictionary.
type ChunkRanges [streamCount]Range

// Chunk is an entry of an index. No proof covers it, so only the digest of the decoded reply shows that it was right.
type Chunk struct {
	Dictionary Locator
	Ranges     ChunkRanges
}

// appendIndex appends nothing if the index would be too large.
func appendIndex(segment []byte, dictionary Locator, chunks []packedChunk, streamOffsets [streamCount]int, digests [][32]byte) []byte {
	byteCount := locatorBytes + len(chunks)*chunkEntryBytes + len(digests)*digestPrefixBytes
	if byteCount > MaxIndexBytes-maxPaddingBytes {
		return segment
	}
	segment = append(binary.BigEndian.AppendUint64(segment, dictionary.Segment), dictionary.Digest[:]...)
	for _, chunk := range chunks {
		segment = binary.BigEndian.AppendUint16(segment, uint16(chunk.textCount))
		for index, span := range chunk.ranges {
			segment = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(segment, uint32(streamOffsets[index]+span.Offset)), uint32(span.Length))
		}
		for _, digest := range digests[:chunk.textCount] {
			segment = append(segment, digest[:digestPrefixBytes]...)
		}
		digests = digests[chunk.textCount:]
	}
	return append(binary.BigEndian.AppendUint16(segment, uint16(byteCount)), indexVersion)
}

// listChunks yields the entries of the index that ends tail, each with the digest prefixes of its replies. tail ends a padded segment
// of segmentBytes. The ranges of a chunk are disjoint and within the segment; the first entry that violates this ends the list.
func listChunks(tail []byte, segmentBytes int) iter.Seq2[Chunk, [][digestPrefixBytes]byte] {
	return func(yield func(Chunk, [][digestPrefixBytes]byte) bool) {
		tail, hasVersion := bytes.CutSuffix(bytes.TrimRight(tail, "\x00"), []byte{indexVersion})
		if !hasVersion || len(tail) < 2 {
			return
		}
		end := len(tail) - 2
		byteCount := int(binary.BigEndian.Uint16(tail[end:]))
		if byteCount > end || byteCount < locatorBytes {
			return
		}
		index := tail[end-byteCount : end]
		dictionary := Locator{Segment: binary.BigEndian.Uint64(index), Digest: [32]byte(index[8:])}
		for index = index[locatorBytes:]; len(index) >= chunkEntryBytes; {
			prefixes := make([][digestPrefixBytes]byte, min(int(binary.BigEndian.Uint16(index)), (len(index)-chunkEntryBytes)/digestPrefixBytes))
			for position := range prefixes {
				copy(prefixes[position][:], index[chunkEntryBytes+position*digestPrefixBytes:])
			}
			if ranges, err := parseRanges(index[2:], segmentBytes); err != nil || !yield(Chunk{dictionary, ranges}, prefixes) {
				return
			}
			index = index[chunkEntryBytes+len(prefixes)*digestPrefixBytes:]
		}
	}
}

// FindChunk returns the chunk of the reply with digest. tail is the last MaxIndexBytes of a padded segment of segmentBytes.
// The ranges of the result are disjoint and within the segment.
func FindChunk(tail []byte, segmentBytes int, digest [32]byte) (Chunk, error) {
	for chunk, prefixes := range listChunks(tail, segmentBytes) {
		if slices.Contains(prefixes, [digestPrefixBytes]byte(digest[:])) {
			return chunk, nil
		}
	}
	return Chunk{}, errNoChunk
}

// SplitSegment yields a copy of each chunk of an untrusted segment as a segment of its own, with the digest prefixes that the
// index states for its replies. It yields nothing without an index, and no more content than segment has.
func SplitSegment(segment []byte) iter.Seq2[[]byte, [][digestPrefixBytes]byte] {
	return func(yield func([]byte, [][digestPrefixBytes]byte) bool) {
		remainingBytes := len(segment)
		for chunk, prefixes := range listChunks(segment[max(0, len(segment)-MaxIndexBytes):], len(segment)) {
			var streams [streamCount][]byte
			for index, span := range chunk.Ranges {
				streams[index], remainingBytes = segment[span.Offset:span.GetEnd()], remainingBytes-span.Length
			}
			if remainingBytes < 0 || !yield(chunk.buildSegment(streams), prefixes) {
				return
			}
		}
	}
}

func parseRanges(encoded []byte, segmentBytes int) (ranges ChunkRanges, err error) {
	previousEnd := 0
	for stream := range ranges {
		offset, length := uint64(binary.BigEndian.Uint32(encoded[8*stream:])), uint64(binary.BigEndian.Uint32(encoded[8*stream+4:]))
		if offset < uint64(previousEnd) || offset+length > uint64(segmentBytes) {
			return ranges, errors.New("the ranges of the chunk overlap or exceed the segment")
		}
		ranges[stream], previousEnd = Range{int(offset), int(length)}, int(offset+length)
	}
	return ranges, nil
}

// ExtractText returns the reply with digest from the bytes of the chunk's ranges.
func (c Chunk) ExtractText(streams [streamCount][]byte, digest [32]byte, loadDictionary DictionaryLoader) ([]byte, error) {
	return extractText(c.buildSegment(streams), digest, loadDictionary)
}

// buildSegment returns a segment that holds the bytes of the chunk's ranges.
func (c Chunk) buildSegment(streams [streamCount][]byte) []byte {
	if c.Dictionary != (Locator{}) {
		streams[0] = slices.Concat(streams[0], []byte(finalDeflateBlock))
	}
	segment, _ := appendBody(make([]byte, 0, 2*SegmentHeaderBytes+len(streams[0])+len(streams[1])+len(streams[2])), c.Dictionary, streams)
	return segment
}
