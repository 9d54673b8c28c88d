package admin

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// applyHistoryCommand changes nothing if it returns a rejection. err is a storage failure.
func (e *Executor) applyHistoryCommand(command *record.AdminCommand) (rejection, err error) {
	originalID := command.ClaimID
	if claim.ValidateID(originalID) != nil || claim.GetOriginalID(originalID) != originalID {
		return errors.New("claim_id must be the ID of an original claim"), nil
	}
	state, err := e.histories.ReadClaimState(originalID)
	holdIndex := slices.IndexFunc(e.state.LegalHolds, func(hold *wire.LegalHold) bool { return hold.OriginalId == originalID })
	switch {
	case err != nil:
		return nil, err
	case state.History == nil:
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
		return e.addLegalHold(originalID, state.History.Attempts[0].RecordIndex)
	}
	if rejection = e.checkSettled(originalID, state); rejection == nil {
		e.state.ErasedHistoryCount, e.HasErased = e.state.ErasedHistoryCount+1, true
	}
	return rejection, nil
}

// checkSettled returns nil if no model, late voter or adjuster still needs the text of the history.
func (e *Executor) checkSettled(originalID string, state histories.ClaimState) error {
	switch {
	case state.AdmittedCount > state.DecidedCount || e.queue.HasHistory(originalID):
		return fmt.Errorf("%s has an undecided attempt; repeat the command after its decision", originalID)
	case state.History.QueueCause != "":
		return fmt.Errorf("%s is in the queue; resolve it first", originalID)
	case state.History.WaitingCount > 0:
		return fmt.Errorf("%s has a payment that awaits ballots; repeat the command after its finalization", originalID)
	}
	for open := range e.tallies.Iterate {
		if open.GetOriginalID() == originalID {
			return fmt.Errorf("%s still takes ballots; repeat the command after the expiry of its attempt", originalID)
		}
	}
	return nil
}

func (e *Executor) addLegalHold(originalID string, firstRecordIndex uint64) (rejection, err error) {
	if limit := e.state.GetRules().Histories.MaxLegalHolds; len(e.state.LegalHolds) >= limit {
		return fmt.Errorf("the committee has reached its limit of %d legal holds", limit), nil
	}
	first, err := e.log.ReadEntry(firstRecordIndex)
	if err != nil {
		return nil, err
	}
	e.state.LegalHolds = append(e.state.LegalHolds, &wire.LegalHold{
		OriginalId: originalID, FirstRecordIndex: firstRecordIndex, FirstTimeMs: max(0, first.GetTime().UnixMilli()),
	})
	return nil, nil
}

// checkLegalHolds refuses a horizon after the first decision of a held history. The time of its submission
// is not replicated state, so the admin's client checks that with View.FindHeldBefore.
func (e *Executor) checkLegalHolds(horizonMs int64) error {
	for _, hold := range e.state.LegalHolds {
		if hold.FirstTimeMs < horizonMs {
			return fmt.Errorf("%s has a legal hold and is older than the horizon", hold.OriginalId)
		}
	}
	return nil
}
