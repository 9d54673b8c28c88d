package codec

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

func TestTagsLeaveTheRepliesAndTheIndexReadable(t *testing.T) {
	for _, textCount := range []int{1, 200, MaxSegmentTexts} {
		var texts [][]byte
		var digests [][32]byte
		var tags []ReplyTag
		for index := range textCount {
			text := rationaletest.GenerateText(index, 400_000/max(textCount, 200))
			texts, digests = append(texts, text), append(digests, sha256.Sum256(text))
			// The last byte equals that of an index.
			tags = append(tags, ReplyTag{History: ComputeHistoryHash(string(text)), Digest: [32]byte{31: indexVersion}})
		}
		var segment []byte
		PackTaggedSegment(texts, digests, tags, nil, func(packed []byte) { segment = bytes.Clone(packed) })
		listed, err := ListTexts(segment, nil)
		require.NoError(t, err)
		require.Equal(t, texts, listed)
		require.Equal(t, tags, ParseTags(slices.Collect(slices.Chunk(segment, 31))...))
		_, err = FindChunk(segment[max(0, len(segment)-MaxIndexBytes):], len(segment), digests[0])
		require.Equal(t, textCount == 200, err == nil, "%d replies", textCount)

		coder := NewCoder(13, false)
		shards := coder.EncodeSegment(SegmentID{}, segment)
		require.Len(t, shards[0].HistoryPrefixes, textCount*HistoryPrefixBytes)
		require.NoError(t, coder.CheckShard(shards[0], 0))
	}
}

func TestTruncatedSegmentHasNoTags(t *testing.T) {
	PackTaggedSegment([][]byte{[]byte("text")}, nil, []ReplyTag{{}}, nil, func(segment []byte) {
		for length := range len(segment) - 1 {
			require.Empty(t, ParseTags(segment[:length]), length)
		}
	})
}

func TestSegmentWithAnUntaggedReplyHasNoTags(t *testing.T) {
	PackTaggedSegment([][]byte{[]byte("before the activation"), []byte("after it")}, nil, []ReplyTag{{}}, nil, func(segment []byte) {
		require.Empty(t, ParseTags(segment))
	})
}
