package query

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// FindSubmittedBefore returns the first of the queue's recordIndexes that rests on a claim which a retention horizon of
// horizonMs may drop, or nil.
func (v *View) FindSubmittedBefore(recordIndexes []uint64, horizonMs int64) (found *uint64, err error) {
	for _, recordIndex := range recordIndexes {
		firstIndex, err := v.findFirstUnsettled(recordIndex)
		if err != nil {
			return nil, err
		}
		timeMs, err := v.readSubmissionTime(firstIndex)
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

// findFirstUnsettled returns, of the records since the history of recordIndex last needed no person, the one about the oldest decision.
// The dissent that holds a commit can be that of any of them.
func (v *View) findFirstUnsettled(recordIndex uint64) (firstIndex uint64, err error) {
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil {
		return 0, err
	}
	claimID, sequence, _ := entry.GetHistoryPosition()
	firstIndex, firstSequence := recordIndex, getDecisionSequence(entry)
	for ; sequence > 1; sequence-- {
		indexes, err := v.ListHistory(claim.GetOriginalID(claimID), sequence-1, 1)
		if len(indexes) == 0 || err != nil {
			return 0, errors.Join(recordlog.ErrNoDecision, err)
		}
		if entry, err = v.log.ReadEntry(indexes[0]); err != nil {
			return 0, err
		}
		if entry.GetQueueCause() == "" && (entry.Decision == nil || entry.Decision.Hold != claim.AwaitingBallots) {
			break
		}
		if decisionSequence := getDecisionSequence(entry); entry.GetQueueCause() != "" && decisionSequence < firstSequence {
			firstIndex, firstSequence = indexes[0], decisionSequence
		}
	}
	return firstIndex, nil
}

// getDecisionSequence returns the sequence of the decision that a record of a history is about.
func getDecisionSequence(entry record.Entry) uint64 {
	switch {
	case entry.LateDissent != nil:
		return entry.LateDissent.ContestedSequence
	case entry.Finalization != nil:
		return entry.Finalization.DecisionSequence
	}
	_, sequence, _ := entry.GetHistoryPosition()
	return sequence
}

// readSubmissionTime returns the time, in Unix milliseconds, that retention compares with its horizon for the
// claim of the decision, finalization or late dissent at recordIndex.
func (v *View) readSubmissionTime(recordIndex uint64) (timeMs int64, err error) {
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil {
		return 0, err
	}
	if entry.Decision == nil {
		claimID, _, _ := entry.GetHistoryPosition()
		decisionIndexes, err := v.ListHistory(claim.GetOriginalID(claimID), getDecisionSequence(entry), 1)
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

// FindHeldBefore returns the index of the first decision of a held history that a retention horizon of horizonMs may drop, or nil.
func (v *View) FindHeldBefore(horizonMs int64) (*uint64, error) {
	for _, hold := range v.legalHolds {
		timeMs, err := v.readSubmissionTime(hold.FirstRecordIndex)
		if errors.Is(err, auditlog.ErrDropped) {
			timeMs = hold.FirstTimeMs
		} else if err != nil {
			return nil, err
		}
		if timeMs < horizonMs {
			return new(hold.FirstRecordIndex), nil
		}
	}
	return nil, nil
}

// checkErasure returns auditlog.ErrErased if entry belongs to an erased history.
func (v *View) checkErasure(entry record.Entry) error {
	claimID, _, isInHistory := entry.GetHistoryPosition()
	if !isInHistory {
		return nil
	}
	state, err := v.LookupErasure(claimID)
	if err == nil && state.ErasureRecordIndex != nil {
		return auditlog.ErrErased
	}
	return err
}

// LookupErasure is Lookup for the field ErasureRecordIndex alone.
func (v *View) LookupErasure(claimID string) (*wire.ClaimState, error) {
	if v.erasedHistoryCount == 0 {
		return &wire.ClaimState{}, nil
	}
	history, err := v.readClaim(claim.GetOriginalID(claimID))
	if history.row == nil || err != nil {
		return &wire.ClaimState{}, err
	}
	return &wire.ClaimState{ErasureRecordIndex: history.row.ErasureRecordIndex}, nil
}

// ListErasedSubmissions returns the indexes of the claims and resolutions of batch that belong to an erased history.
// A blind review has no text, and is never listed.
func (v *View) ListErasedSubmissions(batch *wire.SubmissionBatch) (indexes []uint32, err error) {
	if v.erasedHistoryCount == 0 {
		return nil, nil
	}
	for index, submission := range batch.GetSubmissions() {
		document := submission.Resolution
		if len(document) == 0 {
			document = submission.Claim
		}
		var target struct {
			ClaimID string `json:"claim_id"`
		}
		if json.Unmarshal(document, &target) != nil || claim.ValidateID(target.ClaimID) != nil {
			continue
		}
		state, err := v.LookupErasure(target.ClaimID)
		if err != nil {
			return nil, err
		} else if state.ErasureRecordIndex != nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes, nil
}

// GetOldestLegalHoldTime returns the time of the oldest decision under a legal hold, which no retention horizon can pass.
func (v *View) GetOldestLegalHoldTime() (oldest time.Time, hasHold bool) {
	if len(v.legalHolds) == 0 {
		return oldest, false
	}
	return time.UnixMilli(slices.MinFunc(v.legalHolds, func(left, right *wire.LegalHold) int {
		return cmp.Compare(left.FirstTimeMs, right.FirstTimeMs)
	}).FirstTimeMs), true
}
