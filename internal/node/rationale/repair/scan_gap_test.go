package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
)

func TestScanReadsEachVoteOnceAroundAShrinkingArchiveGap(t *testing.T) {
	const gapStart, archiveSize = 2, 8
	var gapEnd uint64
	var readIndexes []uint64
	s := &scanner{Repairer: &Repairer{ctx: t.Context(), store: &shardstore.Store{}}}
	s.config.ListVotedSegments = func(cursor uint64) (VotedSegments, error) {
		switch {
		case cursor == archiveSize:
			return VotedSegments{Cursor: cursor, IsLast: true, IsComplete: true}, nil
		case gapStart <= cursor && cursor < gapEnd:
			return VotedSegments{Cursor: cursor, IsLast: true, GapEndCursor: gapEnd}, nil
		}
		readIndexes = append(readIndexes, cursor)
		return VotedSegments{Cursor: cursor + 1}, nil
	}
	for _, step := range []struct {
		gapEnd          uint64
		expectedIndexes []uint64
	}{{6, []uint64{0, 1, 6, 7}}, {6, nil}, {3, []uint64{3, 4, 5}}, {gapStart, []uint64{2}}} {
		gapEnd, readIndexes = step.gapEnd, nil
		require.Equal(t, gapEnd == gapStart, s.findMissingShards())
		require.Equal(t, step.expectedIndexes, readIndexes)
	}
}

func TestPermanentGapLetsTheScanFinishAndIsReadIfItCloses(t *testing.T) {
	const gapIndex, auditLogSize = 1, 3
	hasGap, isPermanent, readCounts := true, false, [auditLogSize]int{}
	s := &scanner{Repairer: &Repairer{ctx: t.Context(), store: &shardstore.Store{}}}
	s.config.ListVotedSegments = func(cursor uint64) (VotedSegments, error) {
		switch {
		case cursor == auditLogSize:
			return VotedSegments{Cursor: cursor, IsLast: true, IsComplete: true}, nil
		case cursor == gapIndex && hasGap:
			return VotedSegments{Cursor: cursor, IsLast: true, GapEndCursor: gapIndex + 1, IsGapPermanent: isPermanent}, nil
		}
		readCounts[cursor]++
		return VotedSegments{Cursor: cursor + 1}, nil
	}
	require.False(t, s.findMissingShards())
	isPermanent = true
	require.True(t, s.findMissingShards())
	hasGap = false
	require.True(t, s.findMissingShards())
	require.Equal(t, [auditLogSize]int{1, 1, 1}, readCounts)
}
