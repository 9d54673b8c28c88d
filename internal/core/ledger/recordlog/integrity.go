package recordlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/record"
)

// HasUnreplayedRecords reports whether the store holds a record beyond the first size that a later commit has appended.
// No commit begins with an epoch record, so such a record is from an EnterGeneration that a crash has interrupted.
func (l *Log) HasUnreplayedRecords(size uint64) (bool, error) {
	stored, err := l.rows.Get(rowstore.BuildIndexKey(rowstore.PrefixRecord, size))
	if stored == nil {
		return false, err
	}
	entry, err := record.Decode(stored)
	return entry.Kind != record.KindEpoch, err
}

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
//
// signedSize is the size of the last log that the replica has signed. The protection ends at an activation of rules
// beyond it, because a release that lacks those rules stores the rest of that commit under its own before it stops.
func ProtectRecords(store kv.Store, signedSize uint64) kv.Store {
	return &protectedStore{Store: store, signedSize: signedSize}
}

type protectedStore struct {
	kv.Store
	signedSize uint64
	// isPastStoredRecords is set at the first record that the store lacks, or that ends the protection. Records are
	// written in order, so later ones need no read.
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
	if key[0] == rowstore.PrefixRecord && !b.store.isPastStoredRecords && b.err == nil {
		switch stored, err := b.store.Get(key); {
		case err != nil:
			b.err = err
		case stored == nil:
			b.store.isPastStoredRecords = true
		case !bytes.Equal(stored, value):
			b.err = &RecordOverwriteError{Index: binary.BigEndian.Uint64(key[1:]), Stored: stored, Replayed: bytes.Clone(value)}
		case binary.BigEndian.Uint64(key[1:]) >= b.store.signedSize:
			entry, err := record.Decode(stored)
			b.store.isPastStoredRecords, b.err = entry.Kind == record.KindRules, err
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

// CheckLogExtends returns nil if the log of logSize records in store is at least as long as the log in
// other, and has that log's last readable record.
func CheckLogExtends(store kv.Store, logSize uint64, other kv.Store) (err error) {
	readRecord := func(source kv.Store, index int) (encoded []byte, isUnreadable bool) {
		encoded, readErr := newPackStore(source).readRecord(uint64(index))
		if isUnreadable = errors.Is(readErr, kv.ErrUnreadableValue); !isUnreadable {
			err = cmp.Or(err, readErr)
		}
		return encoded, isUnreadable
	}
	otherSize := sort.Search(int(logSize)+1, func(index int) bool {
		encoded, isUnreadable := readRecord(other, index)
		return encoded == nil && !isUnreadable
	})
	for index := otherSize - 1; index >= 0; index-- {
		expected, isUnreadable := readRecord(other, index)
		if recovered, _ := readRecord(store, index); recovered == nil || !isUnreadable && !bytes.Equal(recovered, expected) {
			return cmp.Or(err, fmt.Errorf("the recovered log lacks its record %d", index))
		}
		if !isUnreadable {
			break
		}
	}
	return err
}
