package replica

import (
	"cmp"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
)

// moveFormat2Rows moves the rows that format 2 kept in the ledger's store to the log. It deletes them
// atomically and before the replica runs, so after a crash it only writes the same rows again.
func moveFormat2Rows(store kv.LoggedStore) error {
	deletion, rowCount := store.NewBatch(), 0
	for _, prefix := range []byte(replicastore.LogKeyPrefixes) {
		var copyErr error
		err := store.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
			rowCount++
			copyErr = copyFormat2Row(store, key, value)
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

func copyFormat2Row(store kv.LoggedStore, key, value []byte) (err error) {
	if key[0] == replicastore.PrefixBlock && len(value) == 0 {
		if value, err = auditlog.ReadSharedBlock(store, key[1:]); err != nil {
			return err
		}
	}
	batch := store.GetLog().NewBatch()
	batch.Put(key, value)
	return batch.Commit()
}
