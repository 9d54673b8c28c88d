package ledger

import (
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
	return l.log.AppendRecord(record.Encode(entry))
}

func (l *Ledger) appendCalibrationChanges(changes calibration.Changes) {
	for index := range changes.Recalibrations {
		l.appendRecord(record.Entry{Kind: record.KindRecalibration, Recalibration: (*record.Recalibration)(&changes.Recalibrations[index])})
	}
	for _, change := range changes.StatusChanges {
		l.appendRecord(record.Entry{Kind: record.KindStanding, Standing: &record.StandingChange{Replica: change.Replica, Standing: change.Status, Reason: change.Reason}})
	}
}

// ReadRange is View.ReadRange. It may run concurrently with any method that began with at least treeSize records.
func (l *Ledger) ReadRange(first, count, treeSize uint64) (*wire.LogRange, error) {
	return l.log.GetReader().ReadRange(first, count, treeSize)
}

// ComputeLogRoot returns the root of the first size records, which the log must have.
func (l *Ledger) ComputeLogRoot(size uint64) ([32]byte, error) { return l.log.ComputePrefixRoot(size) }

// HasUnreplayedRecords reports whether the store holds a record beyond the first size that a later commit has appended.
func (l *Ledger) HasUnreplayedRecords(size uint64) (bool, error) {
	return l.log.HasUnreplayedRecords(size)
}
