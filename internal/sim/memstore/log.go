package memstore

import (
	"slices"

	"github.com/lorvane/quorate/internal/core/kv"
)

// The keys of the log start with a zero byte, which no key of a kv.Store does.
var logEnd = []byte{1}

func buildLogKey(key []byte) []byte { return append([]byte{0}, key...) }

// GetLog implements kv.LoggedStore. Crash, Clone and the injector of s cover the log too.
func (s *Store) GetLog() kv.Store { return logStore{s} }

// GetUnsyncedLogCount returns the number of batches of the log that a crash could lose.
func (s *Store) GetUnsyncedLogCount() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, undo := range s.undoLogs {
		if undo.isOfLog {
			count++
		}
	}
	return count
}

type logStore struct{ store *Store }

func (l logStore) Get(key []byte) ([]byte, error) { return l.store.Get(buildLogKey(key)) }

func (l logStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	end := logEnd
	if upper != nil {
		end = buildLogKey(upper)
	}
	return l.store.scanRows(buildLogKey(lower), end, func(key, value []byte) bool { return visit(key[1:], value) })
}

func (l logStore) NewBatch() kv.Batch { return logBatch{&batch{store: l.store, isOfLog: true}} }

func (l logStore) Sync() error {
	return l.store.runOperation(OperationSync, func() {
		l.store.undoLogs = slices.DeleteFunc(l.store.undoLogs, func(undo undoLog) bool { return undo.isOfLog })
	})
}

type logBatch struct{ *batch }

func (b logBatch) Put(key, value []byte) { b.batch.Put(buildLogKey(key), value) }

func (b logBatch) Delete(key []byte) { b.batch.Delete(buildLogKey(key)) }

func (b logBatch) DeleteRange(lower, upper []byte) {
	b.batch.DeleteRange(buildLogKey(lower), buildLogKey(upper))
}
