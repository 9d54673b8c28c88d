package ledger

import (
	"fmt"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A shared block is a permanent row that serves both the host, which stores each block before its
// commit, and the archive, which then need not copy the items. Sharing is local to a node and
// changes no replicated byte.
//
// The row is written before anyone knows whether its items take effect, so each author has a quota
// of bytes. Its archived items raise the quota, and each shared block lowers it by its size. Padding,
// or blocks that are never delivered, can thus add at most 1+1/sharingSurplusDivisor times an
// author's archived bytes, because copied items also raise the quota.
const (
	sharingSurplusDivisor = 7
	maxSharingQuota       = 16 * block.MaxEncodedBytes
	// rememberedBlockCount covers the blocks between a snapshot and the newest round.
	rememberedBlockCount = 4096
)

type sharedBlocks struct {
	// quotas holds bytes, by author.
	quotas []int
	// knownIDs holds recent block IDs whose rows exist.
	knownIDs *simplelru.LRU[string, struct{}]
	// sweptIndex is the first retained archive index for which PruneSharedBlocks has nothing left to do.
	sweptIndex uint64
}

func newSharedBlocks(replicaCount int) sharedBlocks {
	knownIDs, _ := simplelru.NewLRU[string, struct{}](rememberedBlockCount, nil) // It fails only on a size below 1.
	return sharedBlocks{quotas: make([]int, replicaCount), knownIDs: knownIDs}
}

func computeSharingQuota(items [][]byte) (quota int) {
	for _, item := range items {
		quota += len(item)
	}
	return quota + quota/sharingSurplusDivisor
}

func (s *sharedBlocks) raiseQuota(author int, archivedItems [][]byte) {
	s.quotas[author] = min(s.quotas[author]+computeSharingQuota(archivedItems), maxSharingQuota)
}

// ShareBlock adds accepted to batch, and reports true, if the archive is likely to need nearly all
// of its bytes. The caller must commit batch before the next Execute.
func (l *Ledger) ShareBlock(batch kv.Batch, accepted *block.Block) bool {
	size := len(accepted.Encoded)
	if size > min(l.shared.quotas[accepted.Author], computeSharingQuota(accepted.Items)) {
		return false
	}
	blockID := block.BuildID(accepted.Epoch, accepted.Reference)
	batch.Put(buildNameKey(prefixSharedBlock, blockID), accepted.Encoded)
	l.shared.quotas[accepted.Author] -= size
	l.shared.knownIDs.Add(string(blockID), struct{}{})
	return true
}

// ReadSharedBlock returns the encoding of a block that ShareBlock has stored.
func (l *Ledger) ReadSharedBlock(blockID []byte) ([]byte, error) {
	encoded, err := l.store.Get(buildNameKey(prefixSharedBlock, blockID))
	if err != nil {
		return nil, err
	}
	if encoded == nil {
		return nil, fmt.Errorf("the store lacks shared block %x", blockID)
	}
	// A replay after a restart then refers to the row again.
	l.shared.knownIDs.Add(string(blockID), struct{}{})
	return encoded, nil
}

// restoreItems replaces the reference to a shared block by the archived items.
func (l *Ledger) restoreItems(archived *wire.ArchivedBlock) error {
	encoded, err := l.ReadSharedBlock(archived.SharedBlockId)
	if err != nil {
		return err
	}
	var stored wire.Block
	if stored.UnmarshalVTUnsafe(encoded) != nil || len(stored.Items) != int(archived.Header.ItemCount) {
		return fmt.Errorf("shared block %x is corrupt", archived.SharedBlockId)
	}
	archived.Items, archived.SharedBlockId = selectItems(stored.Items, archived.ItemIndexes), nil
	return nil
}
