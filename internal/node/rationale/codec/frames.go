package codec

import (
	"errors"

	"github.com/klauspost/compress/zstd"
)

// zstdDecoder has valid options, and runs one call for each processor at a time.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))

// DecompressFrames returns the content of untrusted zstd frames, which must not exceed maxBytes. It sizes the output
// itself, because the decoder would copy all of it for each frame, which takes quadratic time.
func DecompressFrames(frames []byte, maxBytes int) ([]byte, error) {
	for capacity := 4*len(frames) + 4<<10; ; capacity *= 4 {
		content, err := zstdDecoder.DecodeAll(frames, make([]byte, 0, min(capacity, maxBytes)))
		if !errors.Is(err, zstd.ErrDecoderSizeExceeded) || capacity >= maxBytes {
			return content, err
		}
	}
}
