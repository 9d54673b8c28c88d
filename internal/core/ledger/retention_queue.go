package ledger

import (
	"errors"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
)

// FindSubmittedBefore returns the first of the queue's recordIndexes whose claim a retention horizon of
// horizonMs may drop, or nil.
func (v *View) FindSubmittedBefore(recordIndexes []uint64, horizonMs int64) (found *uint64, err error) {
	for _, recordIndex := range recordIndexes {
		timeMs, err := v.readSubmissionTime(recordIndex)
		if err != nil && !errors.Is(err, auditlog.ErrDropped) {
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
func (v *View) readSubmissionTime(recordIndex uint64) (timeMs int64, err error) {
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
	if err == nil {
		timeMs, err = v.auditLog.ReadClaimTime(stored.ClaimLocation)
	}
	if !errors.Is(err, auditlog.ErrNotStored) || len(v.archiveURLs) == 0 {
		return timeMs, err
	}
	// The archive drops an evicted claim by the time of its decision.
	if entry, err = v.log.ReadEntry(recordIndex); err != nil {
		return 0, err
	}
	return entry.GetTime().UnixMilli(), nil
}
