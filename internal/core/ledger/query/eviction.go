package query

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ReadEntry returns the decoded record at recordIndex.
func (v *View) ReadEntry(recordIndex uint64) (record.Entry, error) {
	return v.log.ReadEntry(recordIndex)
}

// CountRecordsBefore returns the number of records whose time precedes instant.
func (v *View) CountRecordsBefore(instant time.Time) (uint64, error) {
	return v.log.CountRecordsBefore(instant.UnixMilli())
}

// FindFirstStoredRecord returns an index before which no record has its claim on the node. isAfterGap means that the node is still fetching some of those.
func (v *View) FindFirstStoredRecord() (recordIndex uint64, isAfterGap bool, err error) {
	timeMs, isAfterGap, err := v.auditLog.FindFirstStoredTime(v.auditHead)
	if err == nil && timeMs > 0 {
		recordIndex, err = v.log.CountRecordsBefore(timeMs)
	}
	return recordIndex, isAfterGap, err
}

// FindLeadingGap is auditlog.Reader.FindLeadingGap.
func (v *View) FindLeadingGap() (*wire.ArchiveGap, error) { return v.auditLog.FindLeadingGap() }
