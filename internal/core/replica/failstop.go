package replica

import "github.com/lorvane/quorate/internal/core/kv"

// failStopStore refuses every write after the first that fails. A step may attempt several
// writes before the host sees its error, and each assumes that the earlier ones took effect.
type failStopStore struct {
	kv.Store
	writeErr error
	// err is the first failure of a read, a write or the replay. It is permanent, and suppresses all
	// further output.
	err error
}

type failStopBatch struct {
	kv.Batch
	store *failStopStore
}

func (s *failStopStore) NewBatch() kv.Batch { return failStopBatch{s.Store.NewBatch(), s} }

func (b failStopBatch) Commit() error {
	if b.store.writeErr == nil {
		b.store.writeErr = b.Batch.Commit()
	}
	return b.store.writeErr
}

// checkError records a storage failure and reports whether err is nil.
func (s *failStopStore) checkError(err error) bool {
	if s.err == nil {
		s.err = err
	}
	return err == nil
}

// getValue returns the row with a one-byte key, or nil if it is absent or the store has failed.
func (s *failStopStore) getValue(key byte) []byte {
	value, err := s.Get([]byte{key})
	s.checkError(err)
	return value
}

func (s *failStopStore) putValue(key, value []byte) {
	batch := s.NewBatch()
	batch.Put(key, value)
	s.checkError(batch.Commit())
}
