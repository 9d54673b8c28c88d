package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/record"
)

// ChangeHistory erases the history of originalID, or adds or removes its legal hold, as action says.
func (s *Session) ChangeHistory(ctx context.Context, action, originalID string) ([]Outcome, error) {
	if err := claim.ValidateID(originalID); err != nil {
		return nil, err
	}
	outcome, err := s.applyCommand(ctx, s.config.Cluster.FindCommittee(originalID), record.AdminCommand{Action: action, ClaimID: originalID})
	if err != nil {
		return nil, err
	}
	return []Outcome{outcome}, nil
}

// checkHistoryCommand is checkCommand for an erasure or a legal hold. A rejection by the committee would void a proposal.
func (s *Session) checkHistoryCommand(ctx context.Context, committee int, command record.AdminCommand) (status record.Status, isNeeded bool, err error) {
	originalID := command.ClaimID
	if expectedID := claim.GetOriginalID(originalID); expectedID != originalID {
		return status, false, fmt.Errorf("%s is an amendment; the command applies to a whole history, so name its original claim, %s", originalID, expectedID)
	}
	if status, err = s.client.GetAdminStatus(ctx, committee); err != nil {
		return status, false, err
	}
	if !rules.GetNearestDefinition(status.RulesVersion).Histories.HasErasure {
		return status, false, fmt.Errorf("erasures and legal holds need rules version 5, and version %d is active; "+
			"upgrade the cluster and run quorate admin activate-rules", status.RulesVersion)
	}
	state, err := s.client.GetRetentionState(ctx, originalID)
	switch isHeld := state.LegalHold != nil; {
	case err != nil:
		return status, false, fmt.Errorf("%s: %w", originalID, err)
	case command.Action == record.ActionRemoveLegalHold:
		return status, isHeld, nil
	case command.Action == record.ActionAddLegalHold && state.Erasure != nil:
		return status, false, fmt.Errorf("%s is already erased", originalID)
	case command.Action == record.ActionAddLegalHold:
		return status, !isHeld, nil
	case isHeld:
		return status, false, fmt.Errorf("%s has a legal hold; run quorate admin remove-legal-hold first", originalID)
	}
	return status, state.Erasure == nil, nil
}

// checkLegalHolds refuses a horizon that would drop the text of a held history.
func (s *Session) checkLegalHolds(ctx context.Context, horizon time.Time) error {
	originalID, err := s.client.FindHeldBefore(ctx, horizon)
	if err != nil || originalID == "" {
		return err
	}
	return fmt.Errorf("%s has a legal hold and is older than the horizon; choose an earlier horizon, or run quorate admin remove-legal-hold", originalID)
}
