package codec

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
)

const (
	// MaxTextBytes is the largest reply that Disperse accepts and that Retrieve returns.
	MaxTextBytes = claim.MaxReplyBytes
	// MaxSegmentTexts bounds the replies of one segment.
	MaxSegmentTexts = 4096
	// MaxSegmentBytes bounds a segment before and after compression, with its framing. It is part of the stored format.
	MaxSegmentBytes = 6<<20 + 64<<10
	// windowBytes keeps the matches in the CPU cache. A window of 2 MiB saves 1.4% of the bytes.
	windowBytes = 128 << 10
)

// A segment is a header and a body. Integers in the header are big-endian.
//
//	version (1) | body length (4) | dictionary segment (8) | dictionary digest (32)
//
// The last two fields locate a dictionary among the author's replies, or are zero. The content is
// the replies, each after its length as a varint. Without a dictionary, the body is the content
// as a zstd frame. With one, it is the content's tokenStreams:
//
//	varint length | symbols, DEFLATE | varint length | offsets | literals, zstd frame
const (
	segmentVersion     = 1
	SegmentHeaderBytes = 45
)

// packer holds the state and the buffers that compress one segment.
type packer struct {
	zstdEncoder     *zstd.Encoder
	huffmanEncoder  *flate.Writer
	streams         tokenStreams
	symbols         bytes.Buffer
	content, packed []byte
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

// PackSegment calls use with the segment that holds texts. The bytes are valid during the call.
// dictionary may be nil.
func PackSegment(texts [][]byte, dictionary *Dictionary, use func(segment []byte)) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	if dictionary == nil || !p.packTokens(texts, dictionary) {
		p.content = p.content[:0]
		for _, text := range texts {
			p.content = protowire.AppendBytes(p.content, text)
		}
		p.packed = p.zstdEncoder.EncodeAll(p.content, appendHeader(p.packed[:0], Locator{}))
	}
	binary.BigEndian.PutUint32(p.packed[1:], uint32(len(p.packed)-SegmentHeaderBytes))
	use(p.packed)
}

func appendHeader(segment []byte, dictionary Locator) []byte {
	segment = binary.BigEndian.AppendUint64(append(segment, segmentVersion, 0, 0, 0, 0), dictionary.Segment)
	return append(segment, dictionary.Digest[:]...)
}

// parseDictionaryNumber returns the dictionary segment in the header of the concatenation of parts, or 0.
func parseDictionaryNumber(parts ...[]byte) uint64 {
	header := make([]byte, 0, SegmentHeaderBytes)
	for _, part := range parts {
		header = append(header, part[:min(len(part), SegmentHeaderBytes-len(header))]...)
	}
	if len(header) < SegmentHeaderBytes || header[0] != segmentVersion {
		return 0
	}
	return binary.BigEndian.Uint64(header[5:])
}

// packTokens sets p.packed and returns true, unless dictionary does not fit texts.
func (p *packer) packTokens(texts [][]byte, dictionary *Dictionary) bool {
	streams := &p.streams
	*streams = tokenStreams{streams.symbols[:0], streams.offsets[:0], streams.literals[:0]}
	byteCount := 0
	for _, text := range texts {
		var length [binary.MaxVarintLen64]byte
		dictionary.encodeText(streams, binary.AppendUvarint(length[:0], uint64(len(text))))
		dictionary.encodeText(streams, text)
		byteCount += len(text)
	}
	// Beyond the first limit zstd alone is smaller. The second keeps within MaxSegmentBytes.
	if len(streams.literals) > byteCount/4 || len(streams.symbols)+len(streams.offsets)+len(streams.literals) > byteCount {
		return false
	}
	p.symbols.Reset()
	p.huffmanEncoder.Reset(&p.symbols)
	_, err := p.huffmanEncoder.Write(streams.symbols)
	if err := errors.Join(err, p.huffmanEncoder.Close()); err != nil {
		panic(err) // A write to a bytes.Buffer does not fail.
	}
	p.packed = protowire.AppendBytes(appendHeader(p.packed[:0], dictionary.Locator), p.symbols.Bytes())
	p.packed = p.zstdEncoder.EncodeAll(streams.literals, protowire.AppendBytes(p.packed, streams.offsets))
	return true
}

// DictionaryLoader returns the stored form of the author's dictionary at a locator.
type DictionaryLoader func(Locator) ([]byte, error)

// symbolChunkBytes of symbols decode to at most 64 KiB, which stay in the CPU cache.
const symbolChunkBytes = 8 << 10

// readContent passes the content of segment, which may be followed by padding, to consume in growing parts.
// consume returns the suffix that the next part must repeat, and whether it needs one.
func readContent(segment []byte, loadDictionary DictionaryLoader, consume func(content []byte) (remainder []byte, needsMore bool)) error {
	if len(segment) < SegmentHeaderBytes || segment[0] != segmentVersion {
		return fmt.Errorf("the segment is not of format version %d", segmentVersion)
	}
	body, bodyBytes := segment[SegmentHeaderBytes:], binary.BigEndian.Uint32(segment[1:])
	if uint64(bodyBytes) > uint64(len(body)) {
		return fmt.Errorf("the segment declares %d bytes and has %d", bodyBytes, len(body))
	}
	locator := Locator{Segment: binary.BigEndian.Uint64(segment[5:]), Digest: [32]byte(segment[13:])}
	if locator == (Locator{}) {
		content, err := decompressFrame(body[:bodyBytes])
		if err == nil {
			consume(content)
		}
		return err
	}
	streams, err := unpackTokens(body[:bodyBytes])
	if err != nil {
		return err
	}
	stored, err := loadDictionary(locator)
	if err != nil {
		return fmt.Errorf("load the dictionary: %w", err)
	}
	symbols, chunk := flate.NewReader(bytes.NewReader(streams.symbols)), make([]byte, symbolChunkBytes)
	var content []byte
	for consumedBytes := 0; ; {
		count, readErr := symbols.Read(chunk)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return readErr
		}
		streams.symbols = chunk[:count]
		if content, err = streams.appendTokens(content, stored); err != nil {
			return err
		}
		if consumedBytes+len(content) > MaxSegmentBytes {
			return fmt.Errorf("the decoded size exceeds %d bytes", MaxSegmentBytes)
		}
		remainder, needsMore := consume(content)
		if !needsMore || errors.Is(readErr, io.EOF) {
			return nil
		}
		if len(remainder) < len(content) {
			consumedBytes, content = consumedBytes+len(content)-len(remainder), append(content[:0], remainder...)
		}
	}
}

// unpackTokens leaves the symbols compressed.
func unpackTokens(body []byte) (streams tokenStreams, err error) {
	for _, stream := range []*[]byte{&streams.symbols, &streams.offsets} {
		var consumed int
		if *stream, consumed = protowire.ConsumeBytes(body); consumed < 0 {
			return streams, errors.New("the body is truncated")
		}
		body = body[consumed:]
	}
	streams.literals, err = decompressFrame(body)
	return streams, err
}

// zstdDecoder has valid options, and runs one call for each processor at a time.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxSegmentBytes), zstd.WithDecoderConcurrency(0))

func decompressFrame(frame []byte) ([]byte, error) { return zstdDecoder.DecodeAll(frame, nil) }

// visitTexts passes the replies of segment to visit, up to the first malformed one or until it returns false.
// A text is valid only during the call.
func visitTexts(segment []byte, loadDictionary DictionaryLoader, visit func(text []byte) bool) error {
	textCount := 0
	err := readContent(segment, loadDictionary, func(content []byte) ([]byte, bool) {
		for ; textCount < MaxSegmentTexts; textCount++ {
			text, consumed := protowire.ConsumeBytes(content)
			if consumed < 0 {
				return content, true
			}
			if content = content[consumed:]; !visit(text) {
				break
			}
		}
		return nil, false
	})
	if err != nil {
		return fmt.Errorf("decompress the segment: %w", err)
	}
	return nil
}

// ListTexts returns the replies of segment, up to the first malformed one.
func ListTexts(segment []byte, loadDictionary DictionaryLoader) (texts [][]byte, err error) {
	err = visitTexts(segment, loadDictionary, func(text []byte) bool {
		texts = append(texts, bytes.Clone(text))
		return true
	})
	if err != nil {
		return nil, err
	}
	return texts, nil
}

// extractText returns the reply with digest from segment, and decodes nothing after it.
func extractText(segment []byte, digest [32]byte, loadDictionary DictionaryLoader) (found []byte, err error) {
	err = visitTexts(segment, loadDictionary, func(text []byte) bool {
		if sha256.Sum256(text) == digest {
			found = append([]byte{}, text...)
		}
		return found == nil
	})
	switch {
	case found == nil:
		return nil, cmp.Or(err, errors.New("the segment holds no reply with the digest"))
	case len(found) > MaxTextBytes:
		return nil, fmt.Errorf("the reply has %d bytes; the limit is %d", len(found), MaxTextBytes)
	}
	return found, nil
}
