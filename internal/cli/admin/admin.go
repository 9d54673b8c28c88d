// Package admin changes a running cluster with an admin key. Every operation first checks
// whether it has already taken effect, so it can be repeated after an interruption.
package admin

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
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
	// While isProposing is set, operations only sign their commands and add them to proposed.
	isProposing bool
	proposed    []client.ApprovedCommand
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

// SetRetention makes every committee drop the narratives and rationales from before horizon. Unless
// dropsQueued is set, it refuses while a claim from before horizon still waits for a person.
func (s *Session) SetRetention(ctx context.Context, horizon time.Time, dropsQueued bool) ([]Outcome, error) {
	if !dropsQueued {
		if claimID, err := s.client.FindQueuedBefore(ctx, horizon); err != nil {
			return nil, err
		} else if claimID != "" {
			return nil, fmt.Errorf("claim %s is older than the horizon and still needs a person, who would lose its narrative and votes; "+
				"resolve the old items of quorate queue, or pass --drop-queued", claimID)
		}
	}
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionSetRetention, Horizon: horizon.UTC()})
}

// ActivateRules activates a rules version. The replicas that do not support it stop, so it refuses while one of
// them is running, unless stopsOldNodes is set. The committee's own check counts f supporters that may lie.
func (s *Session) ActivateRules(ctx context.Context, version uint32, stopsOldNodes bool) ([]Outcome, error) {
	for committee := 0; committee < len(s.config.Cluster.Committees) && !stopsOldNodes; committee++ {
		status, err := s.readReplica(ctx, committee, 0)
		if err != nil {
			return nil, err
		}
		if err := checkRulesSupport(status, version); err != nil {
			return nil, err
		}
	}
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: version})
}

func checkRulesSupport(status record.Status, version uint32) error {
	var indexes []int
	for _, replica := range status.Replicas {
		if replica.Responsive && replica.MaxRulesVersion < version && version > status.RulesVersion {
			indexes = append(indexes, replica.Index)
		}
	}
	if len(indexes) > 0 {
		return fmt.Errorf("replicas %v of committee %d do not report support for rules version %d and would stop; upgrade them, or pass --stop-old-nodes",
			indexes, status.Committee, version)
	}
	return nil
}

// SetAdmins replaces the admin keys and their threshold on every committee.
func (s *Session) SetAdmins(ctx context.Context, admins cluster.Admins) ([]Outcome, error) {
	if err := admins.Validate(); err != nil {
		return nil, err
	}
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionSetAdmins, Admins: &admins})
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

// applyCommand calls issueCommand unless command is unsafe or has already taken effect.
func (s *Session) applyCommand(ctx context.Context, committee int, command record.AdminCommand) (Outcome, error) {
	if isNeeded, err := s.checkCommand(ctx, committee, command); !isNeeded {
		return Outcome{Committee: committee}, err
	}
	return s.issueCommand(ctx, committee, command)
}

// issueCommand executes command, or only signs it if other admins must approve it too.
func (s *Session) issueCommand(ctx context.Context, committee int, command record.AdminCommand) (outcome Outcome, err error) {
	outcome.Committee = committee
	if s.isProposing {
		var approved client.ApprovedCommand
		if approved, err = s.client.ProposeCommand(ctx, committee, command); err == nil {
			s.proposed, outcome.IsProposed = append(s.proposed, approved), true
		}
	} else {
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
		// The command holds the canonical document, which a proposal file indents.
		document := command.Policy.Clone()
		return document.Canonicalize() == nil && status.PolicyDigest == sha256.Sum256(document)
	case record.ActionAddClientKey:
		return bytes.Equal(findClientKey(status, command.Name), command.PublicKey)
	case record.ActionRevokeClientKey:
		return findClientKey(status, command.Name) == nil
	case record.ActionReinstateReplica:
		return status.Replicas[command.Replica].Standing != record.Excluded
	case record.ActionReplaceReplica:
		return status.Replicas[command.Replica].VerifierKey == command.VerifierKey
	case record.ActionSetAdmins:
		return command.Admins != nil && status.Admins.Equal(*command.Admins)
	case record.ActionSetRetention:
		return status.RetentionHorizon.Equal(command.Horizon)
	case record.ActionActivateRules:
		return status.RulesVersion == command.RulesVersion
	}
	return false
}
