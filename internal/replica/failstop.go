package replica

import "github.com/lorvane/quorate/internal/storage"

// failStopStore refuses every write after the first that fails. A step may attempt several
// writes before the host sees its error, and each assumes that the earlier ones took effect.
type failStopStore struct {
	storage.Store
	err error
}

type failStopBatch struct {
	storage.Batch
	store *failStopStore
}

func (s *failStopStore) NewBatch() storage.Batch { return failStopBatch{s.Store.NewBatch(), s} }

func (b failStopBatch) Commit() error {
	if b.store.err == nil {
		b.store.err = b.Batch.Commit()
	}
	return b.store.err
}
