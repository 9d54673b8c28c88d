// Package format2 converts a store of format 2, which had no block log.
package format2

import (
	"cmp"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
)

// MoveLogRows moves the rows that format 2 kept in the ledger's store to the log. It deletes them
// atomically and before the replica runs, so after a crash it only writes the same rows again.
func MoveLogRows(store kv.LoggedStore) error {
	deletion, rowCount := store.NewBatch(), 0
	for _, prefix := range []byte(replicastore.LogKeyPrefixes) {
		var copyErr error
		err := store.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
			rowCount++
			copyErr = copyRow(store, key, value)
			return copyErr == nil
		})
		if err = cmp.Or(err, copyErr); err != nil {
			return err
		}
		deletion.DeleteRange([]byte{prefix}, []byte{prefix + 1})
	}
	if rowCount == 0 {
		return nil
	}
	if err := deletion.Commit(); err != nil {
		return err
	}
	return store.Sync()
}

func copyRow(store kv.LoggedStore, key, value []byte) (err error) {
	if key[0] == replicastore.PrefixBlock && len(value) == 0 {
		if value, err = auditlog.ReadSharedBlock(store, key[1:]); err != nil {
			return err
		}
	}
	batch := store.GetLog().NewBatch()
	batch.Put(key, value)
	return batch.Commit()
}
