package main

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/cli/evaluation"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/node/model"
)

// newEvaluationGroup gives command the flags --against and --json, and returns its parent command.
func newEvaluationGroup(name string, command *cobra.Command, evaluate func(arguments []string, export *os.File, isJSON bool) error) *cobra.Command {
	exportPath := command.Flags().String("against", "", "`file` from \"quorate export --claims\" (required)")
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	cobra.CheckErr(command.MarkFlagRequired("against"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		export, err := os.Open(*exportPath)
		if err != nil {
			return fmt.Errorf("--against: %w", err)
		}
		defer export.Close()
		return evaluate(arguments, export, *isJSON)
	}
	return newCommandGroup(name, command.Short, command)
}

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "test POLICY --against EXPORT",
		Short: "Test a policy on recorded claims",
		Long: `Apply POLICY to the claims and votes in EXPORT, and print the outcomes that would change and the
failures by rule. No model is asked, and nothing is certified.`,
		Args: cobra.ExactArgs(1),
	}
	return newEvaluationGroup("policy", command, func(arguments []string, export *os.File, isJSON bool) error {
		document, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		candidate, err := checker.ParsePolicy(document)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		report, err := evaluation.ReplayPolicy(candidate, export)
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", export.Name(), err)
		case isJSON:
			return display.WriteJSON(command.OutOrStdout(), report)
		}
		return display.WritePolicyReport(command.OutOrStdout(), report)
	})
}

func newModelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "eval [MODEL.json] --against EXPORT",
		Short: "Evaluate a model on recorded claims",
		Long: `Ask the model that MODEL.json describes about the claims in EXPORT, and print its divergence, the
errors that it shares with each family, its abstentions, latency and tokens. Without MODEL.json,
print only the recorded families. The right answer to a claim is its resolution, or else its
review, or else its semantic commit. Nothing is certified.`,
		Args: cobra.MaximumNArgs(1),
	}
	var options evaluation.ModelOptions
	command.Flags().IntVar(&options.MaxClaimCount, "limit", 1000, "maximum number of claims to send to the model")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 32, "maximum number of claims in flight")
	command.Flags().DurationVar(&options.Timeout, "timeout", 20*time.Second, "time after which a claim counts as an abstention")
	command.Flags().BoolVar(&options.UsesOnlyReviews, "reviews-only", false, "score only the reviewed claims of the random sample from --since to --until, against their reviews")
	periodFlags := &reportFlags{command: command, query: url.Values{}}
	periodFlags.addPeriodParameters()
	group := newEvaluationGroup("model", command, func(arguments []string, export *os.File, isJSON bool) (err error) {
		if options.MaxClaimCount < 1 || options.Concurrency < 1 || options.Timeout <= 0 {
			return errors.New("--limit, --concurrency and --timeout must be positive")
		}
		if len(periodFlags.query) > 0 && !options.UsesOnlyReviews {
			return errors.New("--since, --until and --time-zone need --reviews-only")
		}
		calendar, err := api.ParseCalendar(periodFlags.query)
		if err != nil {
			return err
		}
		if options.SamplePeriod = calendar.Period; len(arguments) > 0 {
			if options.Candidate, err = model.OpenReloadable(arguments[0], true); err != nil {
				return err
			}
		}
		report, err := evaluation.EvaluateModels(command.Context(), export, options)
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", export.Name(), err)
		case isJSON:
			return display.WriteJSON(command.OutOrStdout(), report)
		}
		return display.WriteModelReport(command.OutOrStdout(), report)
	})
	group.Short = "Check a model's settings, or evaluate it on recorded claims"
	group.AddCommand(newModelCheckCommand())
	return group
}
