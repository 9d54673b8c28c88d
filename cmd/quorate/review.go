package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func newReviewCommand() *cobra.Command {
	return newCommandGroup("review", "Sample commits, and review them without seeing the models' answers",
		newSampleCommand(), newBlindClaimCommand(), newAddReviewCommand())
}

func newSampleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sample",
		Short: "List the commits to review",
		Long: `List the commits of a period that took effect without a person, in the order of their draws.
A draw is a hash of the certified decision, so there is no seed and every gateway lists the same.
Review them from the top and skip none. "quorate report errors" then gives the error rate.`,
		Args: cobra.NoArgs,
	}
	flags := addReportFlags(command)
	flags.addParameter("rate", "end the sample at this `fraction` of the commits, such as 0.001")
	maxCount := command.Flags().Int("limit", 100, "maximum number of commits; with --rate, the default is no limit")
	isUnreviewed := command.Flags().Bool("unreviewed", false, "omit the commits that have a review")
	exportPath := command.Flags().String("export", "", "compute the sample from this `file` of \"quorate export\", without a gateway")
	command.RunE = func(command *cobra.Command, _ []string) error {
		query, err := api.ParseSampleQuery(flags.query)
		if query.Limit, query.SkipsReviewed = *maxCount, *isUnreviewed; query.Rate > 0 && !command.Flags().Changed("limit") {
			query.Limit = 1 << 31
		}
		if err == nil && query.Limit < 1 {
			err = errors.New("--limit must be positive")
		}
		if err != nil {
			return err
		}
		writer := display.NewSampleWriter(command.OutOrStdout(), flags.isJSON)
		if *exportPath != "" {
			return printExportSample(*exportPath, query, writer)
		}
		return printGatewaySample(flags, query, writer)
	}
	return command
}

func printExportSample(path string, query report.SampleQuery, writer *display.ListWriter[report.SampledClaim]) error {
	export, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("--export: %w", err)
	}
	defer export.Close()
	page, err := report.DrawSampleFromExport(export, query)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return writer.WritePage(page.Claims)
}

func printGatewaySample(flags *reportFlags, query report.SampleQuery, writer *display.ListWriter[report.SampledClaim]) error {
	readPage, err := newReportReader(flags, (*api.Client).DrawSample)
	if err != nil {
		return err
	}
	flags.query.Set("unreviewed", strconv.FormatBool(query.SkipsReviewed))
	for remainingCount := query.Limit; remainingCount > 0; {
		flags.query.Set("limit", strconv.Itoa(min(remainingCount, api.MaxFeedLimit)))
		page, err := readPage()
		if err != nil {
			return fmt.Errorf("sample: %w", err)
		}
		if err := writer.WritePage(page.Claims); err != nil || page.Cursor == "" {
			return err
		}
		remainingCount -= len(page.Claims)
		flags.query.Set("after", page.Cursor)
	}
	return nil
}

func newBlindClaimCommand() *cobra.Command {
	command := &cobra.Command{Use: "show CLAIM_ID", Short: "Print a committed claim without any answer to it", Args: cobra.ExactArgs(1)}
	flags := addGatewayFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the claim and its policy as one line of JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		return printClaimRead(command, arguments[0], gateway.GetBlindClaim, display.WriteBlindClaim, *isJSON)
	}
	return command
}

func newAddReviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add CLAIM_ID --verdict approve|deny [--payout-cents N]",
		Short: "Record your own answer to a commit",
		Long: `Record a certified review of the commit of CLAIM_ID. It changes no total, and can never be replaced.
The command can be repeated. It prints the record only for a token with the scope read, because that
record says whether the review agrees with the commit.`,
		Args: cobra.ExactArgs(1),
	}
	flags, set := addGatewayFlags(command), command.Flags()
	var answer record.ReviewAnswer
	verdict := set.String("verdict", "", "approve or deny")
	addPayoutFlag(command, &answer.PayoutCents)
	isJSON := set.Bool("json", false, "print the record with its certificate as one line of JSON")
	cobra.CheckErr(command.MarkFlagRequired("verdict"))
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if answer.Verdict, err = parseVerdictFlag(command, *verdict); err != nil {
			return err
		}
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		event, err := gateway.SubmitReview(command.Context(), arguments[0], answer)
		if err != nil {
			return fmt.Errorf("review %q: %w", arguments[0], err)
		}
		if event == nil {
			return printBody(command, &api.ReviewReceipt{ClaimID: arguments[0]}, func(output io.Writer, receipt *api.ReviewReceipt) error {
				_, err := fmt.Fprintf(output, "The review of %s is recorded.\n", receipt.ClaimID)
				return err
			}, *isJSON)
		}
		return printBody(command, event, func(output io.Writer, event *verify.Event) error {
			_, err := fmt.Fprintln(output, verify.DescribeEntry(event.Record))
			return err
		}, *isJSON)
	}
	return command
}

func addPayoutFlag(command *cobra.Command, cents *int64) {
	// An Int64 flag would read an amount with a leading zero as octal.
	command.Flags().Func("payout-cents", "the total in `cents` that is owed on the history; required for an approval", func(text string) (err error) {
		if *cents, err = strconv.ParseInt(text, 10, 64); err != nil {
			return errors.New("must be a whole number of cents")
		}
		return nil
	})
}

func parseVerdictFlag(command *cobra.Command, text string) (verdict claim.Verdict, _ error) {
	if verdict.UnmarshalText([]byte(text)) != nil {
		return verdict, fmt.Errorf("--verdict %q is not approve or deny", text)
	}
	if verdict == claim.Approve && !command.Flags().Changed("payout-cents") {
		return verdict, fmt.Errorf("--payout-cents is required with --verdict %s", text)
	}
	return verdict, nil
}
