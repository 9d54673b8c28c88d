package rowstore

import "github.com/lorvane/quorate/internal/core/kv"

// SnapshotChunkBytes is the size of every chunk of a snapshot except the last.
const SnapshotChunkBytes = 1 << 20

// ReadSnapshotChunk returns the chunk that starts at offset in the snapshot of commitIndex, or nil if store has no such chunk.
func ReadSnapshotChunk(store kv.Store, commitIndex, offset uint64) ([]byte, error) {
	if offset%SnapshotChunkBytes != 0 {
		return nil, nil
	}
	return store.Get(BuildChunkKey(commitIndex, offset/SnapshotChunkBytes))
}
