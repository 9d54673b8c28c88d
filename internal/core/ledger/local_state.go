package ledger

import "github.com/lorvane/quorate/internal/protocol/wire"

// localState holds the write buffers and caches of one node. It may differ between nodes that have
// executed the same commits, and it affects no record, receipt or snapshot.
type localState struct {
	// changedRows holds the claim rows that have changed since the last snapshot.
	changedRows map[string]*wire.ClaimRow
	rowCache    *rowCache
	shared      sharedBlocks
}

func newLocalState(replicaCount int) localState {
	return localState{changedRows: map[string]*wire.ClaimRow{}, rowCache: newRowCache(), shared: newSharedBlocks(replicaCount)}
}
