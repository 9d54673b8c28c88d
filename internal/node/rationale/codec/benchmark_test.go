package codec

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

func BenchmarkEncodeTexts(b *testing.B) {
	replies := rationaletest.GenerateReplies(1000)
	for _, textCount := range []int{1, 100} {
		b.Run(fmt.Sprintf("texts=%d", textCount), func(b *testing.B) {
			coder := NewCoder(13, false)
			dictionary, _ := BuildDictionary(bytes.Join(rationaletest.GenerateReplies(1050)[1000:], nil))
			replyCount, byteCount := 0, 0
			for b.Loop() {
				PackSegment(replies[replyCount%len(replies):][:textCount], dictionary, func(segment []byte) {
					replyCount, byteCount = replyCount+textCount, byteCount+13*coder.EncodeSegment(SegmentID{}, segment)[0].SizeVT()
				})
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(replyCount), "µs/reply")
			b.ReportMetric(float64(byteCount)/float64(replyCount), "shard-B/reply")
		})
	}
}

func BenchmarkTokenize(b *testing.B) {
	replies := rationaletest.GenerateReplies(1050)
	dictionary, _ := BuildDictionary(bytes.Join(replies[1000:], nil))
	for name, encode := range map[string]func(*tokenStreams, []byte){"portable": dictionary.encodeTokens, "native": dictionary.encodeText} {
		b.Run(name, func(b *testing.B) {
			var streams tokenStreams
			for index := 0; b.Loop(); index++ {
				streams = tokenStreams{streams.symbols[:0], streams.offsets[:0], streams.literals[:0]}
				encode(&streams, replies[index%1000])
			}
		})
	}
}

// BenchmarkDecodeTexts decodes segments of 40 replies, as 800 claims a second fill them.
func BenchmarkDecodeTexts(b *testing.B) {
	const textCount = 40
	replies := rationaletest.GenerateReplies(1050)
	dictionary, stored := BuildDictionary(replies[1000:]...)
	dictionary.Locator.Segment = 1
	var segments [][]byte
	for texts := range slices.Chunk(replies[:1000], textCount) {
		PackIndexedSegment(texts, make([][32]byte, textCount), dictionary, func(segment []byte) { segments = append(segments, bytes.Clone(segment)) })
	}
	var loadDictionary DictionaryLoader = func(Locator) ([]byte, error) { return stored, nil }
	for name, decode := range map[string]func(segment []byte) error{
		"list": func(segment []byte) error {
			_, err := ListTexts(segment, loadDictionary)
			return err
		},
		"visit": func(segment []byte) error {
			return VisitTexts(segment, loadDictionary, func([]byte) bool { return true })
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				require.NoError(b, decode(segments[index%len(segments)]))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*textCount), "µs/reply")
		})
	}
}
