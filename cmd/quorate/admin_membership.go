package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/node/model"
)

func newAddReplicaCommand() *cobra.Command {
	var (
		node              admin.Replacement
		family, modelPath string
		temperature       float64
		command           *cobra.Command
	)
	command = newProposingSubcommand("add-replica DIR/admin --family NAME --address HOST:PORT --output NODE_DIR", "Add a learner and write its node directory", 1,
		func(ctx context.Context, session *admin.Session, _ []string) (_ []admin.Outcome, err error) {
			if node.ModelSettings, err = readModelFlag(modelPath); err != nil {
				return nil, err
			}
			if temperature, err = selectTemperature(node.ModelSettings, temperature, command.Flags().Changed("temperature")); err != nil {
				return nil, err
			}
			replica, outcomes, err := session.AddReplica(ctx, node, family, temperature)
			if err == nil && !outcomes[0].IsProposed {
				slog.Info("run quorate node on the new directory, check the learner in quorate status, and run quorate admin promote-replica",
					"directory", node.OutputDirectory, "replica", replica)
			}
			return outcomes, err
		})
	command.Long = `Add a replica with the next unused index, as a learner. A learner follows the log and asks its model
about every claim, but counts toward no quorum, and its answers affect no decision.`
	command.Flags().IntVar(&node.Committee, "committee", 0, "`index` of the committee")
	command.Flags().StringVar(&family, "family", "", "`name` of its model family, which may be new (required)")
	command.Flags().Float64Var(&temperature, "temperature", 0.2, "temperature of its simulated model; with --model, the default is the temperature in that file, or 1 if it has none")
	command.Flags().StringVar(&node.Address, "address", "", "`HOST:PORT` at which peers reach the new node (required)")
	addNewNodeFlags(command, &node, &modelPath)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("family"), command.MarkFlagRequired("address")))
	return command
}

// selectTemperature returns the temperature to record for a node with modelSettings, which is nil for a simulated model.
func selectTemperature(modelSettings []byte, flagValue float64, isFlagSet bool) (float64, error) {
	if modelSettings == nil {
		return flagValue, nil
	}
	switch settings, err := model.ParseSettings(modelSettings); {
	case err != nil:
		return 0, fmt.Errorf("--model: %w", err)
	case isFlagSet && settings.Temperature != nil && *settings.Temperature != flagValue:
		return 0, fmt.Errorf("--temperature is %g, but the --model file has temperature %g; omit --temperature", flagValue, *settings.Temperature)
	case isFlagSet:
		return flagValue, nil
	default:
		return settings.GetEffectiveTemperature(), nil
	}
}

func newPromoteReplicaCommand() *cobra.Command {
	return newReplicaListCommand("promote-replica DIR/admin --replica N", "Make learners that have caught up voters", cluster.PromoteLearner)
}

func newRemoveReplicaCommand() *cobra.Command {
	command := newReplicaListCommand("remove-replica DIR/admin --replica N", "Remove voters or learners permanently", cluster.RemoveReplica)
	command.Long = `Remove replicas permanently. The claims that wait only for their ballots are finalized without them.
Stop their nodes after the command has returned.`
	return command
}

func newReplicaListCommand(use, short, action string) *cobra.Command {
	var replicas []int
	command := newMembershipCommand(use, short, func() ([]cluster.Change, error) { return listChanges(action, replicas), nil })
	command.Flags().IntSliceVar(&replicas, "replica", nil, "comma-separated `indexes` of the replicas (required)")
	cobra.CheckErr(command.MarkFlagRequired("replica"))
	return command
}

func newSetFamilyCommand() (command *cobra.Command) {
	var temperature float64
	change := cluster.Change{Action: cluster.SetFamily}
	command = newMembershipCommand("set-family DIR/admin --replica N --family NAME", "Move a replica to another model family", func() ([]cluster.Change, error) {
		if command.Flags().Changed("temperature") {
			change.Temperature = &temperature
		}
		return []cluster.Change{change}, nil
	})
	command.Long = `Move a replica to another model family. The command does not change the node's model. Stop the node,
run the command, change its model.json, and start it again.`
	command.Flags().IntVar(&change.Replica, "replica", 0, "`index` of the replica (required)")
	command.Flags().StringVar(&change.Family, "family", "", "`name` of the family, which may be new (required)")
	command.Flags().Float64Var(&temperature, "temperature", 0, "temperature of its model (default: unchanged)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("replica"), command.MarkFlagRequired("family")))
	return command
}

func newChangeMembershipCommand() *cobra.Command {
	var (
		promoted, removed []int
		assignments       []string
	)
	command := newMembershipCommand("change-membership DIR/admin", "Promote, remove and move several replicas in one epoch", func() (changes []cluster.Change, _ error) {
		for _, assignment := range assignments {
			indexText, family, _ := strings.Cut(assignment, "=")
			replica, err := strconv.Atoi(indexText)
			if err != nil || family == "" {
				return nil, fmt.Errorf("--set-family %q is not INDEX=FAMILY", assignment)
			}
			changes = append(changes, cluster.Change{Action: cluster.SetFamily, Replica: replica, Family: family})
		}
		return append(append(changes, listChanges(cluster.PromoteLearner, promoted)...), listChanges(cluster.RemoveReplica, removed)...), nil
	})
	command.Long = `Make several changes in one epoch. Only the result must pass the checks, so successors can take over
from a lost site or a retired family without a change of the fault limit.`
	command.Flags().IntSliceVar(&promoted, "promote", nil, "comma-separated `indexes` of the learners to promote")
	command.Flags().IntSliceVar(&removed, "remove", nil, "comma-separated `indexes` of the replicas to remove")
	command.Flags().StringSliceVar(&assignments, "set-family", nil, "comma-separated `INDEX=FAMILY` pairs")
	command.MarkFlagsOneRequired("promote", "remove", "set-family")
	return command
}

func newMembershipCommand(use, short string, buildChanges func() ([]cluster.Change, error)) *cobra.Command {
	var (
		committee int
		isDryRun  bool
	)
	command := newProposingSubcommand(use, short, 1, func(ctx context.Context, session *admin.Session, _ []string) ([]admin.Outcome, error) {
		changes, err := buildChanges()
		if err != nil {
			return nil, err
		}
		if isDryRun {
			return nil, session.PlanMembershipChange(ctx, committee, changes)
		}
		return session.ChangeMembership(ctx, committee, changes)
	})
	command.Flags().IntVar(&committee, "committee", 0, "`index` of the committee")
	command.Flags().BoolVar(&isDryRun, dryRunFlag, false, "check the change and print the new limits, but change nothing")
	command.MarkFlagsMutuallyExclusive(dryRunFlag, "proposal")
	return command
}

func listChanges(action string, replicas []int) (changes []cluster.Change) {
	for _, replica := range slices.Compact(slices.Sorted(slices.Values(replicas))) {
		changes = append(changes, cluster.Change{Action: action, Replica: replica})
	}
	return changes
}
