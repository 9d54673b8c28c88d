package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

// newErasureStore returns a store with a pending erasure at each record index below count.
func newErasureStore(t *testing.T, count uint64) kv.Store {
	store := memstore.New()
	batch := store.NewBatch()
	for index := range count {
		batch.Put(rowstore.BuildIndexKey(rowstore.PrefixErasure, index), []byte("CLM"))
	}
	require.NoError(t, batch.Commit())
	return store
}

func listPendingIndexes(t *testing.T, queue *erasureQueue, store kv.Store, isVoter bool) (indexes []uint64) {
	pending, err := queue.listPending(store, isVoter)
	require.NoError(t, err)
	for _, erasure := range pending {
		indexes = append(indexes, erasure.RecordIndex)
	}
	return indexes
}

func TestNewErasuresPrecedeThePostponedOnes(t *testing.T) {
	store, queue := newErasureStore(t, 4), &erasureQueue{}
	for _, index := range []uint64{0, 1, 0} {
		queue.recordAttempt(claimindex.Erasure{RecordIndex: index}, errErasurePostponed)
	}
	require.Equal(t, []uint64{2, 3, 1, 0}, listPendingIndexes(t, queue, store, true))
}

func TestPromotionReopensTheErasuresOfALearner(t *testing.T) {
	store, queue := newErasureStore(t, 1), &erasureQueue{}
	require.NoError(t, queue.completeErasure(store, claimindex.Erasure{}, false))
	require.Empty(t, listPendingIndexes(t, queue, store, false))
	for _, promoted := range []*erasureQueue{queue, {}} {
		require.Equal(t, []uint64{0}, listPendingIndexes(t, promoted, store, true))
	}
	require.NoError(t, queue.completeErasure(store, claimindex.Erasure{}, true))
	require.Empty(t, listPendingIndexes(t, queue, store, true))
}

func TestOnlyStalledErasuresLetAVoterVerifyItsShards(t *testing.T) {
	store, queue := newErasureStore(t, 2), &erasureQueue{}
	mergeErasures := func() (repair.Unresolved, bool) {
		pending, err := queue.listPending(store, true)
		require.NoError(t, err)
		return mergeStalledErasures(pending)
	}
	for index := range 2 {
		erasure := claimindex.Erasure{RecordIndex: uint64(index)}
		for _, err := range []error{errErasurePostponed, stalledErasureError{errErasurePostponed, repair.Unresolved{Authors: replicaset.New(index)}}} {
			_, areAllStalled := mergeErasures()
			require.False(t, areAllStalled)
			queue.recordAttempt(erasure, err)
		}
	}
	merged, areAllStalled := mergeErasures()
	require.True(t, areAllStalled)
	require.Equal(t, replicaset.New(0, 1), merged.Authors)
}
