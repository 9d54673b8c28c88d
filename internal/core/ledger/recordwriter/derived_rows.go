package recordwriter

import (
	"fmt"

	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/record"
)

// IndexRecord updates every row that is derived from the log. Execution, state transfer and
// RebuildRows all call it, for each record in order, so the rows follow from the records alone.
func (w *Writer) IndexRecord(entry record.Entry, recordIndex uint64) error {
	switch {
	case entry.Decision != nil || entry.Resolution != nil || entry.LateDissent != nil || entry.Finalization != nil:
		return w.index.IndexHistoryRecord(entry, recordIndex)
	case entry.LateBallots != nil:
		return w.index.IndexLateBallots(entry.LateBallots.Ballots)
	case entry.Admin != nil && entry.Admin.Applied && entry.Admin.Command.IsHistoryCommand():
		return w.index.IndexHistoryCommand(&entry.Admin.Command, recordIndex)
	case entry.Review != nil:
		return w.index.IndexBlindReview(entry.Review.ClaimID, recordIndex)
	case entry.Rules != nil:
		return replicated.CheckRulesVersion(entry.Rules.Version)
	case entry.Admin != nil && entry.Admin.Applied && entry.Admin.Command.Action == record.ActionSetPolicy:
		policy, err := w.policies.Parse(entry.Admin.Command.Policy)
		if err != nil {
			return fmt.Errorf("record %d: %w", recordIndex, err)
		}
		return w.policies.Save(policy, recordIndex)
	}
	return nil
}
