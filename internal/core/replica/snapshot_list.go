package replica

import (
	"encoding/binary"
	"slices"

	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/block"
)

const retainedSnapshotBytes = 20

func (s *snapshotRetention) storeRetained() {
	var encoded []byte
	for _, snapshot := range s.retained {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, snapshot.commitIndex), snapshot.firstRound.Epoch)
		encoded = binary.BigEndian.AppendUint64(encoded, snapshot.firstRound.Round)
	}
	s.store.PutValue([]byte{replicastore.KeyRetainedSnapshots}, encoded)
}

// loadRetained retains the snapshots that earlier processes have stored before the one of commitIndex.
func (s *snapshotRetention) loadRetained(commitIndex uint64) {
	for encoded := range slices.Chunk(s.store.GetValue(replicastore.KeyRetainedSnapshots), retainedSnapshotBytes) {
		firstRound := block.EpochRound{Epoch: binary.BigEndian.Uint32(encoded[8:]), Round: binary.BigEndian.Uint64(encoded[12:])}
		if storedIndex := binary.BigEndian.Uint64(encoded); storedIndex < commitIndex {
			s.retained = append(s.retained, retainedSnapshot{storedIndex, firstRound})
			s.inheritedIndex = storedIndex
		}
	}
}
