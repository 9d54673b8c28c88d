package ledger

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const cachedPolicyCount = 16

// localState holds the write buffers and caches of one node. It may differ between nodes that have
// executed the same commits, and it affects no record, receipt or snapshot.
type localState struct {
	// changedRows holds the claim rows that have changed since the last snapshot.
	changedRows  map[string]*wire.ClaimRow
	queueJournal queueJournal
	// openCommits holds the rows of the open commits and of their deadlines, and openCommitTotals sums them.
	openCommits      rowOverlay
	openCommitTotals *wire.OpenCommitTotals
	// changedCommits collects Effects.ChangedCommits.
	changedCommits []uint64
	// earlierPolicies saves compiling a policy for each resolution of a claim that pinned it.
	earlierPolicies *simplelru.LRU[claim.Digest, *checker.Policy]
}

func newLocalState(store kv.Store, replicaCount int) localState {
	policies, _ := simplelru.NewLRU[claim.Digest, *checker.Policy](cachedPolicyCount, nil) // It fails only on a size below 1.
	return localState{changedRows: map[string]*wire.ClaimRow{}, earlierPolicies: policies, openCommits: newRowOverlay(store), openCommitTotals: newOpenCommitTotals(replicaCount)}
}
