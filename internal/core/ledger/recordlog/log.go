package recordlog

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
)

// Log appends records. It is not safe for concurrent use, but its Readers are.
type Log struct {
	rows  *rowstore.Store
	nodes *treeStore
	tree  *merklelog.Log

	openRecords *openRecordCache
}

// Open returns the log of the first size records in rows.
func Open(rows *rowstore.Store, size uint64) (*Log, error) {
	nodes := &treeStore{packStore: newPackStore(rows.Store), rows: rows}
	tree, err := merklelog.Open(size, nodes)
	return &Log{rows, nodes, tree, newOpenRecordCache()}, err
}

// GetSize returns the number of records.
func (l *Log) GetSize() uint64 { return l.tree.GetSize() }

// GetRoot returns the RFC 6962 root of all records.
func (l *Log) GetRoot() [32]byte { return l.tree.GetRoot() }

// ComputePrefixRoot returns the root of the first size records, which the log must have.
func (l *Log) ComputePrefixRoot(size uint64) ([32]byte, error) { return l.tree.ComputePrefixRoot(size) }

// ComputeExtendedRoot returns the root that the log would have after records.
func (l *Log) ComputeExtendedRoot(records [][]byte) [32]byte {
	return l.tree.ComputeExtendedRoot(records)
}

// AppendRecord adds a record to the pending batch and returns its index.
func (l *Log) AppendRecord(encoded []byte) uint64 {
	recordIndex := l.GetSize()
	l.rows.GetBatch().Put(rowstore.BuildIndexKey(rowstore.PrefixRecord, recordIndex), encoded)
	l.tree.Append(encoded)
	return recordIndex
}

// GetReader returns a Reader of the current records. It does not see those of the pending batch.
func (l *Log) GetReader() Reader { return Reader{l.nodes.packStore, l.tree, l.GetSize()} }

// ReadEntry commits the pending batch and calls Reader.ReadEntry.
func (l *Log) ReadEntry(recordIndex uint64) (record.Entry, error) {
	if err := l.rows.CommitBatch(); err != nil {
		return record.Entry{}, err
	}
	return l.GetReader().ReadEntry(recordIndex)
}

// ReadDecision commits the pending batch and calls Reader.ReadDecision.
func (l *Log) ReadDecision(recordIndex uint64) (*claim.Decision, error) {
	if err := l.rows.CommitBatch(); err != nil {
		return nil, err
	}
	return l.GetReader().ReadDecision(recordIndex)
}
