package ledger

import (
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
)

// StageSnapshot stores the body that a state transfer will install, so that ReadSnapshotBody returns it after a
// restart. Open does not use it, and PruneSnapshots deletes it like any other snapshot.
func (l *Ledger) StageSnapshot(commitIndex uint64, body []byte) error {
	if commitIndex <= l.rows.Manifest.SnapshotCommitIndex {
		return nil
	}
	for chunkIndex, chunk := range slices.Collect(slices.Chunk(body, SnapshotChunkBytes)) {
		l.rows.GetBatch().Put(rowstore.BuildChunkKey(commitIndex, uint64(chunkIndex)), chunk)
		if err := l.rows.CommitBatch(); err != nil {
			return err
		}
	}
	return nil
}
