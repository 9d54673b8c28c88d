package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/batch"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/gateway/api"
)

func newPaymentsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "payments",
		Short: "List each change in what a claim is owed",
		Long: `List the changes from --after to the current end of the log. For the last change of each claim ID,
pay owed_cents less what you have already paid on it. Standard error gets the cursor for the next run.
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
	retryTimeout := set.Duration("retry-timeout", 2*time.Minute, "stop retrying when no request has succeeded for this long")
	isJSON := set.Bool("json", false, "print each payment with its certificate as one line of JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		maxLimit, sendWithRetries := api.MaxFeedLimit, batch.NewRetrier(*retryTimeout)
		readPage := func(cursor string, limit int, wait time.Duration) (page client.PaymentPage, err error) {
			err = sendWithRetries(command.Context(), batch.NewLongPoll(wait, func(ctx context.Context, requestWait time.Duration) (err error) {
				if page, err = gateway.ReadPayments(ctx, cursor, min(limit, maxLimit), requestWait); errors.Is(err, context.DeadlineExceeded) || errors.Is(err, api.ErrIncompleteResponse) {
					maxLimit = max(maxLimit/8, 1) // The page may be too large for the link to the gateway.
				}
				return err
			}))
			return page, err
		}
		// A busy log grows during every request, so the end is fixed first.
		end, err := readPage(api.CursorNow, 1, 0)
		if err != nil {
			return err
		}
		if cursor == api.CursorNow {
			cursor = end.Cursor
		}
		writer := display.NewPaymentWriter(command.OutOrStdout(), *isJSON)
		for deadline := time.Now().Add(wait); ; {
			page, err := readPage(cursor, api.MaxFeedLimit, min(max(0, time.Until(deadline)), api.MaxEffectiveWait))
			if err != nil {
				return err
			}
			if len(page.Payments) == 0 && time.Now().Before(deadline) {
				cursor = page.Cursor
				continue
			}
			if err := writer.WritePage(page.Payments); err != nil {
				return err
			}
			if page.Cursor == cursor || client.HasReachedCursor(page.Cursor, end.Cursor) {
				fmt.Fprintf(command.ErrOrStderr(), "cursor: %s\n", page.Cursor)
				return nil
			}
			cursor, deadline = page.Cursor, time.Time{}
		}
	}
	return command
}
