package recordlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ErrNoDecision means that the log has no decision at the requested index.
var ErrNoDecision = errors.New("the log has no decision at this index")

// maxResponseBytes ends a range; its last record may exceed it.
const maxResponseBytes = 1 << 20

// Reader reads the first logSize records, whose rows never change. It is safe for concurrent use.
type Reader struct {
	packStore
	tree    *merklelog.Log
	logSize uint64
}

// ReadRange returns up to count records from first, and about 1 MiB at most, with their proof in
// the tree of treeSize records. The range ends at treeSize at the latest.
func (r Reader) ReadRange(first, count, treeSize uint64) (*wire.LogRange, error) {
	if first > treeSize || treeSize > r.logSize {
		return nil, fmt.Errorf("first index %d with tree size %d is outside the log of %d records", first, treeSize, r.logSize)
	}
	records, err := r.ReadRecords(first, min(count, treeSize-first))
	if err != nil {
		return nil, err
	}
	left, right, err := r.tree.ProveRange(first, first+uint64(len(records)), treeSize)
	if err != nil {
		return nil, err
	}
	return &wire.LogRange{FirstIndex: first, Records: records, LeftHashes: left, RightHashes: right}, nil
}

// ComputePrefixRoot returns the root of the first size records.
func (r Reader) ComputePrefixRoot(size uint64) ([32]byte, error) {
	if size > r.logSize {
		return [32]byte{}, fmt.Errorf("tree size %d is outside the log of %d records", size, r.logSize)
	}
	return r.tree.ComputePrefixRoot(size)
}

// ReadRecords returns count encoded records from first, or fewer once they exceed 1 MiB. The caller must not modify them.
func (r Reader) ReadRecords(first, count uint64) (records [][]byte, err error) {
	byteCount := 0
	needsMore := func() bool { return uint64(len(records)) < count && byteCount < maxResponseBytes }
	for needsMore() {
		// A point read uses the Bloom filters and needs no iterator.
		next := first + uint64(len(records))
		encoded, err := r.readRecord(next)
		if encoded == nil {
			return nil, cmp.Or(err, fmt.Errorf("the store has %d of the %d records from index %d", len(records), count, first))
		}
		if records, byteCount = append(records, encoded), byteCount+len(encoded); !needsMore() {
			break
		}
		if packed, found := r.cache.Get(next - next%PackSize); found {
			for next++; next%PackSize != 0 && needsMore(); next++ {
				encoded = packed.formatRecord(next)
				records, byteCount = append(records, encoded), byteCount+len(encoded)
			}
			continue
		}
		err = r.store.Scan(rowstore.BuildIndexKey(rowstore.PrefixRecord, next+1), rowstore.BuildIndexKey(rowstore.PrefixRecord, first+count), func(key, value []byte) bool {
			if binary.BigEndian.Uint64(key[1:]) != first+uint64(len(records)) {
				return false // A pack has just replaced the rows before key.
			}
			records, byteCount = append(records, bytes.Clone(value)), byteCount+len(value)
			return needsMore()
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

// ReadEntry returns the decoded record at recordIndex.
func (r Reader) ReadEntry(recordIndex uint64) (record.Entry, error) {
	records, err := r.ReadRecords(recordIndex, 1)
	if err != nil {
		return record.Entry{}, err
	}
	return record.Decode(records[0])
}

// ReadDecision returns the decision at recordIndex, or ErrNoDecision.
func (r Reader) ReadDecision(recordIndex uint64) (*claim.Decision, error) {
	if recordIndex < r.logSize {
		if entry, err := r.ReadEntry(recordIndex); err != nil || entry.Decision != nil {
			return entry.Decision, err
		}
	}
	return nil, fmt.Errorf("record %d: %w", recordIndex, ErrNoDecision)
}

// GetLogSize returns the number of records.
func (r Reader) GetLogSize() uint64 { return r.logSize }

// CountRecordsBefore returns the number of records whose time precedes timeMs. A record of format 1 precedes every time.
func (r Reader) CountRecordsBefore(timeMs int64) (count uint64, err error) {
	count = uint64(sort.Search(int(r.logSize), func(index int) bool {
		entry, readErr := r.ReadEntry(uint64(index))
		err = cmp.Or(err, readErr)
		return err != nil || entry.GetTime().UnixMilli() >= timeMs
	}))
	return count, err
}
