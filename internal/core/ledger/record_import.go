package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/tasks"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

// maxPacksPerSnapshot exceeds what the records between two snapshots fill. It bounds the pause in which a node packs
// the records from before its upgrade.
const maxPacksPerSnapshot = 256

// IsImporting reports whether the log is ahead of the working state: from the first ImportRecords,
// across restarts, until InstallSnapshot. Meanwhile only the log and the audit log may be read.
func (l *Ledger) IsImporting() bool { return l.rows.Manifest.ImportedLogSize != nil }

// ImportRecords appends records, which the caller has verified against a certified root, and
// indexes them as their execution would have.
func (l *Ledger) ImportRecords(records [][]byte) error {
	firstIndex := l.GetLogSize()
	entries, err := l.decodeRecords(records, firstIndex)
	if err != nil {
		return err
	}
	packsRecords := slices.ContainsFunc(entries, func(entry record.Entry) bool {
		return entry.Decision != nil && rules.GetNearestDefinition(entry.Decision.RulesVersion).Ledger.PacksRecords
	})
	if packsRecords {
		err = l.log.AppendPacked(records, l.tasks.Run)
	} else {
		for _, encoded := range records {
			l.log.AppendRecord(encoded)
		}
	}
	err = errors.Join(err, l.indexRecords(entries, firstIndex))
	if err == nil && packsRecords {
		err = l.log.PackRecords(maxPacksPerSnapshot+len(records)/recordlog.PackSize, l.tasks.Run)
	}
	if err != nil {
		return err
	}
	l.rows.Manifest.ImportedLogSize = new(l.GetLogSize())
	return l.commitChangedRows()
}

func (l *Ledger) decodeRecords(records [][]byte, firstIndex uint64) ([]record.Entry, error) {
	entries, taskErrors := make([]record.Entry, len(records)), make([]error, len(records)/tasks.ElementsPerTask+1)
	var planned []func()
	for start := 0; start < len(records); start += tasks.ElementsPerTask {
		planned = append(planned, func() {
			for position := start; position < min(start+tasks.ElementsPerTask, len(records)); position++ {
				var err error
				if entries[position], err = record.Decode(records[position]); err != nil {
					taskErrors[start/tasks.ElementsPerTask] = fmt.Errorf("record %d: %w", firstIndex+uint64(position), err)
					return
				}
			}
		})
	}
	l.tasks.Run(planned, len(records))
	return entries, errors.Join(taskErrors...)
}

func (l *Ledger) indexRecords(entries []record.Entry, firstIndex uint64) error {
	for position, entry := range entries {
		if err := l.records.IndexRecord(entry, firstIndex+uint64(position)); err != nil {
			return err
		}
	}
	return nil
}

// RebuildRows deletes the rows of the claims, sequences, queue and open commits, and derives them again from the log. It
// does not sync. After an interruption the store is usable only once RebuildRows has run again.
func (l *Ledger) RebuildRows() error {
	l.index.DeleteAllRows()
	for recordIndex := uint64(0); ; {
		if err := l.commitChangedRows(); err != nil || recordIndex == l.GetLogSize() {
			return err
		}
		records, err := l.log.GetReader().ReadRecords(recordIndex, l.GetLogSize()-recordIndex)
		if err != nil {
			return err
		}
		entries, err := l.decodeRecords(records, recordIndex)
		if err != nil {
			return err
		}
		if err := l.indexRecords(entries, recordIndex); err != nil {
			return err
		}
		recordIndex += uint64(len(records))
	}
}

func (l *Ledger) commitChangedRows() error {
	l.publisher.InvalidateRows()
	return l.index.CommitChanges()
}
