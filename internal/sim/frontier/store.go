package frontier

import (
	"bytes"

	"github.com/lorvane/quorate/internal/core/kv"
)

// recordSink is a store that keeps only the log records written since they were last taken, so
// that memory does not grow with the run. Discarding the rest is sound because every claim ID is
// new: the ledger's only reads are for rows that do not exist.
type recordSink struct{ records [][]byte }

var recordPrefix = []byte(`{"kind":`)

func (s *recordSink) takeRecords() [][]byte {
	records := s.records
	s.records = nil
	return records
}

func (s *recordSink) Put(_, value []byte) {
	if bytes.HasPrefix(value, recordPrefix) {
		s.records = append(s.records, bytes.Clone(value))
	}
}

func (s *recordSink) NewBatch() kv.Batch                             { return s }
func (*recordSink) Get([]byte) ([]byte, error)                       { return nil, nil }
func (*recordSink) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }
func (*recordSink) Delete([]byte)                                    {}
func (*recordSink) DeleteRange(_, _ []byte)                          {}
func (*recordSink) Commit() error                                    { return nil }
func (*recordSink) Sync() error                                      { return nil }
