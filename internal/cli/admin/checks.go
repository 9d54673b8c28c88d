package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/record"
)

const (
	// maxCertifiedTimeLag exceeds the interval between the commits of an idle committee.
	maxCertifiedTimeLag = 20 * time.Second
	statusPollInterval  = 100 * time.Millisecond
)

// checkCommand reports whether command is safe and has not yet taken effect on committee, according to status.
func (s *Session) checkCommand(ctx context.Context, committee int, command record.AdminCommand) (status record.Status, isNeeded bool, err error) {
	if command.IsHistoryCommand() {
		return s.checkHistoryCommand(ctx, committee, command)
	}
	for {
		if status, err = s.readReplica(ctx, committee, command.Replica); err != nil || isApplied(command, status) {
			return status, false, err
		}
		// Each committee has its own certified time, so one could accept a recent horizon and the next reject it.
		if s.isProposing || command.Action != record.ActionSetRetention || command.Horizon.UnixMilli() <= status.Time.UnixMilli() {
			break
		}
		if age := time.Since(command.Horizon); age < 0 || age > maxCertifiedTimeLag || !delay.Sleep(ctx, statusPollInterval) {
			return status, false, fmt.Errorf("horizon is after the certified time, %s", status.Time.Format(time.RFC3339Nano))
		}
	}
	if err = s.checkChange(ctx, command, status); err == nil && command.Action == record.ActionReplaceReplica {
		err = s.checkQuorumSurvives(status, command.Replica)
	} else if err == nil && command.Action == record.ActionChangeMembership {
		err = s.checkMembershipChange(ctx, status, command.Changes)
	}
	return status, err == nil, err
}

// checkChange returns the reason to refuse command, which must not have taken effect in status.
func (s *Session) checkChange(ctx context.Context, command record.AdminCommand, status record.Status) error {
	if err := predictRejection(command, status); err != nil {
		return err
	}
	if command.Action == record.ActionSetRetention && status.LegalHoldCount > 0 {
		if err := s.checkLegalHolds(ctx, command.Horizon); err != nil {
			return err
		}
	}
	return s.checkKeyRoles(ctx, command, status)
}

// predictRejection covers the causes of a rejection that depend on the committee. command must not have taken effect.
func predictRejection(command record.AdminCommand, status record.Status) error {
	switch command.Action {
	case record.ActionReplaceReplica:
		if replica := status.Replicas[command.Replica]; replica.VerifierKey == command.VerifierKey {
			return fmt.Errorf("replica %d already has this key, with address %s; to use address %s, replace the replica with another key, "+
				"or write that address into every cluster.json", command.Replica, replica.Address, command.Address)
		}
	case record.ActionSetRetention:
		if command.Horizon.Before(status.RetentionHorizon) {
			return fmt.Errorf("horizon is before the current horizon, %s", status.RetentionHorizon.Format(time.RFC3339Nano))
		}
	case record.ActionAddClientKey:
		for _, key := range status.ClientKeys {
			if key.Name == command.Name || bytes.Equal(key.PublicKey, command.PublicKey) {
				return fmt.Errorf("client key %q already has that name or that public key", key.Name)
			}
		}
	case record.ActionActivateRules:
		if command.RulesVersion < status.RulesVersion {
			return fmt.Errorf("rules_version %d is not above the active version %d", command.RulesVersion, status.RulesVersion)
		}
		supporters := slices.DeleteFunc(status.ListVoters(), func(replica record.ReplicaStatus) bool {
			return replica.Standing == record.Excluded || replica.MaxRulesVersion < command.RulesVersion
		})
		if quorum := cluster.ComputeQuorum(len(status.ListVoters())); len(supporters) < quorum {
			return fmt.Errorf("rules_version %d is supported by %d replicas; %d are required", command.RulesVersion, len(supporters), quorum)
		}
	}
	return nil
}

// waitUntilDecided returns once the client's certified log has the decision of every attempt that committee has admitted before horizon.
// It does not wait for a horizon after the certified time, which the committee rejects.
func (s *Session) waitUntilDecided(ctx context.Context, committee int, horizon time.Time) error {
	status, err := s.client.GetAdminStatus(ctx, committee)
	for ; err == nil && !status.DecidedUntil.IsZero() && status.DecidedUntil.UnixMilli() < horizon.UnixMilli(); status, err = s.client.GetAdminStatus(ctx, committee) {
		if status.Time.UnixMilli() < horizon.UnixMilli() || !delay.Sleep(ctx, statusPollInterval) {
			return ctx.Err()
		}
	}
	for err == nil {
		if size, err := s.client.GetLogSize(ctx, committee); err != nil || size >= status.LogSize {
			return err
		} else if !delay.Sleep(ctx, statusPollInterval) {
			return ctx.Err()
		}
	}
	return err
}

// checkQueue refuses a horizon that would drop the data of a claim that still waits for a person. An attempt in flight can
// have rationales before the horizon and then need a person too, so it first waits for the decisions of those.
func (s *Session) checkQueue(ctx context.Context, horizon time.Time) error {
	for committee := range s.config.Cluster.Committees {
		if s.isProposing {
			break // ApplyProposal repeats this check.
		}
		if err := s.waitUntilDecided(ctx, committee, horizon); err != nil {
			return fmt.Errorf("a claim that is older than the horizon may be undecided, and may then need a person; "+
				"repeat the command, or pass --drop-queued to set-retention: %w", err)
		}
	}
	claimID, err := s.client.FindQueuedBefore(ctx, horizon)
	if err != nil || claimID == "" {
		return err
	}
	return fmt.Errorf("claim %s is older than the horizon, or rests on a decision that is, and still needs a person or awaits ballots; "+
		"resolve the old items of quorate queue and end the old waits, or pass --drop-queued to set-retention", claimID)
}

// readStatuses returns the current status of every committee.
func (s *Session) readStatuses(ctx context.Context) (statuses []record.Status, err error) {
	statuses = make([]record.Status, len(s.config.Cluster.Committees))
	for committee := range statuses {
		if statuses[committee], err = s.client.GetAdminStatus(ctx, committee); err != nil {
			return nil, err
		}
	}
	return statuses, nil
}

// reconcileFailure returns nil if command has taken effect although its execution has returned err. The equal
// command of an interrupted process can execute first.
func (s *Session) reconcileFailure(ctx context.Context, outcome *Outcome, command record.AdminCommand, err error) error {
	if err == nil {
		return nil
	}
	if command.IsHistoryCommand() {
		if _, isNeeded, checkErr := s.checkHistoryCommand(ctx, outcome.Committee, command); checkErr == nil && !isNeeded {
			outcome.Event = nil
			return nil
		}
	} else if status, statusErr := s.readReplica(ctx, outcome.Committee, command.Replica); statusErr == nil && isApplied(command, status) {
		outcome.Event = nil
		return nil
	}
	return describeFailure(command, outcome.Committee, err)
}

func describeFailure(command record.AdminCommand, committee int, err error) error {
	return fmt.Errorf("%s on committee %d: %w", command.Action, committee, err)
}

// describePartialEffect adds to err the committees on which its command is in force.
func describePartialEffect(err error, outcomes []Outcome) error {
	var committees []int
	for _, outcome := range outcomes {
		if !outcome.IsProposed {
			committees = append(committees, outcome.Committee)
		}
	}
	if committees == nil {
		return err
	}
	return fmt.Errorf("%w; the change is in force on committees %v, so repeat the command until it succeeds", err, committees)
}
