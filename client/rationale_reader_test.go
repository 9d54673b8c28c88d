package client

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
	"github.com/lorvane/quorate/verify"
)

// segmentFixture has nodes that all serve one segment of replies.
type segmentFixture struct {
	*fixture
	reader                      *RationaleReader
	replies                     [][]byte
	segment                     []byte
	downloadCount, decodedCount atomic.Int64
}

// newSegmentFixture packs 40 replies of 20 KB. editDigests changes what the index states.
func newSegmentFixture(t *testing.T, cacheBytes int, editDigests func([][32]byte)) *segmentFixture {
	f := &segmentFixture{fixture: newFixture(t), replies: rationaletest.GenerateReplies(40)}
	dictionary, stored := codec.BuildDictionary(f.replies...)
	dictionary.Locator = codec.Locator{Segment: 2, Digest: sha256.Sum256(stored)}
	var digests [][32]byte
	for _, reply := range f.replies {
		digests = append(digests, sha256.Sum256(reply))
	}
	editDigests(digests)
	codec.PackIndexedSegment(f.replies, digests, dictionary, func(segment []byte) { f.segment = bytes.Clone(segment) })
	f.setScript(0, replicaCount, script{intercept: func(call scriptedCall) (any, error) {
		switch call.request.(type) {
		case *wire.SegmentsRequest:
			f.downloadCount.Add(1)
			return &wire.SegmentBatch{Segments: []*wire.PackedSegment{{Data: f.segment}}}, nil
		case *wire.RationaleRequest:
			return &wire.RationaleResponse{Text: stored}, nil
		}
		return call.serve()
	}})
	f.reader = f.newClient(clientKey, Options{}).NewRationaleReader(0, cacheBytes, func(segment []byte, loadDictionary func(uint64, [32]byte) ([]byte, error)) ([][]byte, error) {
		texts, err := codec.ListTexts(segment, func(locator codec.Locator) ([]byte, error) { return loadDictionary(locator.Segment, locator.Digest) })
		f.decodedCount.Add(int64(len(texts)))
		return texts, err
	}, codec.SplitSegment)
	return f
}

func newRationaleVote(reply []byte) *verify.AuditVote {
	vote := &verify.AuditVote{}
	vote.Proof.Item = wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{RationaleSegment: 1, RationaleDigest: new(sha256.Sum256(reply))[:]}}})
	return vote
}

func (f *segmentFixture) fillVote(t *testing.T, reply []byte) *verify.AuditVote {
	vote := newRationaleVote(reply)
	require.NoError(t, f.reader.FillRationales(f.ctx, []*verify.AuditVote{vote}))
	return vote
}

func (f *segmentFixture) requireAllReplies(t *testing.T) {
	for _, reply := range f.replies {
		require.Equal(t, new(string(reply)), f.fillVote(t, reply).Rationale)
	}
}

func TestFillStopsAtItsLimitAndContinuesLater(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newSegmentFixture(t, 400_000, func([][32]byte) {})
		f.fillVote(t, f.replies[0])
		var votes []*verify.AuditVote
		for _, reply := range f.replies[1:] {
			votes = append(votes, newRationaleVote(reply))
		}
		require.ErrorIs(t, f.reader.FillRationalesWithin(f.ctx, votes, 100_000), ErrRationaleLimit)
		unfinished := slices.DeleteFunc(slices.Clone(votes), func(vote *verify.AuditVote) bool { return !vote.RationaleUnreachable })
		require.Greater(t, len(unfinished), 30)
		require.NoError(t, f.reader.FillRationalesWithin(f.ctx, unfinished, 1<<20))
		for index, vote := range votes {
			require.Equal(t, new(string(f.replies[index+1])), vote.Rationale)
		}
	})
}

func TestCacheOfHalfTheDecodedSizeDownloadsAndDecodesEachReplyOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newSegmentFixture(t, 400_000, func([][32]byte) {})
		f.requireAllReplies(t)
		require.EqualValues(t, 1, f.downloadCount.Load())
		require.EqualValues(t, len(f.replies), f.decodedCount.Load())
	})
}

func TestRepeatedDownloadDecodesOnlyTheChunkOfTheReply(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newSegmentFixture(t, 0, func([][32]byte) {})
		f.requireAllReplies(t)
		require.EqualValues(t, len(f.replies), f.downloadCount.Load())
		require.EqualValues(t, 2*len(f.replies), f.decodedCount.Load())
	})
}

func TestFalseIndexHidesNoReply(t *testing.T) {
	for name, editDigests := range map[string]func([][32]byte){
		"reversed":           slices.Reverse[[][32]byte],
		"true for one chunk": func(digests [][32]byte) { slices.Reverse(digests[2:]) },
		"zeros":              func(digests [][32]byte) { clear(digests) },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newSegmentFixture(t, 1<<20, editDigests)
				f.requireAllReplies(t)
				require.LessOrEqual(t, f.downloadCount.Load(), int64(2))
				absent := f.fillVote(t, []byte("another reply"))
				require.Nil(t, absent.Rationale)
				require.False(t, absent.RationaleUnreachable)
			})
		})
	}
}

func TestHasSuppliedReportsTheRepliesThatTheCacheRefuses(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newSegmentFixture(t, 1<<20, func([][32]byte) {})
		supplied := f.fillVote(t, f.replies[0])
		require.True(t, f.reader.HasSupplied(supplied))
		require.False(t, f.reader.HasSupplied(f.fillVote(t, []byte("another reply"))))
		require.False(t, f.reader.HasSupplied(&verify.AuditVote{}))
	})
}
