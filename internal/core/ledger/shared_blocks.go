package ledger

import (
	"fmt"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ReadSharedBlock returns the encoding of a shared block. Formats 1 and 2 stored such a block once, for
// both the replay and the archive, whose entry names it instead of holding its items.
func ReadSharedBlock(store kv.Store, blockID []byte) ([]byte, error) {
	encoded, err := store.Get(rowstore.BuildNameKey(rowstore.PrefixSharedBlock, blockID))
	if err == nil && encoded == nil {
		err = fmt.Errorf("the store lacks shared block %x", blockID)
	}
	return encoded, err
}

// restoreItems replaces the reference to a shared block by the archived items.
func (r archiveReader) restoreItems(archived *wire.ArchivedBlock) error {
	encoded, err := ReadSharedBlock(r.entryStore, archived.SharedBlockId)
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
