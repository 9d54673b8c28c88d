// Package admin changes a running cluster with the admin key. Every operation first checks
// whether it has already taken effect, so it can be repeated after an interruption.
package admin

import (
	"context"
	"fmt"
	"log/slog"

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
}

// Session is a connection to the cluster of an admin directory.
type Session struct {
	config *deployment.AdminConfig
	client *client.Client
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
	command := record.AdminCommand{Action: record.ActionSetPolicy, Policy: policy.GetDocument()}
	return s.applyToAll(ctx, command, func(status record.Status) bool { return status.PolicyDigest == policy.GetDigest() })
}

// applyToAll returns the outcomes up to the first committee that fails.
func (s *Session) applyToAll(ctx context.Context, command record.AdminCommand, isApplied func(record.Status) bool) ([]Outcome, error) {
	var outcomes []Outcome
	for committee := range s.config.Cluster.Committees {
		outcome, err := s.applyCommand(ctx, committee, command, isApplied)
		if err != nil {
			return outcomes, err
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

func (s *Session) applyCommand(ctx context.Context, committee int, command record.AdminCommand, isApplied func(record.Status) bool) (Outcome, error) {
	outcome := Outcome{Committee: committee}
	status, err := s.client.GetCommitteeStatus(ctx, committee)
	if err == nil && !isApplied(status) {
		outcome.Event, err = s.client.Administer(ctx, committee, command)
	}
	if err != nil {
		return outcome, fmt.Errorf("%s on committee %d: %w", command.Action, committee, err)
	}
	return outcome, nil
}
