package ledger

import (
	"errors"

	"github.com/lorvane/quorate/claim"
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
// claim of the decision or late dissent at recordIndex.
func (v *View) readSubmissionTime(recordIndex uint64) (int64, error) {
	entry, err := v.readEntry(recordIndex)
	if err != nil {
		return 0, err
	}
	if dissent := entry.LateDissent; dissent != nil {
		contested, err := v.ListHistory(claim.GetOriginalID(dissent.ContestedClaimID), dissent.ContestedSequence, 1)
		if len(contested) == 0 || err != nil {
			return 0, errors.Join(ErrNoDecision, err)
		}
		recordIndex = contested[0]
	}
	stored, err := v.findTally(recordIndex)
	if err != nil {
		return 0, err
	}
	// The time of an entry is stored in its successor. A vote or the closed tally follows every decided claim.
	successor, err := v.archive.readStoredEntry(stored.ClaimLocation.GetArchiveIndex() + 1)
	return successor.GetPreviousTimeMs(), err
}
