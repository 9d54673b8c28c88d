package rationale

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// MaxTextBytes is the largest reply that Disperse accepts.
	MaxTextBytes = 4 << 20
	// A segment is sealed as soon as it reaches targetSegmentBytes or maxSegmentTexts.
	targetSegmentBytes = 2 << 20
	maxSegmentTexts    = 4096
	// maxSegmentBytes bounds a segment before and after compression, with its framing.
	maxSegmentBytes = targetSegmentBytes + MaxTextBytes + 64<<10
	// sealerCount is the number of segments that are compressed in parallel.
	sealerCount = 4
	// plainWindowBytes keeps the matches in the CPU cache. A window of 2 MiB saves 1.4% of the bytes.
	plainWindowBytes = 128 << 10
)

// A segment is a header and a zstd frame. The frame holds the replies, each after its length as
// a varint. Integers in the header are big-endian.
//
//	version (1) | frame length (4) | dictionary segment (8) | dictionary digest (32)
//
// The last two fields locate the frame's raw dictionary among the author's replies, or are zero.
const (
	segmentVersion     = 1
	segmentHeaderBytes = 45
	// dictionaryID marks a zstd frame that needs a dictionary.
	dictionaryID = 1
)

var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// packer compresses segments with one dictionary or none. It is safe for concurrent use.
type packer struct {
	dictionary Locator
	encoder    *zstd.Encoder
}

func newPacker(dictionary Locator, options ...zstd.EOption) *packer {
	// The shard hashes make the frame checksum redundant.
	encoder, err := zstd.NewWriter(nil, append(options, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))...)
	if err != nil {
		panic(err) // The options are constants.
	}
	return &packer{dictionary, encoder}
}

func newPlainPacker() *packer {
	return newPacker(Locator{}, zstd.WithEncoderConcurrency(sealerCount), zstd.WithWindowSize(plainWindowBytes))
}

func newDictionaryPacker(locator Locator, content []byte) *packer {
	return newPacker(locator, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(2*dictionaryBytes),
		zstd.WithEncoderDictRaw(dictionaryID, content))
}

// packSegment calls use with the segment that holds texts. The bytes are valid during the call.
func (p *packer) packSegment(texts [][]byte, use func(segment []byte)) {
	plain, packed := segmentBuffers.Get().(*[]byte), segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(plain)
	defer segmentBuffers.Put(packed)
	*plain = (*plain)[:0]
	for _, text := range texts {
		*plain = protowire.AppendBytes(*plain, text)
	}
	header := binary.BigEndian.AppendUint64(append((*packed)[:0], segmentVersion, 0, 0, 0, 0), p.dictionary.Segment)
	*packed = p.encoder.EncodeAll(*plain, append(header, p.dictionary.Digest[:]...))
	binary.BigEndian.PutUint32((*packed)[1:], uint32(len(*packed)-segmentHeaderBytes))
	use(*packed)
}

// dictionaryLoader returns the content of the author's dictionary at a locator.
type dictionaryLoader func(Locator) ([]byte, error)

// unpackSegment returns the decompressed frame of segment, which may be followed by padding.
func unpackSegment(segment []byte, loadDictionary dictionaryLoader) ([]byte, error) {
	if len(segment) < segmentHeaderBytes || segment[0] != segmentVersion {
		return nil, fmt.Errorf("the segment is not of format version %d", segmentVersion)
	}
	frame, frameBytes := segment[segmentHeaderBytes:], binary.BigEndian.Uint32(segment[1:])
	if uint64(frameBytes) > uint64(len(frame)) {
		return nil, fmt.Errorf("the segment declares %d bytes and has %d", frameBytes, len(frame))
	}
	options := []zstd.DOption{zstd.WithDecoderMaxMemory(maxSegmentBytes), zstd.WithDecoderConcurrency(1)}
	if dictionary := (Locator{binary.BigEndian.Uint64(segment[5:]), [32]byte(segment[13:])}); dictionary != (Locator{}) {
		content, err := loadDictionary(dictionary)
		if err != nil {
			return nil, fmt.Errorf("load the dictionary: %w", err)
		}
		options = append(options, zstd.WithDecoderDictRaw(dictionaryID, content))
	}
	decoder, err := zstd.NewReader(nil, options...)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(frame[:frameBytes], nil)
}

// extractText returns the reply with digest from segment.
func extractText(segment []byte, digest [32]byte, loadDictionary dictionaryLoader) ([]byte, error) {
	plain, err := unpackSegment(segment, loadDictionary)
	if err != nil {
		return nil, fmt.Errorf("decompress the segment: %w", err)
	}
	for range maxSegmentTexts {
		text, consumed := protowire.ConsumeBytes(plain)
		if consumed < 0 {
			break
		}
		if sha256.Sum256(text) == digest {
			return append([]byte{}, text...), nil
		}
		plain = plain[consumed:]
	}
	return nil, errors.New("the segment holds no reply with the digest")
}
