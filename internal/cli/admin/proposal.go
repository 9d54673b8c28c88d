package admin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/renameio/v2"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
	"github.com/lorvane/quorate/record"
)

const proposalVersion = 1

var errVoidProposal = errors.New("the proposal is void, because another command was executed first; make a new proposal")

// proposal is the file that passes between the admins of a cluster whose threshold is above 1.
type proposal struct {
	Version   int                      `json:"version"`
	ClusterID string                   `json:"cluster_id"`
	Commands  []client.ApprovedCommand `json:"commands"`
	// DropsQueued is the option of a set_retention command.
	DropsQueued bool `json:"drop_queued,omitzero"`
	// StopsOldNodes is the option of an activate_rules command.
	StopsOldNodes bool `json:"stop_old_nodes,omitzero"`
	// ArchiveOptions are those of a set_archive command.
	ArchiveOptions archiveOptions `json:"archive_options,omitzero"`
}

// CheckSingleAdmin returns nil if one admin's signature is enough on every committee.
func (s *Session) CheckSingleAdmin(ctx context.Context) error {
	statuses, err := s.readStatuses(ctx)
	for _, status := range statuses {
		if status.Admins.Threshold > 1 {
			return newProposalRequiredError(status.Admins)
		}
	}
	return err
}

func newProposalRequiredError(admins cluster.Admins) error {
	return fmt.Errorf("--proposal is required, because %d admins must sign", admins.Threshold)
}

// StartProposal makes the session's operations only sign their commands, which WriteProposal then
// saves for the other admins.
func (s *Session) StartProposal() { s.isProposing = true }

// WriteProposal saves the commands that the session's operations have signed.
func (s *Session) WriteProposal(path string) error {
	return (&proposal{
		Version: proposalVersion, ClusterID: s.config.Cluster.ID, Commands: s.proposed,
		DropsQueued: s.dropsQueued, StopsOldNodes: s.stopsOldNodes, ArchiveOptions: s.archiveOptions,
	}).writeFile(path)
}

// ApproveProposal adds the signature of the admin in directory to each command in the file at path,
// and returns the commands. It opens no connection, so the key can stay on an offline machine.
func ApproveProposal(directory, path string) ([]client.ApprovedCommand, error) {
	config, err := deployment.LoadAdmin(directory)
	if err != nil {
		return nil, err
	}
	proposed, err := readProposal(path, config.Cluster)
	if err != nil {
		return nil, err
	}
	for index := range proposed.Commands {
		if err := proposed.Commands[index].AddSignature(config.Cluster, config.Key); err != nil {
			return nil, fmt.Errorf("%s: commands[%d]: %w", path, index, err)
		}
	}
	return proposed.Commands, proposed.writeFile(path)
}

// ApplyProposal executes the commands in the file at path that have not yet taken effect. It executes none
// unless all of them pass their checks.
func (s *Session) ApplyProposal(ctx context.Context, path string) ([]Outcome, error) {
	proposed, err := readProposal(path, s.config.Cluster)
	if err != nil {
		return nil, err
	}
	needed, outcomes, err := s.checkProposal(ctx, proposed)
	if err != nil {
		return nil, describePartialEffect(err, outcomes)
	}
	for _, approved := range needed {
		outcome := Outcome{Committee: approved.Committee}
		outcome.Event, err = s.client.ExecuteApproved(ctx, approved)
		if err := s.reconcileFailure(ctx, &outcome, approved.Command, err); err != nil {
			return outcomes, describePartialEffect(err, outcomes)
		}
		s.waitForEarlierAttempts(ctx, outcome, approved.Command)
		outcomes = append(outcomes, outcome)
	}
	// The proposal of a history command has no other command.
	if len(outcomes) == 1 {
		err = s.reportHistoryCommand(ctx, &outcomes[0], proposed.Commands[0].Command)
	}
	return outcomes, err
}

// checkProposal divides the commands into those that can execute and those that have already taken effect.
func (s *Session) checkProposal(ctx context.Context, proposed *proposal) (needed []client.ApprovedCommand, applied []Outcome, err error) {
	if commands := proposed.Commands; len(commands) > 0 && commands[0].Command.Action == record.ActionActivateRules && !proposed.StopsOldNodes {
		if err := s.checkNoNodeStops(ctx, commands[0].Command.RulesVersion); err != nil {
			return nil, nil, err
		}
	}
	neededCounts := map[int]uint64{}
	for _, approved := range proposed.Commands {
		status, isNeeded, err := s.checkCommand(ctx, approved.Committee, approved.Command)
		if isNeeded && approved.Command.Sequence != status.AdminSequence+neededCounts[approved.Committee]+1 {
			err = errVoidProposal
		} else if isNeeded {
			err = s.client.CheckApproved(ctx, approved)
		}
		switch {
		case err != nil:
			return nil, applied, describeFailure(approved.Command, approved.Committee, err)
		case isNeeded:
			needed = append(needed, approved)
			neededCounts[approved.Committee]++
		default:
			applied = append(applied, Outcome{Committee: approved.Committee})
		}
	}
	if err := s.checkOmittedCommittees(ctx, proposed.Commands); err != nil {
		return nil, applied, err
	}
	if len(needed) > 0 && needed[0].Command.Action == record.ActionSetRetention && !proposed.DropsQueued {
		err = s.checkQueue(ctx, needed[0].Command.Horizon)
	}
	if len(needed) > 0 && needed[0].Command.Action == record.ActionSetArchive {
		err = s.checkDroppedBuckets(ctx, needed[0].Command.Archives, proposed.ArchiveOptions)
	}
	return needed, applied, err
}

// checkOmittedCommittees requires that the committees which needed no change when commands were signed still need none.
func (s *Session) checkOmittedCommittees(ctx context.Context, commands []client.ApprovedCommand) error {
	if len(commands) == 0 || isReplicaCommand(commands[0].Command) || commands[0].Command.IsHistoryCommand() {
		return nil
	}
	statuses, err := s.readStatuses(ctx)
	for committee, status := range statuses {
		isOmitted := !slices.ContainsFunc(commands, func(approved client.ApprovedCommand) bool { return approved.Committee == committee })
		if isOmitted && !isApplied(commands[0].Command, status) {
			return describeFailure(commands[0].Command, committee, errVoidProposal)
		}
	}
	return err
}

func readProposal(path string, config *cluster.Config) (*proposal, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content = textdecoding.DecodeBytes(content); jsontext.Value(content).Kind() == '[' {
		return nil, fmt.Errorf("%s is not the proposal of a command; sign a loss acceptance with quorate admin accept-loss --proposal", path)
	}
	var proposed proposal
	if err := json.Unmarshal(content, &proposed, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("%s is not a proposal: %w", path, err)
	}
	if proposed.Version != proposalVersion {
		return nil, fmt.Errorf("%s has version %d; this release reads version %d", path, proposed.Version, proposalVersion)
	}
	if proposed.ClusterID != config.ID {
		return nil, fmt.Errorf("%s is for cluster %q, not cluster %s", path, proposed.ClusterID, config.ID)
	}
	return &proposed, nil
}

func (p *proposal) writeFile(path string) error {
	content, err := json.Marshal(p, jsontext.WithIndent("  "), json.WithMarshalers(json.MarshalToFunc(encodeProposedCommand)))
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o644)
}

// encodeProposedCommand also writes a replica index of 0, which the signed encoding omits. Both decode to the same command.
func encodeProposedCommand(encoder *jsontext.Encoder, command record.AdminCommand) error {
	explicit := struct {
		record.AdminCommand
		Replica *int `json:"replica,omitzero"`
	}{AdminCommand: command}
	if command.Replica != 0 || HasReplicaIndex(command) {
		explicit.Replica = &command.Replica
	}
	return json.MarshalEncode(encoder, explicit)
}
