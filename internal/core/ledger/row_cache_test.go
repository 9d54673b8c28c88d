package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

// observedStore counts reads, and calls afterRead once, between the next read and its return.
type observedStore struct {
	kv.Store
	readCount int
	afterRead func()
}

func (s *observedStore) Get(key []byte) ([]byte, error) {
	s.readCount++
	if afterRead := s.afterRead; afterRead != nil {
		s.afterRead = nil
		defer afterRead()
	}
	return s.Store.Get(key)
}

func (f *fixture) decideAndSave(claimID string) {
	f.decideClaim(claimID, 1, approval)
	_, err := f.SaveSnapshot(nil)
	require.NoError(f.t, err)
}

func TestPrefetchedRowsFollowEverySnapshot(t *testing.T) {
	store := &observedStore{Store: memstore.New()}
	f := newFixtureWithStore(t, Options{}, store)
	claimIDs := []string{"A", "A~1", "A~2"}
	require.NoError(t, f.PrefetchRows(claimIDs))
	for index, claimID := range claimIDs {
		require.Empty(t, f.getState(claimID).Attempts)
		f.decideClaim(claimID, 1, approval)
		require.Len(t, f.getState(claimID).Attempts, 1, "a changed row takes precedence over the cached row")
		_, err := f.SaveSnapshot(nil)
		require.NoError(t, err)
		store.readCount = 0
		state := f.getState(claimID)
		require.Len(t, state.Attempts, 1)
		require.EqualValues(t, index+1, state.DecidedCount)
		require.Zero(t, store.readCount)
	}
}

func TestPrefetchDiscardsARowThatChangesDuringItsRead(t *testing.T) {
	store := &observedStore{Store: memstore.New()}
	f := newFixtureWithStore(t, Options{}, store)
	store.afterRead = func() { f.decideAndSave("A") }
	require.NoError(t, f.PrefetchRows([]string{"A"}))
	require.EqualValues(t, 1, f.getState("A").DecidedCount)
}

func TestImportUpdatesPrefetchedRows(t *testing.T) {
	source, node := newFixture(t, Options{}), newFixture(t, Options{})
	source.decideAndSave("A")
	require.NoError(t, node.PrefetchRows([]string{"A"}))
	records, err := source.readRecords(0, source.GetLogSize())
	require.NoError(t, err)
	require.NoError(t, node.ImportRecords(records))
	require.EqualValues(t, 1, node.getState("A").DecidedCount)
}

func TestRowCacheIsBounded(t *testing.T) {
	f := newFixture(t, Options{})
	require.NoError(t, f.PrefetchRows([]string{strings.Repeat("A", claim.MaxAmendmentIDLength+1)}))
	require.Zero(t, f.rowCache.values.Len())
	for index := range cachedRowCount + 1 {
		require.NoError(t, f.PrefetchRows([]string{fmt.Sprint(index)}))
	}
	require.Equal(t, cachedRowCount, f.rowCache.values.Len())
}
