package codec

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

var prosePath = flag.String("prose", "", "a text file of at least 2 MiB for BenchmarkCompress")

// BenchmarkCompress trains the dictionary on the first MiB of a corpus, and packs the rest.
func BenchmarkCompress(b *testing.B) {
	const sampleBytes = 1 << 20
	corpus := bytes.Join(rationaletest.GenerateReplies(400), nil)
	if *prosePath != "" {
		var err error
		corpus, err = os.ReadFile(*prosePath)
		require.NoError(b, err)
	}
	require.GreaterOrEqual(b, len(corpus), 2*sampleBytes)
	dictionary, _ := BuildDictionary(corpus[:sampleBytes])
	compressors := map[string]func(text []byte) int{"dictionary": func(text []byte) (byteCount int) {
		PackSegment([][]byte{text}, dictionary, func(segment []byte) { byteCount = len(segment) - SegmentHeaderBytes })
		return byteCount
	}}
	for name, options := range map[string][]zstd.EOption{
		"zstd-fastest":     {zstd.WithEncoderLevel(zstd.SpeedFastest)},
		"zstd-better":      {zstd.WithEncoderLevel(zstd.SpeedBetterCompression)},
		"zstd-with-sample": {zstd.WithEncoderDictRaw(1, corpus[:windowBytes])},
	} {
		encoder, err := zstd.NewWriter(nil, append(options, zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))...)
		require.NoError(b, err)
		var buffer []byte
		compressors[name] = func(text []byte) int {
			buffer = encoder.EncodeAll(text, buffer[:0])
			return len(buffer)
		}
	}
	for _, segmentBytes := range []int{20_000, 700_000} {
		for _, name := range slices.Sorted(maps.Keys(compressors)) {
			b.Run(fmt.Sprintf("segment=%d/%s", segmentBytes, name), func(b *testing.B) {
				heldOut, byteCount := corpus[sampleBytes:], 0
				b.SetBytes(int64(len(heldOut)))
				for b.Loop() {
					for text := range slices.Chunk(heldOut, segmentBytes) {
						byteCount += compressors[name](text)
					}
				}
				b.ReportMetric(100*float64(byteCount)/float64(b.N*len(heldOut)), "%size")
			})
		}
	}
}
