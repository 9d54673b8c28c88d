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

// EnterGeneration skips a commit index, so that the snapshot that starts the log generation has an index
// that no earlier snapshot has. It also skips the admin sequence numbers of earlier generations, because
// a Byzantine replica could otherwise replay some commands of the void log.
func (l *Ledger) EnterGeneration(generation uint32) {
	l.state.CommitIndex++
	l.state.AdminSequence = uint64(generation) * adminSequencesPerGeneration
}

const adminSequencesPerGeneration = 1_000_000_000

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
