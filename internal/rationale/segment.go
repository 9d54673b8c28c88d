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
	// Up to smallSegmentBytes the load is low, and disk space matters more than CPU time.
	smallSegmentBytes = 64 << 10
	// sealerCount is the number of segments that are compressed in parallel.
	sealerCount = 4

	segmentVersion     = 1
	segmentHeaderBytes = 5
)

// compressor converts between replies and a segment: a version byte, a 32-bit length, and a zstd
// frame of that length which holds the replies, each after its varint length.
type compressor struct {
	thorough, fast *zstd.Encoder
	decoder        *zstd.Decoder
	buffers        sync.Pool
}

func newCompressor() (*compressor, error) {
	newEncoder := func(level zstd.EncoderLevel, concurrency, windowBytes int) (*zstd.Encoder, error) {
		// The shard hashes make the frame checksum redundant.
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(concurrency),
			zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	}
	thorough, thoroughErr := newEncoder(zstd.SpeedBetterCompression, 1, smallSegmentBytes)
	fast, fastErr := newEncoder(zstd.SpeedFastest, sealerCount, targetSegmentBytes)
	decoder, decoderErr := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxSegmentBytes), zstd.WithDecoderConcurrency(2))
	return &compressor{
		thorough: thorough, fast: fast, decoder: decoder,
		buffers: sync.Pool{New: func() any { return new([]byte) }},
	}, errors.Join(thoroughErr, fastErr, decoderErr)
}

// packSegment calls use with the segment that holds texts. The bytes are valid during the call.
func (c *compressor) packSegment(texts [][]byte, use func(segment []byte)) {
	plain, packed := c.buffers.Get().(*[]byte), c.buffers.Get().(*[]byte)
	defer c.buffers.Put(plain)
	defer c.buffers.Put(packed)
	*plain = (*plain)[:0]
	for _, text := range texts {
		*plain = protowire.AppendBytes(*plain, text)
	}
	encoder := c.fast
	if len(*plain) <= smallSegmentBytes {
		encoder = c.thorough
	}
	*packed = encoder.EncodeAll(*plain, append((*packed)[:0], segmentVersion, 0, 0, 0, 0))
	binary.BigEndian.PutUint32((*packed)[1:], uint32(len(*packed)-segmentHeaderBytes))
	use(*packed)
}

// extractText returns the reply with digest from segment, which may be followed by padding.
func (c *compressor) extractText(segment []byte, digest [32]byte) ([]byte, error) {
	if len(segment) < segmentHeaderBytes || segment[0] != segmentVersion {
		return nil, fmt.Errorf("the segment is not of format version %d", segmentVersion)
	}
	frame, frameBytes := segment[segmentHeaderBytes:], binary.BigEndian.Uint32(segment[1:])
	if uint64(frameBytes) > uint64(len(frame)) {
		return nil, fmt.Errorf("the segment declares %d bytes and has %d", frameBytes, len(frame))
	}
	plain, err := c.decoder.DecodeAll(frame[:frameBytes], nil)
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
