package archiver

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// readRecordingSource lists the pack of each call of ReadLog, and fails it.
type readRecordingSource struct {
	Source
	packs []uint64
}

func (s *readRecordingSource) ReadLog(_ context.Context, _ int, firstIndex uint64, _ int) ([]verify.Event, error) {
	s.packs = append(s.packs, firstIndex/archive.BundleSize)
	return nil, errors.New("the log is unavailable")
}

// listEditedPacks returns the packs that w visits for the late ballots of two replicas on the packs 7 to 0.
func listEditedPacks(t *testing.T, w *writer, depth editDepth) []uint64 {
	var later followUps
	for position := range 16 {
		ballot := record.LateBallot{DecisionIndex: uint64(7-position%8) * archive.BundleSize, Replica: position / 8}
		later = append(later, &verify.Event{Record: record.Entry{LateBallots: &record.LateBallots{Ballots: []record.LateBallot{ballot}}}})
	}
	source := &readRecordingSource{}
	w.Source = source
	require.Error(t, w.reconcileFollowUps(t.Context(), later, depth, 1))
	return source.packs
}

func TestTheRecentCursorLeavesLateBallotsToACompleteCursorThatHasNotFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		allPacks := []uint64{0, 1, 2, 3, 4, 5, 6, 7}
		task, _, err := runCursorStep(t, 5, func(uint64) (bool, error) { return false, nil })
		require.NoError(t, err)
		require.Equal(t, allPacks[5:], listEditedPacks(t, task.writer, depthRecent))
		require.Equal(t, allPacks, listEditedPacks(t, task.writer, depthComplete))

		task, nextIndex, err := runCursorStep(t, 6, func(pack uint64) (bool, error) {
			if pack == 5 {
				return false, errors.New("the connection was reset")
			}
			return false, nil
		})
		require.Error(t, err)
		require.EqualValues(t, 5*archive.BundleSize, nextIndex)
		require.Equal(t, allPacks, listEditedPacks(t, task.writer, depthRecent))
	})
}
