package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/counting"
	"github.com/lorvane/quorate/internal/core/ledger/tasks"
	"github.com/lorvane/quorate/internal/protocol/block"
)

func TestConcurrentExecutionEqualsSequentialExecution(t *testing.T) {
	concurrent, sequential := newFixture(t, Options{SnapshotInterval: 1}), newFixture(t, Options{SnapshotInterval: 1, IsSequential: true})
	const claimCount = 3 * tasks.ElementsPerTask
	for _, blocks := range concurrent.buildCommits(loadProfile{claimsPerCommit: claimCount, openCommitCount: 2}, claimCount) {
		expected, actual := sequential.executeCommit(blocks...), concurrent.executeCommit(blocks...)
		require.Equal(t, expected.Decided, actual.Decided)
		require.Equal(t, expected.Closed, actual.Closed)
		require.Equal(t, sequential.GetSnapshotInfo(), concurrent.GetSnapshotInfo())
	}
	require.EqualValues(t, claimCount, concurrent.GetAdmissionCount())
	require.Zero(t, concurrent.GetOpenCount())
}

func TestRepeatedVoteIsCheckedInAdvanceOnlyOnce(t *testing.T) {
	f := newFixture(t, Options{})
	flood := f.signBlock(1, slices.Repeat([][]byte{encodeVote(f.admitClaim("A", 1), approval)}, 4*tasks.ElementsPerTask)...)
	e := f.newExecution()
	e.prepareCommit([]*block.Block{flood})
	checked := e.counter.LoadCheckedVotes(flood)
	require.Len(t, slices.DeleteFunc(checked, func(result counting.CheckedVote) bool { return result.Tally == nil }), 1)
}

// Of two votes of one author, preparation checks whichever a goroutine reaches first.
func TestResultDoesNotDependOnWhichVotesWereCheckedInAdvance(t *testing.T) {
	other, invalid := approval, approval
	other.PayoutCents++
	invalid.PayoutCents = -1
	var infos []SnapshotInfo
	for _, checkedMask := range []uint64{0, ^uint64(0)} {
		f := newFixture(t, Options{SnapshotInterval: 1})
		subject := f.admitClaim("A", 1)
		open := f.tallies.FindBySubject(subject)
		open.CheckedMask.Store(checkedMask)
		f.executeCommit(
			f.signBlock(1, encodeVote(subject, approval), encodeVote(subject, other)),
			f.signBlock(2, encodeVote(subject, invalid), encodeVote(subject, approval)))
		require.Len(t, open.CountedVotes, 1)
		require.Equal(t, approval.PayoutCents, open.CountedVotes[0].PayoutCents)
		require.True(t, f.IsExcluded(2))
		infos = append(infos, f.GetSnapshotInfo())
	}
	require.Equal(t, infos[0], infos[1])
}
