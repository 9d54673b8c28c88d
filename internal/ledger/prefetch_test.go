package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/wire"
)

func TestLookupAllNeverReturnsOutdatedRows(t *testing.T) {
	f := newFixture(t, Options{})
	claimIDs := []string{"A", "A~1", "A~2", "B"}
	var prefetches []*PrefetchedRows
	checkPrefetches := func() {
		rows, err := f.PrefetchRows(claimIDs)
		require.NoError(t, err)
		prefetches = append(prefetches, rows)
		for _, rows := range prefetches {
			states, err := f.LookupAll(rows)
			require.NoError(t, err)
			for index, claimID := range claimIDs {
				require.Equal(t, wire.Encode(f.getState(claimID)), wire.Encode(states[index]), claimID)
			}
		}
	}
	for _, claimID := range claimIDs {
		checkPrefetches()
		f.decideClaim(claimID, 1, claim.Form{})
		checkPrefetches()
		_, err := f.SaveSnapshot(nil)
		require.NoError(t, err)
	}
	checkPrefetches()
	require.EqualValues(t, 3, f.getState("A").DecidedCount)
}
