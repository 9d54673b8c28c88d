// Package memstore is a deterministic in-memory kv.Store that simulates crashes and disk
// failures.
package memstore

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"unique"
	"unsafe"

	"github.com/google/btree"

	"github.com/lorvane/quorate/internal/core/kv"
)

// ErrInjected is the error of an operation that a Fault made fail.
var ErrInjected = errors.New("injected storage failure")

// Operation is a call that can fail.
type Operation int

// The operations that write.
const (
	OperationCommit Operation = iota
	OperationSync
)

// Fault is the result that an injector chooses for one operation.
type Fault int

// An operation that reports failure may or may not have taken effect.
const (
	NoFault Fault = iota
	FailWithoutEffect
	FailAfterEffect
)

// row is immutable. In an undo log, a nil value means that the key was absent.
type row struct {
	key, value []byte
	// shared keeps a value of at least minSharedBytes available to other stores.
	shared unique.Handle[string]
}

// minSharedBytes is the size from which all stores share equal values. Every replica of a
// simulation stores the same blocks.
const minSharedBytes = 16 << 10

// Store implements kv.LoggedStore and is safe for concurrent use.
type Store struct {
	mutex sync.Mutex
	rows  *btree.BTreeG[row]
	// undoLogs has an element for each unsynced batch of the store or its log.
	undoLogs []undoLog
	injector func(Operation) Fault
}

// undoLog holds the rows that one batch has replaced.
type undoLog struct {
	rows    []row
	isOfLog bool
}

// New returns an empty store.
func New() *Store {
	return &Store{rows: btree.NewG(16, func(a, b row) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Get implements kv.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found, _ := s.rows.Get(row{key: key})
	return bytes.Clone(found.value), nil
}

// Scan implements kv.Store.
func (s *Store) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.scanRows(slices.MaxFunc([][]byte{lower, logEnd}, bytes.Compare), upper, visit)
}

func (s *Store) scanRows(lower, upper []byte, visit func(key, value []byte) bool) error {
	s.mutex.Lock()
	snapshot := s.rows.Clone()
	s.mutex.Unlock()
	snapshot.AscendGreaterOrEqual(row{key: lower}, func(next row) bool {
		return (upper == nil || bytes.Compare(next.key, upper) < 0) && visit(next.key, next.value)
	})
	return nil
}

// NewBatch implements kv.Store.
func (s *Store) NewBatch() kv.Batch { return &batch{store: s} }

// Sync implements kv.Store.
func (s *Store) Sync() error {
	return s.runOperation(OperationSync, func() { s.undoLogs = nil })
}

// GetUnsyncedCount returns the number of batches committed since the last Sync.
func (s *Store) GetUnsyncedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.undoLogs)
}

// Crash discards all unsynced batches but the first keepUnsynced, which become durable.
func (s *Store) Crash(keepUnsynced int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := len(s.undoLogs) - 1; index >= keepUnsynced; index-- {
		for _, replaced := range slices.Backward(s.undoLogs[index].rows) {
			s.applyRow(replaced)
		}
	}
	s.undoLogs = nil
}

// Clone returns an independent copy with the same unsynced batches and no injector. Rows are
// shared copy-on-write.
func (s *Store) Clone() *Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &Store{rows: s.rows.Clone(), undoLogs: slices.Clone(s.undoLogs)}
}

// SetInjector makes injector choose the result of each later Commit and Sync. A nil injector
// ends the injection. The injector must not call the store.
func (s *Store) SetInjector(injector func(Operation) Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.injector = injector
}

func (s *Store) runOperation(operation Operation, apply func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fault := NoFault
	if s.injector != nil {
		fault = s.injector(operation)
	}
	if fault != FailWithoutEffect {
		apply()
	}
	if fault != NoFault {
		return ErrInjected
	}
	return nil
}

// applyRow stores next, or deletes its key if its value is nil, and returns the inverse row.
func (s *Store) applyRow(next row) row {
	var previous row
	if next.value == nil {
		previous, _ = s.rows.Delete(next)
	} else {
		previous, _ = s.rows.ReplaceOrInsert(next)
	}
	previous.key = next.key
	return previous
}

// write is a Put, a Delete (nil value) or a DeleteRange (from key to the upper bound in value).
type write struct {
	row
	isRange bool
}

type batch struct {
	store   *Store
	writes  []write
	isOfLog bool
}

func (b *batch) Put(key, value []byte) {
	if len(value) >= minSharedBytes {
		shared := unique.Make(unsafe.String(&value[0], len(value)))
		b.writes = append(b.writes, write{row: row{bytes.Clone(key), unsafe.Slice(unsafe.StringData(shared.Value()), len(value)), shared}})
		return
	}
	buffer := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	b.writes = append(b.writes, write{row: row{key: buffer[:len(key):len(key)], value: buffer[len(key):]}})
}

func (b *batch) Delete(key []byte) {
	b.writes = append(b.writes, write{row: row{key: bytes.Clone(key)}})
}

func (b *batch) DeleteRange(lower, upper []byte) {
	b.writes = append(b.writes, write{row{key: bytes.Clone(lower), value: bytes.Clone(upper)}, true})
}

func (b *batch) Commit() error {
	store := b.store
	return store.runOperation(OperationCommit, func() {
		replaced := make([]row, 0, len(b.writes))
		for _, next := range b.writes {
			if !next.isRange {
				replaced = append(replaced, store.applyRow(next.row))
				continue
			}
			firstDeleted := len(replaced)
			store.rows.AscendRange(row{key: next.key}, row{key: next.value}, func(deleted row) bool {
				replaced = append(replaced, deleted)
				return true
			})
			for _, deleted := range replaced[firstDeleted:] {
				store.rows.Delete(deleted)
			}
		}
		store.undoLogs = append(store.undoLogs, undoLog{replaced, b.isOfLog})
	})
}
