package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

func TestRestoreComparesTheSignedRecordsOfAStoreWithoutASnapshot(t *testing.T) {
	r, _ := openReplica(t)
	config := r.executor.config.Cluster
	for generation, expected := range []string{"proves a fork", "17 records of log generation 0"} {
		store := memstore.New()
		batch := store.GetLog().NewBatch()
		batch.Put([]byte{replicastore.KeySignedCheckpoint}, checkpoint.Checkpoint{Origin: config.GetOrigin(0), Size: 17, Root: [32]byte{1}}.FormatText())
		require.NoError(t, batch.Commit())
		chain, err := epochchain.New(config, 0)
		require.NoError(t, err)
		archived := ArchivedLog{Chain: chain, ComputeRoot: func(uint64) ([32]byte, error) { return [32]byte{2}, nil }}
		archived.Checkpoint.Size, archived.Snapshot.Generation = 20, uint32(generation)
		if generation > 0 {
			chain.Acceptance = &checkpoint.LossAcceptance{Generation: uint32(generation)}
		}
		require.ErrorContains(t, Restore(config, 0, store, archived), expected)
	}
}
