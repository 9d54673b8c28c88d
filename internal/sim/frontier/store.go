package frontier

import (
	"bytes"
	"errors"
	"os"
	"strings"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/storage"
)

const (
	// unreadPrefixes holds the first key bytes of the archive, the Merkle tree, the snapshots and the tally index, which a run never reads.
	unreadPrefixes = "anst"
	recordPrefix   = 'r'
)

// recordSink is a temporary database, so that memory does not grow with the run. It collects the new log records.
type recordSink struct {
	*storage.Database
	directory string
	records   [][]byte
}

func openRecordSink() (*recordSink, error) {
	directory, err := os.MkdirTemp("", "quorate-frontier-")
	if err != nil {
		return nil, err
	}
	database, err := storage.OpenDatabase(directory, storage.DatabaseOptions{CacheBytes: 32 << 20, MemtableBytes: 8 << 20, DisableLog: true})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &recordSink{Database: database, directory: directory}, nil
}

func (s *recordSink) removeDatabase() error { return errors.Join(s.Close(), os.RemoveAll(s.directory)) }

func (s *recordSink) takeRecords() [][]byte {
	records := s.records
	s.records = nil
	return records
}

func (s *recordSink) NewBatch() kv.Batch { return sinkBatch{s.Database.NewBatch(), s} }
func (*recordSink) Sync() error          { return nil }

type sinkBatch struct {
	kv.Batch
	sink *recordSink
}

func (b sinkBatch) Put(key, value []byte) {
	if key[0] == recordPrefix {
		b.sink.records = append(b.sink.records, bytes.Clone(value))
	}
	if !isUnread(key) {
		b.Batch.Put(key, value)
	}
}

func (b sinkBatch) DeleteRange(lower, upper []byte) {
	if !isUnread(lower) {
		b.Batch.DeleteRange(lower, upper)
	}
}

func isUnread(key []byte) bool { return strings.IndexByte(unreadPrefixes, key[0]) >= 0 }
