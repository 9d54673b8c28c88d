package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/wire"
)

// PrefetchedRows holds the stored claim rows of a lookup. A nil value is an absent row.
type PrefetchedRows struct {
	claimIDs []string
	values   map[string][]byte
	// generation is the ledger's rowGeneration before the first read.
	generation uint64
}

// PrefetchRows makes the store reads of LookupAll. It may run concurrently with any method, so
// that a host need not hold its lock while it waits for the disk.
func (l *Ledger) PrefetchRows(claimIDs []string) (*PrefetchedRows, error) {
	rows := &PrefetchedRows{claimIDs: claimIDs, values: make(map[string][]byte, len(claimIDs)), generation: l.rowGeneration.Load()}
	for _, claimID := range claimIDs {
		for _, rowID := range [...]string{claim.GetOriginalID(claimID), claimID} {
			if _, found := rows.values[rowID]; found {
				continue
			}
			var err error
			if rows.values[rowID], err = l.store.Get(buildNameKey(prefixClaim, rowID)); err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}

// LookupAll returns what Lookup returns now for each claim ID of rows. It reads the store only if
// claim rows may have been written since PrefetchRows began.
func (l *Ledger) LookupAll(rows *PrefetchedRows) (states []*wire.ClaimState, err error) {
	if rows.generation == l.rowGeneration.Load() {
		l.prefetchedRows = rows.values
		defer func() { l.prefetchedRows = nil }()
	}
	states = make([]*wire.ClaimState, len(rows.claimIDs))
	for index, claimID := range rows.claimIDs {
		if states[index], err = l.Lookup(claimID); err != nil {
			return nil, err
		}
	}
	return states, nil
}

func (l *Ledger) readStoredRow(claimID string) ([]byte, error) {
	if value, found := l.prefetchedRows[claimID]; found {
		return value, nil
	}
	return l.store.Get(buildNameKey(prefixClaim, claimID))
}
