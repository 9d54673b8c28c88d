package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/batch"
	"github.com/lorvane/quorate/internal/cli/display"
)

func newRetryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retry",
		Short: "Retry the queued aborts that lacked ballots, or whose dissent is waived",
		Long: `Submit the next attempt of every abort in the queue that lacked ballots, or whose dissent is now waived.
Run it after an outage has ended, or after add-waiver --dissent. The nodes supply the claims, and each
keeps the payout limit of its submitter. The token needs the scopes submit and read.

The command returns when the attempts are admitted, before their decisions. It prints what it has done
with each abort, and the counts to standard error. It is safe to interrupt and to repeat.`,
		Args: cobra.NoArgs,
	}
	flags := addGatewayFlags(command)
	retryTimeout := command.Flags().Duration("retry-timeout", 2*time.Minute, "stop when no request has succeeded for this long")
	isJSON := command.Flags().Bool("json", false, "print each outcome as one line of JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		report, sendWithRetries := display.NewRetryReport(command.OutOrStdout(), *isJSON), batch.NewRetrier(*retryTimeout)
		defer report.WriteSummary(command.ErrOrStderr())
		for cursor := ""; ; {
			var page client.RetryPage
			if err := sendWithRetries(command.Context(), func(ctx context.Context) (err error) {
				page, err = gateway.RetryAborts(ctx, cursor, client.MaxRetryCount)
				return err
			}); err != nil {
				return fmt.Errorf("stopped before the end of the queue; the command is safe to repeat: %w", err)
			}
			if len(page.Outcomes) == 0 {
				return nil
			}
			if err := report.WritePage(page.Outcomes); err != nil {
				return err
			}
			cursor = page.Cursor
		}
	}
	return command
}
