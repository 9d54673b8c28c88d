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
)

// A segment is a header and a body. Integers in the header are big-endian.
//
//	version (1) | body length (4) | dictionary segment (8) | dictionary digest (32)
//
// The last two fields locate a dictionary among the author's replies, or are zero. The content is
// the replies, each after its length as a varint. Without a dictionary, the body is the content
// as zstd frames. With one, it is the content's tokenStreams:
//
//	varint length | symbols, DEFLATE | varint length | offsets | literals, zstd frames
const (
	segmentVersion     = 1
	SegmentHeaderBytes = 45
)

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

// DictionaryLoader returns the stored form of the author's dictionary at a locator.
type DictionaryLoader func(Locator) ([]byte, error)

// symbolChunkBytes of symbols decode to at most 64 KiB, which stay in the CPU cache.
const symbolChunkBytes = 8 << 10

// unpacker holds the state and the buffers that decompress one segment.
type unpacker struct {
	compressedSymbols bytes.Reader
	huffmanDecoder    io.Reader
	symbols           [symbolChunkBytes]byte
	literals, content []byte
}

var unpackers = sync.Pool{New: func() any {
	u := &unpacker{}
	u.huffmanDecoder = flate.NewReader(&u.compressedSymbols)
	return u
}}

// contentConsumer returns the suffix of content that the next part must repeat, and whether it needs one. content is valid only during the call.
type contentConsumer func(content []byte) (remainder []byte, needsMore bool)

// readContent passes the content of segment, which may be followed by padding, to consume in growing parts.
func readContent(segment []byte, loadDictionary DictionaryLoader, consume contentConsumer) error {
	if len(segment) < SegmentHeaderBytes || segment[0] != segmentVersion {
		return fmt.Errorf("the segment is not of format version %d", segmentVersion)
	}
	body, bodyBytes := segment[SegmentHeaderBytes:], binary.BigEndian.Uint32(segment[1:])
	if uint64(bodyBytes) > uint64(len(body)) {
		return fmt.Errorf("the segment declares %d bytes and has %d", bodyBytes, len(body))
	}
	locator := Locator{Segment: binary.BigEndian.Uint64(segment[5:]), Digest: [32]byte(segment[13:])}
	if locator == (Locator{}) {
		return readPlainContent(body[:bodyBytes], consume)
	}
	compressed, err := splitTokenStreams(body[:bodyBytes])
	if err != nil {
		return err
	}
	stored, err := loadDictionary(locator)
	if err != nil {
		return fmt.Errorf("load the dictionary: %w", err)
	}
	return readTokenContent(compressed, stored, consume)
}

func readPlainContent(frames []byte, consume contentConsumer) (err error) {
	u := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	if u.content, err = decompressFramesInto(u.content, frames, MaxSegmentBytes); err == nil {
		consume(u.content)
	}
	return err
}

// splitTokenStreams leaves the symbols and the literals compressed.
func splitTokenStreams(body []byte) (compressed tokenStreams, err error) {
	for _, stream := range []*[]byte{&compressed.symbols, &compressed.offsets} {
		var consumed int
		if *stream, consumed = protowire.ConsumeBytes(body); consumed < 0 {
			return compressed, errors.New("the body is truncated")
		}
		body = body[consumed:]
	}
	compressed.literals = body
	return compressed, nil
}

func readTokenContent(compressed tokenStreams, stored []byte, consume contentConsumer) (err error) {
	u := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	u.compressedSymbols.Reset(compressed.symbols)
	defer u.compressedSymbols.Reset(nil)
	u.literals, err = decompressFramesInto(u.literals, compressed.literals, MaxSegmentBytes)
	if err := errors.Join(err, u.huffmanDecoder.(flate.Resetter).Reset(&u.compressedSymbols, nil)); err != nil {
		return err
	}
	streams := tokenStreams{offsets: compressed.offsets, literals: u.literals}
	u.content = u.content[:0]
	for consumedBytes := 0; ; {
		count, readErr := u.huffmanDecoder.Read(u.symbols[:])
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return readErr
		}
		streams.symbols = u.symbols[:count]
		if u.content, err = streams.appendTokens(u.content, stored); err != nil {
			return err
		}
		if consumedBytes+len(u.content) > MaxSegmentBytes {
			return fmt.Errorf("the decoded size exceeds %d bytes", MaxSegmentBytes)
		}
		remainder, needsMore := consume(u.content)
		if !needsMore || errors.Is(readErr, io.EOF) {
			return nil
		}
		if len(remainder) < len(u.content) {
			consumedBytes, u.content = consumedBytes+len(u.content)-len(remainder), append(u.content[:0], remainder...)
		}
	}
}

// VisitTexts passes the replies of segment to visit, up to the first malformed one or until it returns false.
// A text is valid only during the call.
func VisitTexts(segment []byte, loadDictionary DictionaryLoader, visit func(text []byte) bool) error {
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
	err = VisitTexts(segment, loadDictionary, func(text []byte) bool {
		texts = append(texts, bytes.Clone(text))
		return true
	})
	if err != nil {
		return nil, err
	}
	return texts, nil
}

// ReadTextPrefix returns the first reply of segment, or a prefix of it that isComplete accepts. The argument of isComplete is valid only during the call.
func ReadTextPrefix(segment []byte, loadDictionary DictionaryLoader, isComplete func(prefix []byte) bool) (prefix []byte, err error) {
	err = readContent(segment, loadDictionary, func(content []byte) ([]byte, bool) {
		if length, consumed := protowire.ConsumeVarint(content); consumed > 0 {
			if decoded := content[consumed:][:min(length, uint64(len(content)-consumed))]; uint64(len(decoded)) == length || isComplete(decoded) {
				prefix = bytes.Clone(decoded)
			}
		}
		return content, prefix == nil
	})
	if prefix == nil {
		return nil, cmp.Or(err, errors.New("the first reply of the segment is truncated"))
	}
	return prefix, nil
}

// extractText returns the reply with digest from segment, and decodes nothing after it.
func extractText(segment []byte, digest [32]byte, loadDictionary DictionaryLoader) (found []byte, err error) {
	err = VisitTexts(segment, loadDictionary, func(text []byte) bool {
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
