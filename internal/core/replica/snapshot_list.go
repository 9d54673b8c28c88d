package replica

import (
	"encoding/binary"
	"slices"
)

// keyRetainedSnapshots holds, for each retained snapshot, its commit index (8), and the epoch (4) and number (8)
// of its first round. Without it, a replica that restarts every few snapshots would never prune.
const keyRetainedSnapshots, retainedSnapshotBytes = 'Q', 20

func (s *snapshotRetention) storeRetained() {
	var encoded []byte
	for _, snapshot := range s.retained {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, snapshot.commitIndex), snapshot.firstRound.epoch)
		encoded = binary.BigEndian.AppendUint64(encoded, snapshot.firstRound.round)
	}
	s.store.putValue([]byte{keyRetainedSnapshots}, encoded)
}

// loadRetained retains the snapshots that earlier processes have stored before the one of commitIndex.
func (s *snapshotRetention) loadRetained(commitIndex uint64) {
	for encoded := range slices.Chunk(s.store.getValue(keyRetainedSnapshots), retainedSnapshotBytes) {
		firstRound := epochRound{binary.BigEndian.Uint32(encoded[8:]), binary.BigEndian.Uint64(encoded[12:])}
		if storedIndex := binary.BigEndian.Uint64(encoded); storedIndex < commitIndex {
			s.retained = append(s.retained, retainedSnapshot{storedIndex, firstRound})
			s.inheritedIndex = storedIndex
		}
	}
}
