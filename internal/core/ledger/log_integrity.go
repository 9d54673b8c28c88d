package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/lorvane/quorate/internal/core/kv"
)

// ComputeLogRoot returns the root of the first size records, which the log must have.
func (l *Ledger) ComputeLogRoot(size uint64) ([32]byte, error) { return l.log.ComputePrefixRoot(size) }

// HasUnreplayedRecords reports whether the store holds a record beyond the log.
func (l *Ledger) HasUnreplayedRecords() (bool, error) {
	stored, err := l.store.Get(buildIndexKey(prefixRecord, l.GetLogSize()))
	return stored != nil, err
}

// SkipCommit advances the commit index and changes nothing else. The snapshot that starts a log
// generation thereby gets a commit index that no earlier snapshot has.
func (l *Ledger) SkipCommit() { l.state.CommitIndex++ }

// RecordOverwriteError means that a replay derived another record than the stored one.
type RecordOverwriteError struct {
	Index            uint64
	Stored, Replayed []byte
}

func (e *RecordOverwriteError) Error() string {
	return fmt.Sprintf("the replay would overwrite record %d with other content", e.Index)
}

// ProtectRecords returns a store whose batches fail with a RecordOverwriteError, and write nothing,
// if they would change a stored record.
func ProtectRecords(store kv.Store) kv.Store { return &protectedStore{Store: store} }

type protectedStore struct {
	kv.Store
	// isPastStoredRecords is set at the first record that the store lacks. Records are written in
	// order, so later ones need no read.
	isPastStoredRecords bool
}

type protectedBatch struct {
	kv.Batch
	store *protectedStore
	err   error
}

func (s *protectedStore) NewBatch() kv.Batch {
	if s.isPastStoredRecords {
		return s.Store.NewBatch()
	}
	return &protectedBatch{Batch: s.Store.NewBatch(), store: s}
}

func (b *protectedBatch) Put(key, value []byte) {
	if key[0] == prefixRecord && !b.store.isPastStoredRecords && b.err == nil {
		switch stored, err := b.store.Get(key); {
		case err != nil:
			b.err = err
		case stored == nil:
			b.store.isPastStoredRecords = true
		case !bytes.Equal(stored, value):
			b.err = &RecordOverwriteError{Index: binary.BigEndian.Uint64(key[1:]), Stored: stored, Replayed: bytes.Clone(value)}
		}
	}
	b.Batch.Put(key, value)
}

func (b *protectedBatch) Commit() error {
	if b.err != nil {
		return b.err
	}
	return b.Batch.Commit()
}
