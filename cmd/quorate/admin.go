package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/cli/display"
)

// adminOperation receives the arguments that follow the admin directory.
type adminOperation func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error)

func newAdminCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "admin",
		Short: "Change the replicas, the waivers, the policy or the keys",
		Long: `Change a running cluster with the key in DIR/admin. These commands connect to the nodes, not to
a gateway. Each returns once its change is certified, and can be repeated after an interruption.

If the cluster needs several admin keys, run a command with --proposal FILE, have the other admins
approve that file, and then apply it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newReplaceReplicaCommand(), newReinstateReplicaCommand(), newSetPolicyCommand(), newAddClientKeyCommand(), newRevokeClientKeyCommand())
	command.AddCommand(newAddReplicaCommand(), newPromoteReplicaCommand(), newRemoveReplicaCommand(), newSetFamilyCommand(), newChangeMembershipCommand())
	command.AddCommand(newAddWaiverCommand(), newRemoveWaiverCommand(), newSetArchiveCommand())
	command.AddCommand(newEraseHistoryCommand(), newAddLegalHoldCommand(), newRemoveLegalHoldCommand())
	command.AddCommand(newSetRetentionCommand(), newActivateRulesCommand(), newSetAdminsCommand(), newApproveCommand(), newApplyCommand(), newDiagnoseCommand(), newAcceptLossCommand())
	return command
}

func newAdminSubcommand(use, short string, argumentCount int, operation adminOperation) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(argumentCount)}
	command.Flags().BoolVar(&isJSON, "json", false, "print each committee's certified record as one line of JSON")
	setSessionHandler(command, func(ctx context.Context, session *admin.Session, arguments []string) (err error) {
		outcomes, operationError := operation(ctx, session, arguments)
		logUnchangedCommittees(slog.Default(), outcomes)
		logArchiveChange(slog.Default(), outcomes)
		for _, url := range session.ListOutdatedBuckets(ctx, outcomes) {
			slog.Warn("the abandoned bucket may lack this record, and a restore from an older backup would then end there; rename it, or revoke the nodes' access", "archive", url)
		}
		for _, outcome := range outcomes {
			switch {
			case outcome.Event == nil:
			case isJSON:
				err = display.WriteJSON(command.OutOrStdout(), outcome.Event)
			default:
				executed := outcome.Event.Record.Admin.Command
				_, err = fmt.Fprintf(command.OutOrStdout(), "committee %d: %s is certified at log index %d%s\n",
					outcome.Committee, executed.Action, outcome.Event.Certificate.Index, formatReplicaSuffix(executed))
			}
			if err != nil {
				return err
			}
			for _, remnant := range outcome.Remnants {
				fmt.Fprintln(command.ErrOrStderr(), "remains", remnant)
			}
		}
		return operationError
	})
	return command
}

// logUnchangedCommittees logs one line for each committee of outcomes that has executed no command.
func logUnchangedCommittees(logger *slog.Logger, outcomes []admin.Outcome) {
	byCommittee := map[int]admin.Outcome{}
	for _, outcome := range outcomes {
		if _, isKnown := byCommittee[outcome.Committee]; !isKnown || outcome.IsProposed || outcome.Event != nil {
			byCommittee[outcome.Committee] = outcome
		}
	}
	for _, committee := range slices.Sorted(maps.Keys(byCommittee)) {
		if outcome := byCommittee[committee]; outcome.IsProposed {
			logger.Info("the proposal needs quorate admin approve from other admins, and then quorate admin apply", "committee", committee)
		} else if outcome.Event == nil {
			logger.Info("no change is needed", "committee", committee)
		}
	}
}

// setSessionHandler makes command call handle with a session of the admin directory in its first
// argument, and with the other arguments.
func setSessionHandler(command *cobra.Command, handle func(context.Context, *admin.Session, []string) error) {
	timeout := command.Flags().Duration("timeout", time.Minute, "time limit of the whole command")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		session, err := admin.Open(arguments[0], slog.Default())
		if err != nil {
			return err
		}
		defer session.Close()
		session.SetPlanReporter(func(effect display.MembershipEffect) error {
			return display.WriteMembershipEffect(command.ErrOrStderr(), effect)
		})
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if err = handle(ctx, session, arguments[1:]); errors.Is(err, client.ErrKeyRevoked) {
			return fmt.Errorf("the nodes refuse the key in %s, because it is not a current admin key of the cluster", arguments[0])
		}
		return err
	}
}

func addReplicaFlags(command *cobra.Command, committee, replica *int) {
	command.Flags().IntVar(committee, "committee", 0, "`index` of the committee")
	command.Flags().IntVar(replica, "replica", 0, "`index` of the replica in its committee (required)")
	cobra.CheckErr(command.MarkFlagRequired("replica"))
}

func addOutputFlag(command *cobra.Command, directory *string, usage string) {
	command.Flags().StringVar(directory, "output", "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired("output"))
}

func newReplaceReplicaCommand() *cobra.Command {
	var (
		replacement admin.Replacement
		modelPath   string
	)
	command := newProposingSubcommand("replace-replica DIR/admin --replica N --output NODE_DIR", "Give a replica a new key and write its node directory", 1,
		func(ctx context.Context, session *admin.Session, _ []string) (outcomes []admin.Outcome, err error) {
			if replacement.ModelSettings, err = readModelFlag(modelPath); err != nil {
				return nil, err
			}
			if outcomes, err = session.ReplaceReplica(ctx, replacement); err == nil && !outcomes[0].IsProposed {
				slog.Info("stop the old node, move its data directory into the new directory unless the machine is compromised, and run quorate node on that", "directory", replacement.OutputDirectory)
			}
			return outcomes, err
		})
	addReplicaFlags(command, &replacement.Committee, &replacement.Replica)
	command.Flags().StringVar(&replacement.Address, "address", "", "`HOST:PORT` at which peers reach the new node (default: the replica's current address)")
	addNewNodeFlags(command, &replacement, &modelPath)
	return command
}

func addNewNodeFlags(command *cobra.Command, replacement *admin.Replacement, modelPath *string) {
	addOutputFlag(command, &replacement.OutputDirectory, "node `directory` to create")
	command.Flags().StringVar(&replacement.ListenAddress, "listen", "", "`address` on which the new node listens (default: the port of --address)")
	command.Flags().StringVar(&replacement.MetricsAddress, "metrics-address", "", "loopback `address` of the new node's metrics (default: as from init, the port plus the number of nodes in cluster.json)")
	addPublicKeyFlag(command, &replacement.PublicKey, "public-key", "public key `file` from quorate keygen (default: generate the key here)")
	command.Flags().StringVar(modelPath, "model", "", "model.json `file` of the new node (required unless the cluster is simulated)")
}

// readModelFlag returns nil for an empty path.
func readModelFlag(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	settings, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--model: %w", err)
	}
	return settings, nil
}

func newReinstateReplicaCommand() *cobra.Command {
	var committee, replica int
	command := newProposingSubcommand("reinstate-replica DIR/admin --replica N", "End the exclusion of a replica", 1,
		func(ctx context.Context, session *admin.Session, _ []string) ([]admin.Outcome, error) {
			return session.ReinstateReplica(ctx, committee, replica)
		})
	addReplicaFlags(command, &committee, &replica)
	return command
}

func newSetPolicyCommand() *cobra.Command {
	return newProposingSubcommand("set-policy DIR/admin POLICY_FILE", "Change the policy for claims admitted from now on", 2,
		func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error) {
			document, err := os.ReadFile(arguments[0])
			if err != nil {
				return nil, err
			}
			return session.SetPolicy(ctx, document)
		})
}

func newAddClientKeyCommand() *cobra.Command {
	var outputDirectory string
	var publicKey ed25519.PublicKey
	command := newProposingSubcommand("add-client-key DIR/admin NAME --output GATEWAY_DIR", "Authorize a new client key and write its gateway directory", 2,
		func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error) {
			return session.AddClientKey(ctx, arguments[0], outputDirectory, publicKey)
		})
	addPublicKeyFlag(command, &publicKey, "public-key", "public key `file` from quorate keygen (default: generate the key here)")
	addOutputFlag(command, &outputDirectory, "gateway `directory` to create")
	return command
}

func newRevokeClientKeyCommand() *cobra.Command {
	return newProposingSubcommand("revoke-client-key DIR/admin NAME", "Revoke a client key", 2,
		func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error) {
			return session.RevokeClientKey(ctx, arguments[0])
		})
}

func newSetRetentionCommand() *cobra.Command {
	var dropsQueued bool
	command := newProposingSubcommand("set-retention DIR/admin TIME", "Drop the narratives and rationales from before an RFC 3339 time, permanently", 2,
		func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error) {
			horizon, err := time.Parse(time.RFC3339, arguments[0])
			if err != nil {
				return nil, fmt.Errorf("TIME %q is not an RFC 3339 time such as 2020-01-01T00:00:00Z", arguments[0])
			}
			return session.SetRetention(ctx, horizon, dropsQueued)
		})
	command.Flags().BoolVar(&dropsQueued, "drop-queued", false, "also drop the data of claims that still need a person")
	return command
}

func newActivateRulesCommand() *cobra.Command {
	var stopsOldNodes bool
	command := newProposingSubcommand("activate-rules DIR/admin VERSION", "Activate a rules version that all running nodes support", 2,
		func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error) {
			version, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return nil, fmt.Errorf("VERSION %q is not a positive integer", arguments[0])
			}
			return session.ActivateRules(ctx, uint32(version), stopsOldNodes)
		})
	command.Flags().BoolVar(&stopsOldNodes, "stop-old-nodes", false, "activate it although running nodes lack it, which then stop")
	return command
}

func newSetAdminsCommand() *cobra.Command {
	var admins cluster.Admins
	command := newProposingSubcommand("set-admins DIR/admin --admin-keys FILES", "Replace the admin keys and their threshold", 1,
		func(ctx context.Context, session *admin.Session, _ []string) ([]admin.Outcome, error) {
			admins.Threshold = cmp.Or(admins.Threshold, len(admins.Keys)/2+1)
			return session.SetAdmins(ctx, admins)
		})
	command.Long = `Replace the admin keys and their threshold. The command needs the threshold of the current admins and
that of the new ones, and the admin who executes it must be in both sets. To replace a single key,
add the new key with --admin-threshold 1, and then run the command again with only that key.`
	addPublicKeyListFlag(command, &admins.Keys, "admin-keys", "comma-separated public key `files` or admin directories of all admins from now on (required)")
	cobra.CheckErr(command.MarkFlagRequired("admin-keys"))
	command.Flags().IntVar(&admins.Threshold, "admin-threshold", 0, "number of admin keys that must sign a command (default: a majority)")
	return command
}
