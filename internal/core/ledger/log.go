package ledger

import (
	"github.com/lorvane/quorate/claim"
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

func (l *Ledger) getLogReader() logReader { return logReader{l.store, l.log, l.GetLogSize()} }

// ReadRange is View.ReadRange. It may run concurrently with any method that began with at least treeSize records.
func (l *Ledger) ReadRange(first, count, treeSize uint64) (*wire.LogRange, error) {
	return l.getLogReader().ReadRange(first, count, treeSize)
}

// readEntry returns the record at recordIndex, which may have been appended by the running method.
func (l *Ledger) readEntry(recordIndex uint64) (record.Entry, error) {
	if err := l.commitBatch(); err != nil {
		return record.Entry{}, err
	}
	return l.getLogReader().readEntry(recordIndex)
}

func (l *Ledger) readDecision(recordIndex uint64) (*claim.Decision, error) {
	if err := l.commitBatch(); err != nil {
		return nil, err
	}
	return l.getLogReader().readDecision(recordIndex)
}
