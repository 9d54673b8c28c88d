package codec

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// zstdDecoder has valid options, and runs one call for each processor at a time.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))

// DecompressFrames returns the content of untrusted zstd frames, which must not exceed maxBytes. It sizes the output
// itself, because the decoder would copy all of it for each frame, which takes quadratic time.
func DecompressFrames(frames []byte, maxBytes int) ([]byte, error) {
	return decompressFramesInto(nil, frames, maxBytes)
}

// decompressFramesInto is DecompressFrames that overwrites buffer, if that has the capacity.
func decompressFramesInto(buffer, frames []byte, maxBytes int) ([]byte, error) {
	for capacity := max(4*len(frames)+4<<10, cap(buffer)); ; capacity *= 4 {
		capacity = min(capacity, maxBytes)
		buffer = slices.Grow(buffer[:0], capacity)
		content, err := zstdDecoder.DecodeAll(frames, buffer[:0:min(cap(buffer), maxBytes)])
		if !errors.Is(err, zstd.ErrDecoderSizeExceeded) || capacity >= maxBytes {
			return content, err
		}
	}
}
