package ledger

import (
	"fmt"

	"github.com/lorvane/quorate/record"
)

// indexRecord updates every row that is derived from the log. Execution, state transfer and
// RebuildRows all call it, for each record in order, so the rows follow from the records alone.
func (l *Ledger) indexRecord(entry record.Entry, recordIndex uint64) error {
	switch {
	case entry.Decision != nil || entry.Resolution != nil || entry.LateDissent != nil || entry.Finalization != nil:
		return l.index.IndexHistoryRecord(entry, recordIndex)
	case entry.LateBallots != nil:
		return l.index.IndexLateBallots(entry.LateBallots.Ballots)
	case entry.Admin != nil && entry.Admin.Applied && entry.Admin.Command.IsHistoryCommand():
		return l.index.IndexHistoryCommand(&entry.Admin.Command, recordIndex)
	case entry.Review != nil:
		return l.index.IndexBlindReview(entry.Review.ClaimID, recordIndex)
	case entry.Rules != nil:
		return checkRulesVersion(entry.Rules.Version)
	case entry.Admin != nil && entry.Admin.Applied && entry.Admin.Command.Action == record.ActionSetPolicy:
		policy, err := l.parsePolicy(entry.Admin.Command.Policy)
		if err != nil {
			return fmt.Errorf("record %d: %w", recordIndex, err)
		}
		return l.storePolicy(policy, recordIndex)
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
	l.publisher.invalidateRows()
	return l.index.CommitChanges()
}
