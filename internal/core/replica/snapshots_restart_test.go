package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPruningCountsTheSnapshotsOfEarlierProcesses(t *testing.T) {
	f := newOrderingFixture(t)
	var commitIndexes []uint64
	for round := uint64(4); len(commitIndexes) < 2*retainedSnapshotCount; round++ {
		f.completeRounds(round)
		f.saveSnapshot(f.dag.Core.GetPosition())
		f.snapshots.pruneSnapshots(f.ledger.GetCommitIndex())
		commitIndexes = append(commitIndexes, f.ledger.GetCommitIndex())
		// A restart keeps only the store, and registers the snapshot that it has loaded.
		f.snapshots = &snapshotRetention{config: f.snapshots.config, store: f.snapshots.store, ledger: f.ledger, epochs: f.snapshots.epochs}
		f.snapshots.registerSnapshot()
	}
	for position, commitIndex := range commitIndexes {
		chunk, err := f.ledger.ReadSnapshot(commitIndex, 0)
		require.NoError(t, err)
		require.Equal(t, position >= retainedSnapshotCount, chunk != nil, "snapshot %d", position)
	}
}
