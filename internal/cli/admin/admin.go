// Package admin changes a running cluster with an admin key. Every operation first checks
// whether it has already taken effect, so it can be repeated after an interruption.
package admin

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// Outcome is the effect of an operation on one committee.
type Outcome struct {
	Committee int `json:"committee"`
	// Event is the certified admin record. It is nil if the committee needed no change.
	Event *verify.Event `json:"event,omitzero"`
	// IsProposed means that the command is signed and awaits the approval of other admins.
	IsProposed bool `json:"proposed,omitzero"`
}

// Session is a connection to the cluster of an admin directory.
type Session struct {
	config *deployment.AdminConfig
	client *client.Client
	// proposed holds the commands that await other admins.
	proposed []client.ApprovedCommand
}

// Open connects to the cluster of the admin directory.
func Open(directory string, logger *slog.Logger) (*Session, error) {
	config, err := deployment.LoadAdmin(directory)
	if err != nil {
		return nil, err
	}
	clusterClient, err := client.New(config.Cluster, config.Key, client.Options{EpochDirectory: directory, Logger: logger})
	if err != nil {
		return nil, err
	}
	return &Session{config: config, client: clusterClient}, nil
}

// Close closes the connections.
func (s *Session) Close() error { return s.client.Close() }

// SetPolicy makes document the policy of every committee, for claims admitted from then on.
func (s *Session) SetPolicy(ctx context.Context, document []byte) ([]Outcome, error) {
	policy, err := checker.ParsePolicy(document)
	if err != nil {
		return nil, err
	}
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionSetPolicy, Policy: policy.GetDocument()})
}

// SetRetention makes every committee drop the narratives and rationales from before horizon.
func (s *Session) SetRetention(ctx context.Context, horizon time.Time) ([]Outcome, error) {
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionSetRetention, Horizon: horizon.UTC()})
}

// ActivateRules activates a rules version although some replicas do not support it. Those stop.
func (s *Session) ActivateRules(ctx context.Context, version uint32) ([]Outcome, error) {
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: version})
}

// applyToAll returns the outcomes up to the first committee that fails.
func (s *Session) applyToAll(ctx context.Context, command record.AdminCommand) ([]Outcome, error) {
	var outcomes []Outcome
	for committee := range s.config.Cluster.Committees {
		outcome, err := s.applyCommand(ctx, committee, command)
		if err != nil {
			return outcomes, err
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// applyCommand executes command, or only signs it if other admins must approve it too.
func (s *Session) applyCommand(ctx context.Context, committee int, command record.AdminCommand) (Outcome, error) {
	outcome := Outcome{Committee: committee}
	isNeeded, err := s.checkCommand(ctx, committee, command)
	if isNeeded && s.NeedsApprovals() {
		var approved client.ApprovedCommand
		if approved, err = s.client.ProposeCommand(ctx, committee, command); err == nil {
			s.proposed, outcome.IsProposed = append(s.proposed, approved), true
		}
	} else if isNeeded {
		outcome.Event, err = s.client.Administer(ctx, committee, command)
	}
	if err != nil {
		return outcome, fmt.Errorf("%s on committee %d: %w", command.Action, committee, err)
	}
	return outcome, nil
}

// checkCommand reports whether command is safe and has not yet taken effect on committee.
func (s *Session) checkCommand(ctx context.Context, committee int, command record.AdminCommand) (isNeeded bool, err error) {
	status, err := s.readReplica(ctx, committee, command.Replica)
	if err != nil || isApplied(command, status) {
		return false, err
	}
	if command.Action == record.ActionReplaceReplica {
		err = s.checkQuorumSurvives(status, command.Replica)
	}
	return err == nil, err
}

func isApplied(command record.AdminCommand, status record.Status) bool {
	switch command.Action {
	case record.ActionSetPolicy:
		policy, err := checker.ParsePolicy(command.Policy)
		return err == nil && status.PolicyDigest == policy.GetDigest()
	case record.ActionAddClientKey:
		return bytes.Equal(findClientKey(status, command.Name), command.PublicKey)
	case record.ActionRevokeClientKey:
		return findClientKey(status, command.Name) == nil
	case record.ActionReinstateReplica:
		return status.Replicas[command.Replica].Standing != record.Excluded
	case record.ActionReplaceReplica:
		return status.Replicas[command.Replica].VerifierKey == command.VerifierKey
	case record.ActionSetRetention:
		return status.RetentionHorizon.Equal(command.Horizon)
	case record.ActionActivateRules:
		return status.RulesVersion == command.RulesVersion
	}
	return false
}
