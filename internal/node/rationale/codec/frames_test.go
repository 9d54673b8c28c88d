package codec

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestManyFramesDoNotCopyTheOutputForEach(t *testing.T) {
	const frameCount, frameBytes = 2000, 300
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(false))
	require.NoError(t, err)
	frames := bytes.Repeat(encoder.EncodeAll(make([]byte, frameBytes), nil), frameCount)
	allocationCount := testing.AllocsPerRun(1, func() {
		content, err := DecompressFrames(frames, frameCount*frameBytes)
		require.NoError(t, err)
		require.Len(t, content, frameCount*frameBytes)
	})
	require.Less(t, allocationCount, float64(frameCount/10))
	_, err = DecompressFrames(frames, frameCount*frameBytes-1)
	require.ErrorIs(t, err, zstd.ErrDecoderSizeExceeded)
}
