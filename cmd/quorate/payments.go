package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/gateway/api"
)

func newPaymentsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "payments",
		Short: "List each change in what a claim is owed",
		Long: `List the changes from --after to the end of the log. For each, pay owed_cents less what you have
already paid on that claim ID. Standard error gets the cursor for the next run.
The decisions of simulated models owe nothing, so a simulated cluster has no payments.`,
		Args: cobra.NoArgs,
	}
	flags, set := addGatewayFlags(command), command.Flags()
	var (
		cursor string
		wait   time.Duration
	)
	set.StringVar(&cursor, "after", "", "start after this `cursor`, or at the current end with \"now\"")
	set.DurationVar(&wait, "wait", 0, "how long to wait if there is no payment")
	isJSON := set.Bool("json", false, "print each payment with its certificate as one line of JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		writer := display.NewPaymentWriter(command.OutOrStdout(), *isJSON)
		for {
			page, err := gateway.ReadPayments(command.Context(), cursor, api.MaxFeedLimit, wait)
			if err != nil {
				return err
			}
			if err := writer.WritePage(page.Payments); err != nil {
				return err
			}
			if page.Cursor == cursor {
				fmt.Fprintf(command.ErrOrStderr(), "cursor: %s\n", cursor)
				return nil
			}
			cursor, wait = page.Cursor, 0
		}
	}
	return command
}
