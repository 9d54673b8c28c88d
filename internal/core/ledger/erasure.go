package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const noteSaltDomain = "quorate/note-salt/v1\x00"

// separateResolutionText moves the note of resolution to the audit log, with the claim of an overturn. The salt
// follows from the client's signature, which nobody else can predict and which the audit log does not keep.
func (e *execution) separateResolutionText(resolution *record.Resolution, source submissionSource) {
	text := &wire.SubmissionText{}
	if resolution.Overturns {
		text.Claim = source.Claim
	}
	if resolution.Note != "" && e.GetRules().Histories.HasErasure {
		salt := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(noteSaltDomain+string(source.batch.Signature)), source.index))
		note := record.Note{Text: resolution.Note, Salt: salt}
		text.Note, text.NoteSalt, resolution.Note, resolution.NoteDigest = note.Text, salt[:], "", note.ComputeDigest()
	}
	if resolution.HasText() {
		e.auditLog.AddSubmission(source.location, source.index, resolution.ClaimID, text)
	}
}

func newErasedRefusal(status wire.AdmissionStatus) *wire.Receipt {
	return newFieldRefusal(status, &claim.FieldError{Field: "claim_id", Problem: "belongs to an erased history, which takes no further claim or resolution"})
}

// applyHistoryCommand changes nothing if it returns a rejection. err is a storage failure.
func (e *execution) applyHistoryCommand(command *record.AdminCommand) (rejection, err error) {
	originalID := command.ClaimID
	if claim.ValidateID(originalID) != nil || claim.GetOriginalID(originalID) != originalID {
		return errors.New("claim_id must be the ID of an original claim"), nil
	}
	state, err := e.readClaimState(originalID)
	holdIndex := slices.IndexFunc(e.state.LegalHolds, func(hold *wire.LegalHold) bool { return hold.OriginalId == originalID })
	switch {
	case err != nil:
		return nil, err
	case state.history == nil:
		return fmt.Errorf("%s has no decision", originalID), nil
	case state.ErasureRecordIndex != nil:
		return fmt.Errorf("%s is already erased", originalID), nil
	case command.Action == record.ActionRemoveLegalHold && holdIndex < 0:
		return fmt.Errorf("%s has no legal hold", originalID), nil
	case command.Action == record.ActionRemoveLegalHold:
		// Views share the slice.
		e.state.LegalHolds = slices.Concat(e.state.LegalHolds[:holdIndex], e.state.LegalHolds[holdIndex+1:])
		return nil, nil
	case holdIndex >= 0:
		return fmt.Errorf("%s has a legal hold", originalID), nil
	case command.Action == record.ActionAddLegalHold:
		return e.addLegalHold(originalID, state.history.Attempts[0].RecordIndex)
	}
	if rejection = e.checkSettled(originalID, state); rejection == nil {
		e.state.ErasedHistoryCount, e.hasErased = e.state.ErasedHistoryCount+1, true
	}
	return rejection, nil
}

// checkSettled returns nil if no model, late voter or adjuster still needs the text of the history.
func (l *Ledger) checkSettled(originalID string, state claimState) error {
	switch {
	case state.AdmittedCount > state.DecidedCount || l.admissionQueue.hasHistory(originalID):
		return fmt.Errorf("%s has an undecided attempt; repeat the command after its decision", originalID)
	case state.history.QueueCause != "":
		return fmt.Errorf("%s is in the queue; resolve it first", originalID)
	case state.history.WaitingCount > 0:
		return fmt.Errorf("%s has a payment that awaits ballots; repeat the command after its finalization", originalID)
	}
	for open := range l.iterateTallies {
		if open.getOriginalID() == originalID {
			return fmt.Errorf("%s still takes ballots; repeat the command after the expiry of its attempt", originalID)
		}
	}
	return nil
}

func (l *Ledger) addLegalHold(originalID string, firstRecordIndex uint64) (rejection, err error) {
	if limit := l.GetRules().Histories.MaxLegalHolds; len(l.state.LegalHolds) >= limit {
		return fmt.Errorf("the committee has reached its limit of %d legal holds", limit), nil
	}
	first, err := l.log.ReadEntry(firstRecordIndex)
	if err != nil {
		return nil, err
	}
	l.state.LegalHolds = append(l.state.LegalHolds, &wire.LegalHold{
		OriginalId: originalID, FirstRecordIndex: firstRecordIndex, FirstTimeMs: max(0, first.GetTime().UnixMilli()),
	})
	return nil, nil
}

// checkLegalHolds refuses a horizon after the first decision of a held history. The time of its submission
// is not replicated state, so the admin's client checks that with View.FindHeldBefore.
func (l *Ledger) checkLegalHolds(horizonMs int64) error {
	for _, hold := range l.state.LegalHolds {
		if hold.FirstTimeMs < horizonMs {
			return fmt.Errorf("%s has a legal hold and is older than the horizon", hold.OriginalId)
		}
	}
	return nil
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

// GetOldestLegalHoldTime returns the time of the oldest decision under a legal hold, which no retention horizon can pass.
func (v *View) GetOldestLegalHoldTime() (oldest time.Time, hasHold bool) {
	if len(v.legalHolds) == 0 {
		return oldest, false
	}
	return time.UnixMilli(slices.MinFunc(v.legalHolds, func(left, right *wire.LegalHold) int {
		return cmp.Compare(left.FirstTimeMs, right.FirstTimeMs)
	}).FirstTimeMs), true
}

// checkErasure returns auditlog.ErrErased if entry belongs to an erased history.
func (v *View) checkErasure(entry record.Entry) error {
	claimID, _, isInHistory := entry.GetHistoryPosition()
	if !isInHistory || v.erasedHistoryCount == 0 {
		return nil
	}
	history, err := v.readClaim(claim.GetOriginalID(claimID))
	if err == nil && history.row != nil && history.row.ErasureRecordIndex != nil {
		return auditlog.ErrErased
	}
	return err
}
