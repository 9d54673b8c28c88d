package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

// windowBytes keeps the matches in the CPU cache. A window of 2 MiB saves 1.4% of the bytes.
const windowBytes = 128 << 10

// A chunk is a run of replies that can be decompressed alone. It ends with the reply that reaches its size.
// Without a dictionary, each chunk must find its matches anew, so it is larger.
const tokenChunkBytes, plainChunkBytes = 32 << 10, 256 << 10

// packer holds the state and the buffers that compress one segment.
type packer struct {
	zstdEncoder    *zstd.Encoder
	huffmanEncoder *flate.Writer
	tokens         tokenStreams
	// symbols, offsets and frames are the streams of the body. The ranges of chunks are relative to them.
	symbols         bytes.Buffer
	offsets, frames []byte
	chunks          []packedChunk
	content, packed []byte
}

type packedChunk struct {
	textCount int
	ranges    ChunkRanges
}

var packers = sync.Pool{New: func() any {
	// The shard hashes make the frame checksum redundant.
	zstdEncoder, zstdErr := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	huffmanEncoder, huffmanErr := flate.NewWriter(nil, flate.HuffmanOnly)
	if err := errors.Join(zstdErr, huffmanErr); err != nil {
		panic(err) // The options are constants.
	}
	return &packer{zstdEncoder: zstdEncoder, huffmanEncoder: huffmanEncoder}
}}

// PackSegment calls use with the segment that holds texts in one chunk. The bytes are valid during the call.
// dictionary may be nil.
func PackSegment(texts [][]byte, dictionary *Dictionary, use func(segment []byte)) {
	PackIndexedSegment(texts, nil, dictionary, use)
}

// PackIndexedSegment is PackSegment with chunks and their index. digests holds the SHA-256 of each text, or is nil for no index.
func PackIndexedSegment(texts [][]byte, digests [][32]byte, dictionary *Dictionary, use func(segment []byte)) {
	PackTaggedSegment(texts, digests, nil, dictionary, use)
}

// PackTaggedSegment is PackIndexedSegment with tags, in any order. It omits them unless each text has one, because a holder
// takes them for the complete list of the replies.
func PackTaggedSegment(texts [][]byte, digests [][32]byte, tags []ReplyTag, dictionary *Dictionary, use func(segment []byte)) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	var locator Locator
	if dictionary != nil && p.packTokens(splitChunks(texts, digests != nil, tokenChunkBytes), dictionary) {
		locator = dictionary.Locator
	} else {
		p.packPlain(splitChunks(texts, digests != nil, plainChunkBytes))
	}
	var streamOffsets [streamCount]int
	p.packed, streamOffsets = appendBody(p.packed[:0], locator, [...][]byte{p.symbols.Bytes(), p.offsets, p.frames})
	if len(tags) == len(texts) {
		p.packed = appendTags(p.packed, tags)
	}
	if digests != nil && len(p.packed) >= MinIndexedBytes {
		p.packed = appendIndex(p.packed, locator, p.chunks, streamOffsets, digests)
	}
	use(p.packed)
}

// splitChunks returns at least one chunk. A remainder of under half of chunkBytes joins the last.
// Texts that will compress to less than MinIndexedBytes need no split.
func splitChunks(texts [][]byte, isIndexed bool, chunkBytes int) (chunks [][][]byte) {
	remainingBytes, first, byteCount := 0, 0, 0
	for _, text := range texts {
		remainingBytes += len(text)
	}
	isIndexed = isIndexed && remainingBytes >= 2*MinIndexedBytes
	for index, text := range texts {
		byteCount, remainingBytes = byteCount+len(text), remainingBytes-len(text)
		if isIndexed && byteCount >= chunkBytes && remainingBytes >= chunkBytes/2 {
			chunks, first, byteCount = append(chunks, texts[first:index+1]), index+1, 0
		}
	}
	return append(chunks, texts[first:])
}

// appendBody appends the header and the body to an empty segment, and returns the offset of each stream.
func appendBody(segment []byte, dictionary Locator, streams [streamCount][]byte) (_ []byte, offsets [streamCount]int) {
	segment = appendHeader(segment, dictionary)
	for index, stream := range streams {
		if dictionary != (Locator{}) && index < streamCount-1 {
			segment = binary.AppendUvarint(segment, uint64(len(stream)))
		}
		offsets[index], segment = len(segment), append(segment, stream...)
	}
	binary.BigEndian.PutUint32(segment[1:], uint32(len(segment)-SegmentHeaderBytes))
	return segment, offsets
}

func (p *packer) resetStreams() {
	p.symbols.Reset()
	p.offsets, p.frames, p.chunks = p.offsets[:0], p.frames[:0], p.chunks[:0]
}

// endChunk records that the bytes of the streams since the previous chunk hold textCount replies.
func (p *packer) endChunk(textCount int) {
	chunk := packedChunk{textCount: textCount}
	for index, end := range [...]int{p.symbols.Len(), len(p.offsets), len(p.frames)} {
		if len(p.chunks) > 0 {
			chunk.ranges[index].Offset = p.chunks[len(p.chunks)-1].ranges[index].GetEnd()
		}
		chunk.ranges[index].Length = end - chunk.ranges[index].Offset
	}
	p.chunks = append(p.chunks, chunk)
}

func (p *packer) packPlain(chunks [][][]byte) {
	p.resetStreams()
	for _, texts := range chunks {
		p.content = p.content[:0]
		for _, text := range texts {
			p.content = protowire.AppendBytes(p.content, text)
		}
		p.frames = p.zstdEncoder.EncodeAll(p.content, p.frames)
		p.endChunk(len(texts))
	}
}

// packTokens fills the streams and returns true, unless dictionary does not fit the texts.
func (p *packer) packTokens(chunks [][][]byte, dictionary *Dictionary) bool {
	tokens := &p.tokens
	*tokens = tokenStreams{tokens.symbols[:0], tokens.offsets[:0], tokens.literals[:0]}
	byteCount, ends := 0, make([][streamCount]int, len(chunks)+1)
	for index, texts := range chunks {
		for _, text := range texts {
			var length [binary.MaxVarintLen64]byte
			dictionary.encodeText(tokens, binary.AppendUvarint(length[:0], uint64(len(text))))
			dictionary.encodeText(tokens, text)
			byteCount += len(text)
		}
		ends[index+1] = [...]int{len(tokens.symbols), len(tokens.offsets), len(tokens.literals)}
	}
	// Beyond the first limit zstd alone is smaller. The second keeps within MaxSegmentBytes.
	if len(tokens.literals) > byteCount/4 || len(tokens.symbols)+len(tokens.offsets)+len(tokens.literals) > byteCount {
		return false
	}
	p.resetStreams()
	for index, texts := range chunks {
		start, end := ends[index], ends[index+1]
		p.encodeSymbols(tokens.symbols[start[0]:end[0]], index == len(chunks)-1)
		p.offsets = append(p.offsets, tokens.offsets[start[1]:end[1]]...)
		p.frames = p.zstdEncoder.EncodeAll(tokens.literals[start[2]:end[2]], p.frames)
		p.endChunk(len(texts))
	}
	return true
}

// encodeSymbols appends DEFLATE blocks that end at a byte boundary, and refer to no earlier block.
func (p *packer) encodeSymbols(symbols []byte, isLast bool) {
	p.huffmanEncoder.Reset(&p.symbols)
	endBlocks := p.huffmanEncoder.Flush
	if isLast {
		endBlocks = p.huffmanEncoder.Close
	}
	_, err := p.huffmanEncoder.Write(symbols)
	if err := errors.Join(err, endBlocks()); err != nil {
		panic(err) // A write to a bytes.Buffer does not fail.
	}
}
