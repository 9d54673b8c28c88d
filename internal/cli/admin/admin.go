// Package admin changes a running cluster with an admin key. Every operation first checks
// whether it has already taken effect, so it can be repeated after an interruption.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/display"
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
	// Remnants describes what the erasure of a history has left.
	Remnants []string `json:"remnants,omitempty"`
}

// Session is a connection to the cluster of an admin directory.
type Session struct {
	config *deployment.AdminConfig
	client *client.Client
	// While isProposing is set, operations only sign their commands and add them to proposed.
	isProposing bool
	proposed    []client.ApprovedCommand
	// dropsQueued is the argument of the last SetRetention.
	dropsQueued bool
	// stopsOldNodes is the argument of the last ActivateRules.
	stopsOldNodes bool
	// abandonedURLs holds, by committee, the buckets that the last checked set_archive command drops without a check.
	abandonedURLs map[int][]string
	// archiveOptions are those of the last SetArchive.
	archiveOptions archiveOptions
	// checkedStatuses precede the checks of the last SetArchive.
	checkedStatuses []record.Status
	// allowsVoidRecords is set by AllowVoidRecords.
	allowsVoidRecords bool
	reportPlan        func(display.MembershipEffect) error
	allowsArchiveLoss bool
	// lostBuckets is the argument of AllowLostBuckets.
	lostBuckets []string
	logger      *slog.Logger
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
	return &Session{config: config, client: clusterClient, logger: cmp.Or(logger, slog.Default())}, nil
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
	s.dropsQueued = dropsQueued
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionSetRetention, Horizon: horizon.UTC()})
}

// ActivateRules activates a rules version. The replicas that do not support it stop, so it refuses while one of
// them is running, unless stopsOldNodes is set. The committee's own check counts f supporters that may lie.
func (s *Session) ActivateRules(ctx context.Context, version uint32, stopsOldNodes bool) ([]Outcome, error) {
	s.stopsOldNodes = stopsOldNodes
	if !stopsOldNodes {
		if err := s.checkNoNodeStops(ctx, version); err != nil {
			return nil, err
		}
	}
	return s.applyToAll(ctx, record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: version})
}

func (s *Session) checkNoNodeStops(ctx context.Context, version uint32) error {
	statuses, err := s.readStatuses(ctx)
	for _, status := range statuses {
		if err := checkRulesSupport(status, version); err != nil {
			return err
		}
	}
	return err
}

func checkRulesSupport(status record.Status, version uint32) error {
	var indexes []int
	for _, replica := range status.Replicas {
		if replica.Responsive && replica.MaxRulesVersion < version && version > status.RulesVersion {
			indexes = append(indexes, replica.Index)
		}
	}
	if len(indexes) > 0 {
		return fmt.Errorf("replicas %v of committee %d do not report support for rules version %d and would stop; upgrade them, or pass --stop-old-nodes to activate-rules",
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

// applyToAll changes no committee unless command passes its checks on all of them. With an error it returns the
// outcomes so far.
func (s *Session) applyToAll(ctx context.Context, command record.AdminCommand) (outcomes []Outcome, err error) {
	isNeeded := make([]bool, len(s.config.Cluster.Committees))
	sequences := make([]uint64, len(isNeeded))
	for committee := range isNeeded {
		if _, isNeeded[committee], err = s.checkCommand(ctx, committee, command); isNeeded[committee] && command.Action == record.ActionSetArchive {
			sequences[committee], err = s.findArchiveSequence(ctx, s.checkedStatuses[committee])
		}
		if err != nil {
			return nil, describeFailure(command, committee, err)
		}
	}
	if command.Action == record.ActionSetRetention && !s.dropsQueued && slices.Contains(isNeeded, true) {
		if err := s.checkQueue(ctx, command.Horizon); err != nil {
			return nil, err
		}
	}
	for committee := range isNeeded {
		outcome := Outcome{Committee: committee}
		if isNeeded[committee] {
			command.Sequence = sequences[committee]
			if outcome, err = s.issueCommand(ctx, committee, command); err != nil {
				return outcomes, describePartialEffect(err, outcomes)
			}
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// applyCommand calls issueCommand unless command is unsafe or has already taken effect.
func (s *Session) applyCommand(ctx context.Context, committee int, command record.AdminCommand) (Outcome, error) {
	status, isNeeded, err := s.checkCommand(ctx, committee, command)
	if !isNeeded {
		return Outcome{Committee: committee}, err
	}
	if command.Action == record.ActionChangeMembership {
		command.Sequence = status.AdminSequence + 1
	}
	return s.issueCommand(ctx, committee, command)
}

// issueCommand executes command, or only signs it if other admins must approve it too. If command has a
// sequence number, it executes only with that one. That protects the checks which the ledger cannot repeat.
func (s *Session) issueCommand(ctx context.Context, committee int, command record.AdminCommand) (outcome Outcome, err error) {
	outcome.Committee = committee
	approved, err := s.proposeCommand(ctx, committee, command)
	switch {
	case err != nil:
	case s.isProposing:
		s.proposed, outcome.IsProposed = append(s.proposed, approved), true
	case command.Sequence != 0 && command.Sequence != approved.Command.Sequence:
		err = errors.New("another command was executed after the checks of this one, which has therefore changed nothing")
	default:
		outcome.Event, err = s.client.ExecuteApproved(ctx, approved)
	}
	err = s.reconcileFailure(ctx, &outcome, command, err)
	s.waitForEarlierAttempts(ctx, outcome, command)
	return outcome, err
}

// proposeCommand signs command with the sequence number after those of the committee and of the proposal.
func (s *Session) proposeCommand(ctx context.Context, committee int, command record.AdminCommand) (approved client.ApprovedCommand, err error) {
	for _, previous := range slices.Backward(s.proposed) {
		if previous.Committee == committee {
			command.Sequence = previous.Command.Sequence + 1
			approved = client.ApprovedCommand{Committee: committee, Command: command}
			err = approved.AddSignature(s.config.Cluster, s.config.Key)
			return approved, err
		}
	}
	return s.client.ProposeCommand(ctx, committee, command)
}

// isReplicaCommand reports whether command concerns the replicas of one committee, and so need not be applied to every committee.
func isReplicaCommand(command record.AdminCommand) bool {
	return HasReplicaIndex(command) || command.Action == record.ActionChangeMembership
}

// HasReplicaIndex reports whether the action of command applies to command.Replica.
func HasReplicaIndex(command record.AdminCommand) bool {
	_, isWaiver := waiversByAction[command.Action]
	return isWaiver || command.Action == record.ActionReplaceReplica || command.Action == record.ActionReinstateReplica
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
	case record.ActionAddWaiver, record.ActionAddDissentWaiver, record.ActionRemoveWaiver:
		return status.Replicas[command.Replica].Waiver == waiversByAction[command.Action]
	case record.ActionReplaceReplica:
		replica := status.Replicas[command.Replica]
		return replica.VerifierKey == command.VerifierKey && (command.Address == "" || replica.Address == command.Address)
	case record.ActionChangeMembership:
		return len(selectPendingChanges(command.Changes, status)) == 0
	case record.ActionSetAdmins:
		return command.Admins != nil && status.Admins.Equal(*command.Admins)
	case record.ActionSetArchive:
		return slices.Equal(status.Archives, command.Archives)
	case record.ActionSetRetention:
		return status.RetentionHorizon.Equal(command.Horizon.Truncate(time.Millisecond))
	case record.ActionActivateRules:
		return status.RulesVersion == command.RulesVersion
	}
	return false
}
