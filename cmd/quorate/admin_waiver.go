package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/record"
)

func newAddWaiverCommand() *cobra.Command {
	var waivesDissent bool
	command := newWaiverCommand("add-waiver DIR/admin --replica N", "Pay without the missing ballots of some replicas", func() string {
		if waivesDissent {
			return record.ActionAddDissentWaiver
		}
		return record.ActionAddWaiver
	})
	command.Long = `Stop payments from waiting for the ballots of up to f replicas, until remove-waiver. The claims that wait only
for them, or that only their abstentions hold, are paid even if they would have disputed them. The replicas still order, sign and vote.
The command replaces an earlier waiver of the same replica.`
	command.Flags().BoolVar(&waivesDissent, "dissent", false, "also ignore their contests, which pays the claims that only they hold in the queue")
	return command
}

func newRemoveWaiverCommand() *cobra.Command {
	return newWaiverCommand("remove-waiver DIR/admin --replica N", "Make payments wait for the ballots of waived replicas again",
		func() string { return record.ActionRemoveWaiver })
}

func newWaiverCommand(use, short string, getAction func() string) (command *cobra.Command) {
	var committees, replicas []int
	command = newProposingSubcommand(use, short, 1, func(ctx context.Context, session *admin.Session, _ []string) ([]admin.Outcome, error) {
		outcomes, statuses, err := session.ChangeWaivers(ctx, getAction(), committees, replicas)
		for index := range statuses {
			display.WriteWaiverEffect(command.ErrOrStderr(), &statuses[index], getAction(), replicas)
		}
		return outcomes, err
	})
	command.Flags().IntSliceVar(&committees, "committee", []int{0}, "comma-separated `indexes` of the committees")
	command.Flags().IntSliceVar(&replicas, "replica", nil, "comma-separated `indexes` of the replicas in each of those committees (required)")
	cobra.CheckErr(command.MarkFlagRequired("replica"))
	return command
}
