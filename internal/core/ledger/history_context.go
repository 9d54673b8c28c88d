package ledger

import (
	"github.com/lorvane/quorate/claim"
)

// readHistoryContext returns what the policy's rules see of the history of claimID, whose state
// is given. The attempts that claimID already has must be the newest entries of the history.
//
// It reads records and pending tallies only, because a node may lack parts of the archive.
func (l *Ledger) readHistoryContext(claimID string, state claimState) (pinned claim.HistoryContext, err error) {
	originalID := claim.GetOriginalID(claimID)
	if claimID == originalID {
		return pinned, nil
	}
	history := state.history
	pinned.OwedCents = history.GetAwardedCents()
	if pending := l.pendingByClaimID[originalID]; pending != nil {
		pinned.Original = pending.facts.GetSummary()
	} else if pinned.Original, err = l.readTerms(history.Attempts[len(history.Attempts)-1].RecordIndex); err != nil {
		return pinned, err
	}
	if queue := l.pendingHistories[originalID]; queue != nil {
		pinned.Previous = queue.last.facts.GetSummary()
		return pinned, nil
	}
	previousIndex, err := l.findHistoryRecord(originalID, history.DecidedCount-uint64(len(state.Attempts)))
	if err != nil {
		return pinned, err
	}
	pinned.Previous, err = l.readTerms(previousIndex)
	return pinned, err
}

// readTerms returns the terms in a decision or a resolution. They are zero under rules version 1.
func (l *Ledger) readTerms(recordIndex uint64) (claim.Summary, error) {
	entry, err := l.readEntry(recordIndex)
	switch {
	case err != nil:
		return claim.Summary{}, err
	case entry.Resolution != nil:
		return entry.Resolution.Terms, nil
	}
	return entry.Decision.Terms, nil
}
