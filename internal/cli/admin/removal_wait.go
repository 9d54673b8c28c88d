package admin

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/record"
)

// waitForEarlierAttempts follows a certified command. An attempt keeps the voters of its admission, so those in flight
// count each removed voter as a fault. The wait of one answer window keeps the operator's next step from adding further ones.
// It reports no error, because the command has taken effect.
func (s *Session) waitForEarlierAttempts(ctx context.Context, outcome Outcome, command record.AdminCommand) {
	if outcome.Event == nil || !slices.ContainsFunc(command.Changes, func(change cluster.Change) bool { return change.Action == cluster.RemoveReplica }) {
		return
	}
	policy, err := s.client.GetPolicy(ctx, outcome.Committee)
	if err != nil {
		return
	}
	timeout := policy.GetAnswerWindow()
	if deadline, exists := ctx.Deadline(); exists {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		status, err := s.client.GetAdminStatus(ctx, outcome.Committee)
		if err == nil && (status.UndecidedCount == 0 || status.RulesVersion < claim.AllBallotsRulesVersion) || !delay.Sleep(ctx, statusPollInterval) {
			return
		}
	}
}
