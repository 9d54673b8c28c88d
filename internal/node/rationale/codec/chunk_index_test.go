package codec

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// packIndexedTexts returns the padded segment of texts, with the dictionary of sample.
func packIndexedTexts(sample []byte, texts [][]byte) (segment []byte, loadDictionary DictionaryLoader) {
	dictionary, stored := BuildDictionary(sample)
	dictionary.Locator.Segment = 1
	var digests [][32]byte
	for _, text := range texts {
		digests = append(digests, sha256.Sum256(text))
	}
	PackIndexedSegment(texts, digests, dictionary, func(packed []byte) { segment = append(bytes.Clone(packed), 0, 0, 0) })
	return segment, func(Locator) ([]byte, error) { return stored, nil }
}

// readFromChunk returns the reply with digest, and the number of bytes that it took beyond the index.
func readFromChunk(segment []byte, digest [32]byte, loadDictionary DictionaryLoader) (text []byte, byteCount int, err error) {
	chunk, err := FindChunk(segment[max(0, len(segment)-MaxIndexBytes):], len(segment), digest)
	if err != nil {
		return nil, 0, err
	}
	var streams [streamCount][]byte
	for index, span := range chunk.Ranges {
		streams[index], byteCount = segment[span.Offset:span.GetEnd()], byteCount+span.Length
	}
	text, err = chunk.ExtractText(streams, digest, loadDictionary)
	return text, byteCount, err
}

func TestEachReplyDecodesFromItsChunkAndFromTheWholeSegment(t *testing.T) {
	t.Parallel()
	texts := slices.Insert(rationaletest.GenerateReplies(60), 7, []byte{}, rationaletest.GenerateProse(1, MaxTextBytes/2))
	for _, sample := range [][]byte{bytes.Join(texts[:20], nil), nil} {
		segment, loadDictionary := packIndexedTexts(sample, texts)
		require.Equal(t, sample != nil, hasDictionaryLocator(segment))
		for _, expected := range texts {
			text, byteCount, err := readFromChunk(segment, sha256.Sum256(expected), loadDictionary)
			require.NoError(t, err)
			require.Equal(t, expected, text)
			require.Less(t, byteCount, len(segment)/3)
		}
		listed, err := ListTexts(segment, loadDictionary)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(texts, listed, bytes.Equal))
		_, _, err = readFromChunk(segment, sha256.Sum256([]byte("another reply")), loadDictionary)
		require.ErrorIs(t, err, errNoChunk)
	}
}

func TestSegmentOfTooManyRepliesHasNoIndex(t *testing.T) {
	t.Parallel()
	texts := slices.Collect(slices.Chunk(rationaletest.GenerateText(1, 100*MaxSegmentTexts), 100))
	segment, loadDictionary := packIndexedTexts(nil, texts)
	_, _, err := readFromChunk(segment, sha256.Sum256(texts[0]), loadDictionary)
	require.Error(t, err)
	listed, err := ListTexts(segment, loadDictionary)
	require.NoError(t, err)
	require.Equal(t, texts, listed)
}

func FuzzChunkIndex(f *testing.F) {
	texts := rationaletest.GenerateReplies(12)
	segment, loadDictionary := packIndexedTexts(bytes.Join(texts, nil), texts)
	body, tail := segment[:len(segment)-300], segment[len(segment)-300:]
	for offset := range tail {
		f.Add(slices.Replace(slices.Clone(tail), offset, offset+1, ^tail[offset]))
	}
	f.Fuzz(func(t *testing.T, tail []byte) {
		text, byteCount, err := readFromChunk(slices.Concat(body, tail), sha256.Sum256(texts[5]), loadDictionary)
		require.LessOrEqual(t, byteCount, len(body)+len(tail))
		if err == nil {
			require.Equal(t, texts[5], text)
		}
	})
}
