package claimindex

import (
	"fmt"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Most histories consist of one decision, from which their row follows. Such a row is stored as shortRowMarker and the
// record index as a varint. No protobuf message begins with that byte.
const shortRowMarker = 0

// hasShortRow reports whether entry alone determines the row of its claim ID, in a log whose readers know short rows.
func hasShortRow(entry record.Entry) bool {
	decided := entry.Decision
	return decided != nil && decided.Sequence == 1 && !decided.AcceptsLateBallots() && rules.GetNearestDefinition(decided.RulesVersion).Ledger.PacksRecords
}

func (x *Index) encodeRow(row *wire.ClaimRow) []byte {
	if x.shortRows[row] {
		return append([]byte{shortRowMarker}, rowstore.EncodeIndex(row.LatestRecordIndex)...)
	}
	return wire.Encode(row)
}

// readStoredRow returns a row of the caller's own only if expansions is nil.
func readStoredRow(store kv.Store, log recordlog.Reader, expansions *expansionCache, claimID string) (*wire.ClaimRow, error) {
	value, err := store.Get(rowstore.BuildNameKey(rowstore.PrefixClaim, claimID))
	if err != nil || value == nil {
		return nil, err
	}
	row := &wire.ClaimRow{}
	if len(value) > 0 && value[0] == shortRowMarker {
		row, err = expansions.expandShortRow(log, claimID, value[1:])
	} else if row.UnmarshalVTUnsafe(value) != nil {
		row = nil
	}
	if err == nil && (row == nil || len(row.Attempts) == 0 && row.ResolutionRecordIndex == nil) {
		return nil, fmt.Errorf("the stored row of claim %q is corrupt", claimID)
	}
	return row, err
}

// cachedExpansionCount holds about 8 MB.
const cachedExpansionCount = 16384

// expansionCache holds the short rows that lookups have expanded last, because every node decodes a record for each. An
// entry depends only on its key and on a record, so it never becomes stale. A nil cache holds nothing.
type expansionCache struct {
	rows *lru.Cache[expansionKey, *wire.ClaimRow]
}

type expansionKey struct{ claimID, encodedIndex string }

func newExpansionCache() *expansionCache {
	rows, _ := lru.New[expansionKey, *wire.ClaimRow](cachedExpansionCount) // It fails only on a size below 1.
	return &expansionCache{rows}
}

func (c *expansionCache) expandShortRow(log recordlog.Reader, claimID string, encodedIndex []byte) (*wire.ClaimRow, error) {
	if c == nil {
		return expandShortRow(log, claimID, encodedIndex)
	}
	if row, found := c.rows.Get(expansionKey{claimID, string(encodedIndex)}); found {
		return row, nil
	}
	row, err := expandShortRow(log, claimID, encodedIndex)
	if row != nil && err == nil {
		// claimID may refer to the buffer of a whole request.
		c.rows.Add(expansionKey{strings.Clone(claimID), string(encodedIndex)}, row)
	}
	return row, err
}

// expandShortRow returns nil unless encodedIndex names a record that gives claimID a short row.
func expandShortRow(log recordlog.Reader, claimID string, encodedIndex []byte) (*wire.ClaimRow, error) {
	recordIndex, err := rowstore.DecodeIndex(encodedIndex)
	if err != nil {
		return nil, err
	}
	entry, err := log.ReadEntry(recordIndex)
	if err != nil || !hasShortRow(entry) {
		return nil, err
	}
	// Such a record makes the index access no store.
	scratch := &Index{changedRows: map[string]*wire.ClaimRow{}, shortRows: map[*wire.ClaimRow]bool{}, onRowChange: func(string) {}}
	err = scratch.IndexHistoryRecord(entry, recordIndex)
	return scratch.changedRows[claimID], err
}
