package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/cli/modelcheck"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

type modelCheckFlags struct {
	modelcheck.Options
	claimsPath, policyPath, outputPath string
	claimCount                         int
	isJSON                             bool
}

func newModelCheckCommand() *cobra.Command {
	var flags modelCheckFlags
	command := &cobra.Command{
		Use:   "check SETTINGS",
		Short: "Try a model.json against its endpoint",
		Long: `Send a few claims to the endpoint that SETTINGS describes, and measure its context with about 120,000
tokens of padding. Print the model that answers, the latency, the quota that --rate needs, and the
settings to use. The command fails if SETTINGS cannot be used as it is.`,
		Args: cobra.ExactArgs(1),
		RunE: flags.runCheck,
	}
	command.Flags().Float64Var(&flags.ClaimsPerSecond, "rate", 11, "peak load in claims a second")
	command.Flags().IntVar(&flags.claimCount, "count", 12, "maximum number of claims to send")
	command.Flags().IntVar(&flags.Concurrency, "concurrency", 4, "maximum number of claims in flight")
	command.Flags().DurationVar(&flags.Timeout, "timeout", 5*time.Minute, "timeout of each call")
	command.Flags().StringVar(&flags.claimsPath, "claims", "", "`file` of claims as JSON Lines (default: generated claims)")
	command.Flags().StringVar(&flags.policyPath, "policy", "", "policy `file` (default: the built-in policy)")
	command.Flags().StringVar(&flags.outputPath, "output", "", "`file` that receives SETTINGS with the printed changes")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print the report as JSON")
	return command
}

func (f *modelCheckFlags) runCheck(command *cobra.Command, arguments []string) error {
	const maxRate = 1e6
	if f.claimCount < 1 || f.Concurrency < 1 || f.Timeout <= 0 || !(f.ClaimsPerSecond > 0 && f.ClaimsPerSecond <= maxRate) {
		return errors.New("--count, --concurrency, --timeout and --rate must be positive, and --rate at most 1000000")
	}
	f.SettingsPath = arguments[0]
	if err := f.loadPolicy(); err != nil {
		return fmt.Errorf("--policy: %w", err)
	}
	if err := f.loadClaims(); err != nil {
		return fmt.Errorf("--claims: %w", err)
	}
	report, err := modelcheck.CheckSettings(command.Context(), f.Options)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", f.SettingsPath, err)
	case f.isJSON:
		err = display.WriteJSON(command.OutOrStdout(), report)
	default:
		err = display.WriteModelCheck(command.OutOrStdout(), report)
	}
	if err == nil && f.outputPath != "" {
		err = os.WriteFile(f.outputPath, append(report.Settings, '\n'), 0o600)
	}
	if err == nil && len(report.Problems) > 0 {
		return fmt.Errorf("%s cannot be used as it is; the report lists the problems", f.SettingsPath)
	}
	return err
}

func (f *modelCheckFlags) loadPolicy() error {
	if f.Policy = checker.GetDefaultPolicy(); f.policyPath == "" {
		return nil
	}
	document, err := os.ReadFile(f.policyPath)
	if err == nil {
		f.Policy, err = checker.ParsePolicy(document)
	}
	return err
}

func (f *modelCheckFlags) loadClaims() error {
	if f.claimsPath == "" {
		defaults := scenario.GetDefault()
		for index := range uint64(f.claimCount) {
			f.Claims = append(f.Claims, simmodel.GenerateClaim(defaults.Seed, index, defaults.Load.NarrativeBytes))
		}
		return nil
	}
	content, err := os.ReadFile(f.claimsPath)
	if err != nil {
		return err
	}
	for index, line := range bytes.Split(textdecoding.DecodeBytes(content), []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 || len(f.Claims) == f.claimCount {
			continue
		}
		subject, err := claim.Parse(line)
		if err != nil {
			return fmt.Errorf("line %d: %w", index+1, err)
		}
		f.Claims = append(f.Claims, subject)
	}
	if len(f.Claims) == 0 {
		return fmt.Errorf("%s has no claim", f.claimsPath)
	}
	return nil
}
