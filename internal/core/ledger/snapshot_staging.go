package ledger

import "slices"

// StageSnapshot stores the body that a state transfer will install, so that ReadSnapshotBody returns it after a
// restart. Open does not use it, and PruneSnapshots deletes it like any other snapshot.
func (l *Ledger) StageSnapshot(commitIndex uint64, body []byte) error {
	if commitIndex <= l.manifest.SnapshotCommitIndex {
		return nil
	}
	for chunkIndex, chunk := range slices.Collect(slices.Chunk(body, SnapshotChunkBytes)) {
		l.getBatch().Put(buildChunkKey(commitIndex, uint64(chunkIndex)), chunk)
		if err := l.commitBatch(); err != nil {
			return err
		}
	}
	return nil
}
