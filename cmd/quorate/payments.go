package main

import (
	"context"
	"errors"
	"fmt"
	"io"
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
The decisions of simulated models owe nothing, so a simulated cluster has no payments.
--trial lists what they would owe on a real cluster.`,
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
	isTrial := set.Bool("trial", false, "list the trial payments of a simulated cluster, which are not owed")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		fetchPage := newPaymentFetcher(gateway, command.OutOrStdout(), *isTrial, *isJSON)
		maxLimit, sendWithRetries := api.MaxFeedLimit, batch.NewRetrier(*retryTimeout)
		readPage := func(cursor string, limit int, wait time.Duration) (page paymentPage, err error) {
			err = sendWithRetries(command.Context(), batch.NewLongPoll(wait, func(ctx context.Context, requestWait time.Duration) (err error) {
				if page, err = fetchPage(ctx, cursor, min(limit, maxLimit), requestWait); errors.Is(err, context.DeadlineExceeded) || errors.Is(err, api.ErrIncompleteResponse) {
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
			cursor = end.cursor
		}
		for deadline := time.Now().Add(wait); ; {
			page, err := readPage(cursor, api.MaxFeedLimit, min(max(0, time.Until(deadline)), api.MaxEffectiveWait))
			if err != nil {
				return err
			}
			if page.paymentCount == 0 && time.Now().Before(deadline) {
				cursor = page.cursor
				continue
			}
			if err := page.writePayments(); err != nil {
				return err
			}
			if page.cursor == cursor || client.HasReachedCursor(page.cursor, end.cursor) {
				fmt.Fprintf(command.ErrOrStderr(), "cursor: %s\n", page.cursor)
				return nil
			}
			cursor, deadline = page.cursor, time.Time{}
		}
	}
	return command
}

// paymentPage is a page of the real or of the trial payments.
type paymentPage struct {
	cursor        string
	paymentCount  int
	writePayments func() error
}

type paymentFetcher func(ctx context.Context, cursor string, limit int, wait time.Duration) (paymentPage, error)

func newPaymentFetcher(gateway *api.Client, output io.Writer, isTrial, isJSON bool) paymentFetcher {
	if isTrial {
		writer := display.NewTrialPaymentWriter(output, isJSON)
		return func(ctx context.Context, cursor string, limit int, wait time.Duration) (paymentPage, error) {
			page, err := gateway.ReadTrialPayments(ctx, cursor, limit, wait)
			return paymentPage{page.Cursor, len(page.TrialPayments), func() error { return writer.WritePage(page.TrialPayments) }}, err
		}
	}
	writer := display.NewPaymentWriter(output, isJSON)
	return func(ctx context.Context, cursor string, limit int, wait time.Duration) (paymentPage, error) {
		page, err := gateway.ReadPayments(ctx, cursor, limit, wait)
		return paymentPage{page.Cursor, len(page.Payments), func() error { return writer.WritePage(page.Payments) }}, err
	}
}
