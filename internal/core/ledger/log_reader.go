package ledger

import (
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// logReader reads the first logSize records, whose rows never change. It is safe for concurrent use.
type logReader struct {
	store   kv.Store
	tree    *merklelog.Log
	logSize uint64
}

// ReadRange returns up to count records from first, and about 1 MiB at most, with their proof in
// the tree of treeSize records. The range ends at treeSize at the latest.
func (r logReader) ReadRange(first, count, treeSize uint64) (*wire.LogRange, error) {
	if first > treeSize || treeSize > r.logSize {
		return nil, fmt.Errorf("first index %d with tree size %d is outside the log of %d records", first, treeSize, r.logSize)
	}
	records, err := r.readRecords(first, min(count, treeSize-first))
	if err != nil {
		return nil, err
	}
	left, right, err := r.tree.ProveRange(first, first+uint64(len(records)), treeSize)
	if err != nil {
		return nil, err
	}
	return &wire.LogRange{FirstIndex: first, Records: records, LeftHashes: left, RightHashes: right}, nil
}

func (r logReader) readRecords(first, count uint64) (records [][]byte, err error) {
	byteCount := 0
	switch count {
	case 0:
	case 1: // A point read uses the Bloom filters and needs no iterator.
		var encoded []byte
		if encoded, err = r.store.Get(buildIndexKey(prefixRecord, first)); encoded != nil {
			records = [][]byte{encoded}
		}
	default:
		err = r.store.Scan(buildIndexKey(prefixRecord, first), buildIndexKey(prefixRecord, first+count), func(_, value []byte) bool {
			records = append(records, append([]byte(nil), value...))
			byteCount += len(value)
			return byteCount < maxResponseBytes
		})
	}
	if err == nil && uint64(len(records)) < count && byteCount < maxResponseBytes {
		err = fmt.Errorf("the store has %d of the %d records from index %d", len(records), count, first)
	}
	return records, err
}

func (r logReader) readEntry(recordIndex uint64) (record.Entry, error) {
	records, err := r.readRecords(recordIndex, 1)
	if err != nil {
		return record.Entry{}, err
	}
	return record.Decode(records[0])
}

func (r logReader) readDecision(recordIndex uint64) (*claim.Decision, error) {
	if recordIndex < r.logSize {
		if entry, err := r.readEntry(recordIndex); err != nil || entry.Decision != nil {
			return entry.Decision, err
		}
	}
	return nil, fmt.Errorf("record %d: %w", recordIndex, ErrNoDecision)
}
