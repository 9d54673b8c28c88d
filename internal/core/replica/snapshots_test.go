package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotDelaysNoVoteAndPrunesNothingBeforeTheServerHasSyncedIt(t *testing.T) {
	f := newOrderingFixture(t)
	const lastRound = 2 * retainedSnapshotCount
	for round := uint64(2); round <= lastRound; round++ {
		f.completeRounds(round)
		f.saveSnapshot(f.dag.Core.GetPosition())
		require.Nil(t, f.executor.output.UnsyncedStore)
	}
	f.snapshots.pruneSnapshots(f.ledger.GetCommitIndex())
	require.Len(t, f.snapshots.retained, lastRound)
	require.Positive(t, f.disk.GetUnsyncedCount())

	advanceStage(t, f.server, 0)
	require.Zero(t, f.disk.GetUnsyncedCount())
	f.snapshots.pruneSnapshots(f.ledger.GetCommitIndex())
	require.Len(t, f.snapshots.retained, retainedSnapshotCount)
}
