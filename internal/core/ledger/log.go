package ledger

import (
	"fmt"

	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// GetLogSize returns the number of records.
func (l *Ledger) GetLogSize() uint64 { return l.log.GetSize() }

// GetLogRoot returns the RFC 6962 root of all records.
func (l *Ledger) GetLogRoot() [32]byte { return l.log.GetRoot() }

// appendRecord gives entry, which is not a decision, the current time and returns its index.
func (l *Ledger) appendRecord(entry record.Entry) uint64 {
	entry.Time = l.GetTime()
	return l.appendEncodedRecord(record.Encode(entry))
}

func (l *Ledger) appendEncodedRecord(encoded []byte) uint64 {
	recordIndex := l.log.GetSize()
	l.getBatch().Put(buildIndexKey(prefixRecord, recordIndex), encoded)
	l.log.Append(encoded)
	return recordIndex
}

func (l *Ledger) appendCalibrationChanges(changes calibration.Changes) {
	for index := range changes.Recalibrations {
		l.appendRecord(record.Entry{Kind: record.KindRecalibration, Recalibration: (*record.Recalibration)(&changes.Recalibrations[index])})
	}
	for index := range changes.Standings {
		l.appendRecord(record.Entry{Kind: record.KindStanding, Standing: (*record.StandingChange)(&changes.Standings[index])})
	}
}

// ReadRange returns up to count records from first, and about 1 MiB at most, with their proof in
// the tree of treeSize records. The range ends at treeSize at the latest. It reads only rows that
// never change, so it may run concurrently with any method that began with at least treeSize records.
func (l *Ledger) ReadRange(first, count, treeSize uint64) (*wire.LogRange, error) {
	if first > treeSize || treeSize > l.GetLogSize() {
		return nil, fmt.Errorf("first index %d with tree size %d is outside the log of %d records", first, treeSize, l.GetLogSize())
	}
	records, err := l.readRecords(first, min(count, treeSize-first))
	if err != nil {
		return nil, err
	}
	left, right, err := l.log.ProveRange(first, first+uint64(len(records)), treeSize)
	if err != nil {
		return nil, err
	}
	return &wire.LogRange{FirstIndex: first, Records: records, LeftHashes: left, RightHashes: right}, nil
}

func (l *Ledger) readRecords(first, count uint64) (records [][]byte, err error) {
	byteCount := 0
	switch count {
	case 0:
	case 1: // A point read uses the Bloom filters and needs no iterator.
		var encoded []byte
		if encoded, err = l.store.Get(buildIndexKey(prefixRecord, first)); encoded != nil {
			records = [][]byte{encoded}
		}
	default:
		err = l.store.Scan(buildIndexKey(prefixRecord, first), buildIndexKey(prefixRecord, first+count), func(_, value []byte) bool {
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

// IsImporting reports whether the log is ahead of the working state: from the first ImportRecords,
// across restarts, until InstallSnapshot. Meanwhile only the log and the archive may be read.
func (l *Ledger) IsImporting() bool { return l.manifest.ImportedLogSize != nil }

// ImportRecords appends records, which the caller has verified against a certified root, and
// indexes them as their execution would have.
func (l *Ledger) ImportRecords(records [][]byte) error {
	for _, encoded := range records {
		if err := l.indexEncodedRecord(encoded, l.appendEncodedRecord(encoded)); err != nil {
			return err
		}
	}
	l.manifest.ImportedLogSize = new(l.GetLogSize())
	return l.commitChangedRows()
}

// readEntry returns the record at recordIndex, which may have been appended by the running method.
func (l *Ledger) readEntry(recordIndex uint64) (record.Entry, error) {
	if err := l.commitBatch(); err != nil {
		return record.Entry{}, err
	}
	records, err := l.readRecords(recordIndex, 1)
	if err != nil {
		return record.Entry{}, err
	}
	return record.Decode(records[0])
}
