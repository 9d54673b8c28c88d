package ledger

import (
	"errors"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
)

// FindSubmittedBefore returns the first of the queue's recordIndexes whose claim a retention horizon of
// horizonMs may drop, or nil.
func (v *View) FindSubmittedBefore(recordIndexes []uint64, horizonMs int64) (found *uint64, err error) {
	for _, recordIndex := range recordIndexes {
		timeMs, err := v.readSubmissionTime(recordIndex)
		if err != nil && !errors.Is(err, ErrDropped) {
			return nil, err
		}
		if err != nil || timeMs < horizonMs {
			found = &recordIndex
			break
		}
	}
	return found, nil
}

// readSubmissionTime returns the time, in Unix milliseconds, that retention compares with its horizon for the
// claim of the decision, finalization or late dissent at recordIndex.
func (v *View) readSubmissionTime(recordIndex uint64) (int64, error) {
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil {
		return 0, err
	}
	if entry.Decision == nil {
		claimID, sequence, _ := entry.GetHistoryPosition()
		if entry.LateDissent != nil {
			sequence = entry.LateDissent.ContestedSequence
		} else if entry.Finalization != nil {
			sequence = entry.Finalization.DecisionSequence
		}
		decisionIndexes, err := v.ListHistory(claim.GetOriginalID(claimID), sequence, 1)
		if len(decisionIndexes) == 0 || err != nil {
			return 0, errors.Join(recordlog.ErrNoDecision, err)
		}
		recordIndex = decisionIndexes[0]
	}
	stored, err := v.findTally(recordIndex)
	if err != nil {
		return 0, err
	}
	// The time of an entry is stored in its successor. A vote or the closed tally follows every decided claim.
	successor, err := v.archive.readStoredEntry(stored.ClaimLocation.GetArchiveIndex() + 1)
	return successor.GetPreviousTimeMs(), err
}

// findFirstWaitingIndex returns an archive index up to end that precedes the claim of every waiting commit, which a
// late voter must read. Each of those claims was open when that of the oldest commit was ordered, or followed it.
func (a *archive) findFirstWaitingIndex(end uint64) (uint64, error) {
	oldest, err := a.index.FindOldestWaitingCommit(a.log.GetSize())
	if oldest == nil {
		return end, err
	}
	oldestIndex := *oldest
	stored, err := a.readArchivedTally(oldestIndex)
	for open := range a.iterateTallies {
		if open.RecordIndex != nil && *open.RecordIndex == oldestIndex {
			stored, err = open.Tally, nil
		}
	}
	if err != nil {
		return 0, err
	}
	claimIndex := stored.ClaimLocation.GetArchiveIndex()
	entry, err := a.readStoredEntry(claimIndex)
	return min(end, claimIndex-entry.GetNeededPredecessorCount()), err
}
