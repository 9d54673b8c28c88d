package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/record"
)

// dryRunFlag makes a command that has it sign nothing, so one admin key is enough.
const dryRunFlag = "dry-run"

func newApproveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "approve DIR/admin PROPOSAL_FILE",
		Short: "Add this admin's signature to a proposal, without a connection",
		Long:  "Sign every command in PROPOSAL_FILE. Read the file first: it shows exactly what is signed.",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			commands, err := admin.ApproveProposal(arguments[0], arguments[1])
			for index := 0; err == nil && index < len(commands); index++ {
				_, err = fmt.Fprintf(command.OutOrStdout(), "committee %d: %q%s has %d signatures\n",
					commands[index].Committee, commands[index].Command.Action, formatReplicaSuffix(commands[index].Command), len(commands[index].Signatures))
			}
			return err
		},
	}
}

// formatReplicaSuffix returns the text that follows the action of command in the output.
func formatReplicaSuffix(command record.AdminCommand) string {
	if !admin.HasReplicaIndex(command) {
		return ""
	}
	return fmt.Sprint(" for replica ", command.Replica)
}

func newApplyCommand() *cobra.Command {
	return newAdminSubcommand("apply DIR/admin PROPOSAL_FILE", "Execute a proposal that enough admins have approved", 2,
		func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error) {
			return session.ApplyProposal(ctx, arguments[0])
		})
}

// newProposingSubcommand is newAdminSubcommand for an operation that may need further approvals.
func newProposingSubcommand(use, short string, argumentCount int, operation adminOperation) (command *cobra.Command) {
	var proposalPath string
	command = newAdminSubcommand(use, short, argumentCount, func(ctx context.Context, session *admin.Session, arguments []string) ([]admin.Outcome, error) {
		if isDryRun, _ := command.Flags().GetBool(dryRunFlag); isDryRun {
			return operation(ctx, session, arguments)
		}
		if proposalPath == "" {
			if err := session.CheckSingleAdmin(ctx); err != nil {
				return nil, err
			}
			return operation(ctx, session, arguments)
		}
		session.StartProposal()
		outcomes, err := operation(ctx, session, arguments)
		if err == nil {
			err = session.WriteProposal(proposalPath)
		}
		if err != nil {
			return nil, err
		}
		return outcomes, nil
	})
	command.Flags().StringVar(&proposalPath, "proposal", "", "`file` that receives the signed command, if more admins must approve it")
	return command
}
