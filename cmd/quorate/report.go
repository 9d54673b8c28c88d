package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/internal/cli/batch"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// reportFlags holds the flags of a command that reads the gateway's report index.
type reportFlags struct {
	*gatewayFlags
	command *cobra.Command
	// query holds the flags that the gateway parses, under the names of its parameters.
	query         url.Values
	retryTimeout  time.Duration
	isJSON, isCSV bool
}

func addReportFlags(command *cobra.Command) *reportFlags {
	flags := &reportFlags{gatewayFlags: addGatewayFlags(command), command: command, query: url.Values{}}
	flags.addPeriodParameters()
	command.Flags().DurationVar(&flags.retryTimeout, "retry-timeout", 2*time.Minute, "stop retrying when no request has succeeded for this long")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print JSON Lines")
	return flags
}

func (f *reportFlags) addPeriodParameters() {
	f.addParameter("since", "start of the period: a date, or an RFC 3339 `time`")
	f.addParameter("until", "exclusive end of the period: a date, or an RFC 3339 `time`")
	f.addParameter("time-zone", "IANA time `zone` of days and of CSV times (default UTC)")
}

func (f *reportFlags) addParameter(name, usage string) {
	f.command.Flags().Func(name, usage, func(value string) error {
		f.query.Set(strings.ReplaceAll(name, "-", "_"), value)
		return nil
	})
}

// addAmountParameter adds a flag in dollars for a parameter in cents.
func (f *reportFlags) addAmountParameter(name, usage string) {
	f.command.Flags().Func(name, usage, func(value string) error {
		cents, isValid := claim.ParseDollars(value)
		if !isValid {
			return errors.New("must be an amount in dollars, such as 2500 or 2500.75")
		}
		f.query.Set(strings.ReplaceAll(name, "-", "_")+"_cents", strconv.FormatInt(cents, 10))
		return nil
	})
}

func (f *reportFlags) addCSVFlag() {
	f.command.Flags().BoolVar(&f.isCSV, "csv", false, "print CSV for a spreadsheet")
	f.command.MarkFlagsMutuallyExclusive("json", "csv")
}

// newReportReader returns a function that calls read with the current query, and retries while the gateway is unavailable.
func newReportReader[Body any](f *reportFlags, read func(*api.Client, context.Context, url.Values) (Body, error)) (func() (Body, error), error) {
	gateway, err := f.newClient()
	sendWithRetries := batch.NewRetrier(f.retryTimeout)
	return func() (body Body, err error) {
		err = sendWithRetries(f.command.Context(), func(ctx context.Context) (err error) {
			body, err = read(gateway, ctx, f.query)
			return err
		})
		return body, err
	}, err
}

func newClaimsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "claims",
		Short: "List claims by period, outcome, hold, amount and missing replica",
		Long: `List the decisions and resolutions that pass every given filter, oldest first. A decision shows its
newest finalization. A filter with several values takes them comma-separated, and passes any of them.`,
		Args: cobra.NoArgs,
	}
	flags := addReportFlags(command)
	flags.addCSVFlag()
	flags.addParameter("outcome", "`outcomes`: "+strings.Join(report.ListOutcomes(), ", "))
	flags.addParameter("hold", "`holds`: "+strings.Join(report.ListHolds(), ", "))
	flags.addParameter("review", "`results` of the review: "+strings.Join(report.ListReviewResults(), ", "))
	flags.addParameter("missing-replica", "`indexes` of replicas whose ballot the decision lacks")
	flags.addAmountParameter("min-payout", "lowest payout in `dollars`")
	flags.addAmountParameter("max-payout", "highest payout in `dollars`")
	flags.addAmountParameter("min-claimed", "lowest claimed amount in `dollars`")
	flags.addAmountParameter("max-claimed", "highest claimed amount in `dollars`")
	maxCount := command.Flags().Uint("limit", 0, "stop after this many claims (default: all)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		readPage, err := newReportReader(flags, (*api.Client).ListClaims)
		if err != nil {
			return err
		}
		calendar, err := api.ParseCalendar(flags.query)
		if err != nil {
			return err
		}
		var writeClaims func([]report.Claim) error
		for count, limit := 0, int(*maxCount); limit == 0 || count < limit; {
			flags.query.Set("limit", strconv.Itoa(api.MaxFeedLimit))
			if limit > 0 {
				flags.query.Set("limit", strconv.Itoa(min(limit-count, api.MaxFeedLimit)))
			}
			page, err := readPage()
			if err != nil {
				return fmt.Errorf("list claims: %w", err)
			}
			if writeClaims == nil && flags.isCSV {
				writeClaims = report.NewClaimCSVWriter(command.OutOrStdout(), page.Simulated, calendar.Location).WriteRows
			} else if writeClaims == nil {
				display.WriteSimulationWarning(command.ErrOrStderr(), page.Simulated)
				writeClaims = display.NewClaimWriter(command.OutOrStdout(), flags.isJSON).WritePage
			}
			if err := writeClaims(page.Claims); err != nil || page.Complete {
				return err
			}
			count += len(page.Claims)
			flags.query.Set("after", page.Cursor)
		}
		return nil
	}
	return command
}

func newReportCommand() *cobra.Command {
	return newCommandGroup("report", "Sum payments or tokens, or estimate the error rate, by day or month",
		newCalendarCommand("payments", "Sum the payments of each day or month", (*api.Client).SumPayments, display.WritePaymentReport),
		newCalendarCommand("tokens", "Sum each family's tokens of each day or month", (*api.Client).SumTokens, display.WriteTokenReport),
		newCalendarCommand("errors", "Estimate the wrong payouts from the reviews, by period and family", (*api.Client).EstimateErrors, display.WriteErrorReport))
}

func newCommandGroup(name, summary string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(group *cobra.Command, _ []string) error { return group.Help() }}
	group.AddCommand(commands...)
	return group
}

func newCalendarCommand[Report interface{ WriteCSV(io.Writer) error }](
	name, summary string, read func(*api.Client, context.Context, url.Values) (Report, error), writeText func(io.Writer, Report) error,
) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	flags := addReportFlags(command)
	flags.addCSVFlag()
	flags.addParameter("by", "length of each `period`: day or month (default day)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		readReport, err := newReportReader(flags, read)
		if err != nil {
			return err
		}
		body, err := readReport()
		switch {
		case err != nil:
			return fmt.Errorf("report %s: %w", name, err)
		case flags.isCSV:
			return body.WriteCSV(command.OutOrStdout())
		}
		return printBody(command, body, writeText, flags.isJSON)
	}
	return command
}

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain CLAIM_ID",
		Short: "Show what a claim's decision and payment waited for, and its tokens",
		Args:  cobra.ExactArgs(1),
	}
	flags := addGatewayFlags(command)
	attempt := command.Flags().Int("attempt", 0, "explain this attempt (default: the commit, or else the latest abort)")
	isJSON := command.Flags().Bool("json", false, "print one line of JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		readTimeline := func(ctx context.Context, claimID string) (*client.Timeline, error) {
			return gateway.GetTimeline(ctx, claimID, *attempt)
		}
		return printClaimRead(command, arguments[0], readTimeline, display.WriteTimeline, *isJSON)
	}
	return command
}
