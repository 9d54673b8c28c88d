package codec

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// packTexts returns the segment of texts with the dictionary of sample, and that dictionary.
func packTexts(sample []byte, texts ...[]byte) (segment []byte, loadDictionary DictionaryLoader) {
	dictionary, stored := BuildDictionary(sample)
	dictionary.Locator.Segment = 1
	PackSegment(texts, dictionary, func(packed []byte) { segment = bytes.Clone(packed) })
	return segment, func(Locator) ([]byte, error) { return stored, nil }
}

func hasDictionaryLocator(segment []byte) bool { return binary.BigEndian.Uint64(segment[5:]) != 0 }

func requireTokenRoundTrip(t *testing.T, sample, text []byte) {
	dictionary, stored := BuildDictionary(sample)
	// Each stream has exactly the capacity that encodeText reserves, and zeros after it.
	const guardBytes = 256
	allocateStream := func() (stream, guard []byte) {
		buffer := make([]byte, len(text)+guardBytes)
		return buffer[:0:len(text)], buffer[len(text):]
	}
	var streams, guards tokenStreams
	streams.symbols, guards.symbols = allocateStream()
	streams.offsets, guards.offsets = allocateStream()
	streams.literals, guards.literals = allocateStream()
	dictionary.encodeText(&streams, text)
	zeros := make([]byte, guardBytes)
	require.Equal(t, tokenStreams{zeros, zeros, zeros}, guards, "encodeText wrote beyond the capacity of a stream")
	expected := tokenStreams{[]byte{}, []byte{}, []byte{}}
	dictionary.encodeTokens(&expected, text)
	require.Equal(t, expected, streams, "encodePrefix differs from encodeTokens")
	decoded, err := streams.appendTokens(nil, stored)
	require.NoError(t, err)
	require.True(t, bytes.Equal(text, decoded), "sample %q, text %q, decoded %q", sample[:min(len(sample), 200)], text[:min(len(text), 200)], decoded[:min(len(decoded), 200)])
}

func TestTokensRoundTripForAnyBytes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	// The alphabet has the bytes on both sides of each boundary of readToken.
	const alphabet = "\x00\x01 /0a\x7f\x80\xaf\xb0\xff"
	for range 500 {
		subset := make([]byte, 1+random.IntN(6))
		for index := range subset {
			subset[index] = alphabet[random.IntN(len(alphabet))]
		}
		text := make([]byte, random.IntN(1<<random.IntN(14)))
		for index := range text {
			text[index] = subset[random.IntN(len(subset))]
		}
		requireTokenRoundTrip(t, text[:random.IntN(len(text)+1)], text)
	}
}

func TestFullDictionaryRoundTrips(t *testing.T) {
	t.Parallel()
	var text []byte
	for number := range 4 * maxEntryCount {
		text = fmt.Appendf(text, " %d", number)
	}
	_, stored := BuildDictionary(text)
	require.Len(t, stored, maxEntryCount*tokenBytes)
	requireTokenRoundTrip(t, text, text)
}

// The bytes follow doc.go, not the encoder.
func TestDecodeTokensFollowsStoredFormat(t *testing.T) {
	stored := make([]byte, 400*tokenBytes)
	for index, token := range map[int]string{1: "The", 127: " claimant"[:8], 128: " was", 128 + 256 + 2: " paid"} {
		copy(stored[index*tokenBytes:], token)
	}
	text, err := (&tokenStreams{[]byte{1, 127, 248, 128, 129, 255, 0}, []byte{0, 2}, []byte("t $1,234.")}).appendTokens(nil, stored)
	require.NoError(t, err)
	require.Equal(t, "The claimant was paid $1,234.\x00", string(text))

	for expectedMessage, streams := range map[string]tokenStreams{
		"literal stream is truncated": {symbols: []byte{249}, literals: []byte("a")},
		"offset stream is truncated":  {symbols: []byte{128}},
		"none has index 400":          {symbols: []byte{129}, offsets: []byte{16}},
	} {
		_, err := streams.appendTokens(nil, stored)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestBothTokenDecodersAgreeOnAnyStreams(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	generateBytes := func(maxCount int) []byte {
		generated := make([]byte, random.IntN(maxCount))
		for index := range generated {
			generated[index] = byte(random.Uint32() & random.Uint32())
		}
		return generated
	}
	fullDictionary, validCount := []byte{}, 0
	for len(fullDictionary) < maxEntryCount*tokenBytes {
		fullDictionary = binary.LittleEndian.AppendUint64(fullDictionary, random.Uint64()>>random.IntN(65))
	}
	for range 5000 {
		// The dictionary may end within an entry, and any stream may be too short.
		stored := fullDictionary[:len(fullDictionary)>>(random.IntN(3)*random.IntN(9))-random.IntN(2)]
		streams := tokenStreams{generateBytes(100), generateBytes(50), generateBytes(100)}
		for index := range streams.symbols {
			streams.symbols[index] |= []byte{0, 0, 0, firstLiteralSymbol}[random.IntN(4)]
		}
		portable := streams
		expected, expectedErr := portable.decodeTokens([]byte("prefix"), stored)
		actual, err := streams.appendTokens([]byte("prefix"), stored)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expected, actual)
		require.Equal(t, [][]byte{portable.offsets, portable.literals}, [][]byte{streams.offsets, streams.literals})
		if err == nil {
			validCount++
		}
	}
	require.Greater(t, validCount, 500)
}

func TestDecodingEndsAtTheReplyOrAtTheSizeLimit(t *testing.T) {
	prose := rationaletest.GenerateProse(1, 200_000)
	segment, loadDictionary := packTexts(prose, slices.Repeat([][]byte{prose}, 2*MaxSegmentBytes/len(prose))...)
	require.True(t, hasDictionaryLocator(segment))
	_, err := ListTexts(segment, loadDictionary)
	require.ErrorContains(t, err, "size exceeds")
	text, err := extractText(segment, sha256.Sum256(prose), loadDictionary)
	require.NoError(t, err)
	require.Equal(t, prose, text)
}

// The compatibility fixture has too few replies for a dictionary. Never regenerate these files.
func TestStoredSegmentWithDictionaryIsReadable(t *testing.T) {
	readFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join("testdata", name))
		require.NoError(t, err)
		return content
	}
	segment, expected := readFile("segment-v1"), readFile("reply.txt")
	require.True(t, hasDictionaryLocator(segment))
	text, err := extractText(segment, sha256.Sum256(expected), func(Locator) ([]byte, error) { return readFile("vocabulary-v1"), nil })
	require.NoError(t, err)
	require.Equal(t, expected, text)
}

func TestSegmentUsesDictionaryOnlyIfItFits(t *testing.T) {
	t.Parallel()
	prose := rationaletest.GenerateProse(1, 200_000)
	// Every token of delimiters has one byte, and its code has two.
	delimiters := rationaletest.GenerateText(1, MaxTextBytes)
	for index := range delimiters {
		delimiters[index] &= 0x0f
	}
	for name, test := range map[string]struct {
		texts          [][]byte
		usesDictionary bool
	}{
		"prose":            {[][]byte{rationaletest.GenerateProse(2, 20_000), {}, []byte("short"), rationaletest.GenerateProse(3, 300_000)}, true},
		"unknown tokens":   {[][]byte{rationaletest.GenerateText(1, 20_000)}, false},
		"expanding tokens": {[][]byte{delimiters}, false},
		"empty reply":      {[][]byte{{}}, false},
	} {
		segment, loadDictionary := packTexts(append(prose, delimiters[:200]...), test.texts...)
		require.Equal(t, test.usesDictionary, hasDictionaryLocator(segment), name)
		texts, err := ListTexts(append(segment, 0, 0, 0), loadDictionary)
		require.NoError(t, err, name)
		require.True(t, slices.EqualFunc(test.texts, texts, bytes.Equal), name)
	}
}

func TestDictionaryIsSelectedOnlyWhereItIsSmaller(t *testing.T) {
	t.Parallel()
	const sampleBytes = 1 << 20
	repeatProse := func(periodBytes int) []byte {
		return bytes.Repeat(rationaletest.GenerateProse(1, periodBytes), sampleBytes/periodBytes)
	}
	for name, test := range map[string]struct {
		sample                   []byte
		isSmallUsed, isLargeUsed bool
	}{
		"prose":                     {rationaletest.GenerateProse(1, sampleBytes), true, true},
		"repeats between replies":   {repeatProse(32 << 10), true, false},
		"repeats within each reply": {repeatProse(2 << 10), false, false},
		"no words":                  {rationaletest.GenerateText(1, sampleBytes), false, false},
	} {
		byteLimit := MeasureSegmentByteLimit(slices.Collect(slices.Chunk(test.sample, 20_000)))
		require.Equal(t, test.isSmallUsed, byteLimit > 20_000, name)
		require.Equal(t, test.isLargeUsed, byteLimit > 1<<20, name)
	}
}

func FuzzTokenRoundTrip(f *testing.F) {
	f.Add(rationaletest.GenerateProse(1, 300), rationaletest.GenerateProse(2, 300))
	f.Fuzz(requireTokenRoundTrip)
}

func FuzzExtractText(f *testing.F) {
	text := rationaletest.GenerateProse(1, 2000)
	segment, loadDictionary := packTexts(text, text[:9], text)
	plainSegment, _ := packTexts(nil, text)
	f.Add(segment)
	f.Add(plainSegment)
	f.Fuzz(func(t *testing.T, segment []byte) {
		if extracted, err := extractText(segment, sha256.Sum256(text), loadDictionary); err == nil {
			require.Equal(t, text, extracted)
		}
	})
}
