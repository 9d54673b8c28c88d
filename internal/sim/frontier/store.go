package frontier

import (
	"bytes"

	"github.com/lorvane/quorate/internal/core/kv"
)

// generationSize is several times the number of attempts that a run has open at once.
const generationSize = 1 << 15

// recordSink is a store that keeps only the recent log records and claim rows, so that memory does not
// grow with the run. Every claim ID is new, so the ledger reads only the rows of open tallies.
type recordSink struct {
	// records holds those that were written since they were last taken.
	records [][]byte
	// newest replaces older once it has generationSize rows.
	newest, older map[string][]byte
}

// claimRowPrefix is the first byte of the key of a claim's row.
const claimRowPrefix = 'c'

var recordPrefix = []byte(`{"kind":`)

func (s *recordSink) takeRecords() [][]byte {
	records := s.records
	s.records = nil
	return records
}

func (s *recordSink) Put(key, value []byte) {
	isRecord := bytes.HasPrefix(value, recordPrefix)
	if !isRecord && key[0] != claimRowPrefix {
		return
	}
	if len(s.newest)%generationSize == 0 {
		s.newest, s.older = map[string][]byte{}, s.newest
	}
	value = bytes.Clone(value)
	if s.newest[string(key)] = value; isRecord {
		s.records = append(s.records, value)
	}
}

func (s *recordSink) Get(key []byte) ([]byte, error) {
	if value, found := s.newest[string(key)]; found {
		return value, nil
	}
	return s.older[string(key)], nil
}

func (s *recordSink) NewBatch() kv.Batch                             { return s }
func (*recordSink) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }
func (*recordSink) Delete([]byte)                                    {}
func (*recordSink) DeleteRange(_, _ []byte)                          {}
func (*recordSink) Commit() error                                    { return nil }
func (*recordSink) Sync() error                                      { return nil }
