package replicastore

import "github.com/lorvane/quorate/internal/core/kv"

// FailStop refuses every write after the first that fails. A step may attempt several
// writes before the host sees its error, and each assumes that the earlier ones took effect.
type FailStop struct {
	kv.Store
	writeErr error
	// err is the first failure of a read, a write or the replay. It is permanent, and suppresses all
	// further output.
	err error
}

type failStopBatch struct {
	kv.Batch
	store *FailStop
}

// NewBatch implements kv.Store.
func (s *FailStop) NewBatch() kv.Batch { return failStopBatch{s.Store.NewBatch(), s} }

func (b failStopBatch) Commit() error {
	if b.store.writeErr == nil {
		b.store.writeErr = b.Batch.Commit()
	}
	return b.store.writeErr
}

// CheckError records a storage failure and reports whether err is nil.
func (s *FailStop) CheckError(err error) bool {
	if s.err == nil {
		s.err = err
	}
	return err == nil
}

// GetValue returns the row with a one-byte key, or nil if it is absent or the store has failed.
func (s *FailStop) GetValue(key byte) []byte {
	value, err := s.Get([]byte{key})
	s.CheckError(err)
	return value
}

// PutValue writes one row, and records a failure.
func (s *FailStop) PutValue(key, value []byte) {
	batch := s.NewBatch()
	batch.Put(key, value)
	s.CheckError(batch.Commit())
}

// GetError returns the first failure, or nil.
func (s *FailStop) GetError() error { return s.err }
