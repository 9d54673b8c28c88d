package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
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
		err = l.log.AppendPacked(records, l.runTasks)
	} else {
		for _, encoded := range records {
			l.log.AppendRecord(encoded)
		}
	}
	err = errors.Join(err, l.indexRecords(entries, firstIndex))
	if err == nil && packsRecords {
		err = l.log.PackRecords(maxPacksPerSnapshot+len(records)/recordlog.PackSize, l.runTasks)
	}
	if err != nil {
		return err
	}
	l.rows.Manifest.ImportedLogSize = new(l.GetLogSize())
	return l.commitChangedRows()
}

func (l *Ledger) decodeRecords(records [][]byte, firstIndex uint64) ([]record.Entry, error) {
	entries, taskErrors := make([]record.Entry, len(records)), make([]error, len(records)/elementsPerTask+1)
	var tasks []func()
	for start := 0; start < len(records); start += elementsPerTask {
		tasks = append(tasks, func() {
			for position := start; position < min(start+elementsPerTask, len(records)); position++ {
				var err error
				if entries[position], err = record.Decode(records[position]); err != nil {
					taskErrors[start/elementsPerTask] = fmt.Errorf("record %d: %w", firstIndex+uint64(position), err)
					return
				}
			}
		})
	}
	l.runTasks(tasks, len(records))
	return entries, errors.Join(taskErrors...)
}

func (l *Ledger) indexRecords(entries []record.Entry, firstIndex uint64) error {
	for position, entry := range entries {
		if err := l.indexRecord(entry, firstIndex+uint64(position)); err != nil {
			return err
		}
	}
	return nil
}
