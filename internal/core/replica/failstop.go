package replica

import (
	"github.com/lorvane/quorate/internal/core/kv"
)

// failStopStore refuses every write after the first that fails. A step may attempt several
// writes before the host sees its error, and each assumes that the earlier ones took effect.
type failStopStore struct {
	kv.Store
	err error
}

type failStopBatch struct {
	kv.Batch
	store *failStopStore
}

func (s *failStopStore) NewBatch() kv.Batch { return failStopBatch{s.Store.NewBatch(), s} }

func (b failStopBatch) Commit() error {
	if b.store.err == nil {
		b.store.err = b.Batch.Commit()
	}
	return b.store.err
}
