package admin

import (
	"context"
	"fmt"
	"slices"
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
	command := record.AdminCommand{Action: action, ClaimID: originalID}
	outcome, err := s.applyCommand(ctx, s.config.Cluster.FindCommittee(originalID), command)
	if err != nil {
		return nil, err
	}
	err = s.reportHistoryCommand(ctx, &outcome, command)
	return []Outcome{outcome}, err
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
	case command.Action == record.ActionAddLegalHold && !isHeld:
		err := s.checkHoldProtects(ctx, originalID, status.RetentionHorizon)
		return status, err == nil, err
	case command.Action == record.ActionAddLegalHold:
		return status, false, nil
	case isHeld:
		return status, false, fmt.Errorf("%s has a legal hold; run quorate admin remove-legal-hold first", originalID)
	}
	return status, state.Erasure == nil, nil
}

// checkHoldProtects refuses a hold on a history whose texts all precede horizon. It would only stop retention.
func (s *Session) checkHoldProtects(ctx context.Context, originalID string, horizon time.Time) error {
	droppedIDs, keptCount, err := s.listDroppedClaims(ctx, originalID, horizon)
	if len(droppedIDs) > 0 && keptCount == 0 {
		return fmt.Errorf("%s precedes the retention horizon %s, so a hold cannot keep its text from being dropped", originalID, horizon.Format(time.RFC3339))
	}
	return err
}

// warnOfDroppedTexts follows the hold, which keeps the horizon from advancing further.
func (s *Session) warnOfDroppedTexts(ctx context.Context, committee int, originalID string) error {
	status, err := s.client.GetAdminStatus(ctx, committee)
	if err != nil {
		return err
	}
	droppedIDs, _, err := s.listDroppedClaims(ctx, originalID, status.RetentionHorizon)
	if len(droppedIDs) > 0 {
		s.logger.Warn("the hold does not keep the claims and notes before the retention horizon from being dropped", "claim_ids", droppedIDs, "horizon", status.RetentionHorizon)
	}
	return err
}

// listDroppedClaims returns the claim IDs of the decisions and resolutions of a history that were submitted before horizon.
// keptCount is the number of records that are not older than horizon, whose text a hold may still save.
func (s *Session) listDroppedClaims(ctx context.Context, originalID string, horizon time.Time) (droppedIDs []string, keptCount int, err error) {
	if horizon.IsZero() {
		return nil, 0, nil
	}
	history, err := s.client.GetFullHistory(ctx, originalID)
	if err != nil {
		return nil, 0, err
	}
	addRecord := func(claimID string, submissionTime, recordTime time.Time) {
		if submissionTime.Before(horizon) && !slices.Contains(droppedIDs, claimID) {
			droppedIDs = append(droppedIDs, claimID)
		}
		if !recordTime.Before(horizon) {
			keptCount++
		}
	}
	for _, result := range history.Results {
		decided, submissionTime := result.Decision, result.Decision.Time
		if timing := decided.Timing; timing != nil {
			submissionTime = timing.AdmissionTime.Add(-time.Duration(timing.LineMilliseconds) * time.Millisecond)
		}
		addRecord(decided.ClaimID, submissionTime, decided.Time)
	}
	for _, event := range history.Resolutions {
		addRecord(event.Record.Resolution.ClaimID, event.Record.Time, event.Record.Time)
	}
	return droppedIDs, keptCount, nil
}

// checkLegalHolds refuses a horizon that would drop the text of a held history.
func (s *Session) checkLegalHolds(ctx context.Context, horizon time.Time) error {
	originalID, err := s.client.FindHeldBefore(ctx, horizon)
	if err != nil || originalID == "" {
		return err
	}
	return fmt.Errorf("%s has a legal hold and is older than the horizon; choose an earlier horizon, or run quorate admin remove-legal-hold", originalID)
}
