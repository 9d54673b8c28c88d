package codec

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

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
		content, err := DecompressFrames(body[:bodyBytes], MaxSegmentBytes)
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
	streams.literals, err = DecompressFrames(body, MaxSegmentBytes)
	return streams, err
}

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

// ReadTextPrefix returns a prefix of the first reply of segment. It stops decoding once isComplete accepts the prefix.
func ReadTextPrefix(segment []byte, loadDictionary DictionaryLoader, isComplete func(prefix []byte) bool) (prefix []byte, err error) {
	err = readContent(segment, loadDictionary, func(content []byte) ([]byte, bool) {
		if length, consumed := protowire.ConsumeVarint(content); consumed > 0 {
			prefix = content[consumed:][:min(length, uint64(len(content)-consumed))]
		}
		return content, !isComplete(prefix)
	})
	return prefix, err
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
