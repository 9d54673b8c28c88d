package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/bench/leader"
	"github.com/lorvane/quorate/internal/bench"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// loadGeneratorGCPercent is the value that `quorate bench` uses.
const loadGeneratorGCPercent = 300

// system is one side of the comparison.
type system struct{ name, executable, settings string }

type comparison struct {
	quoratePath  string
	peerSettings []string
	repeatCount  int
	rates        []float64
	duration     time.Duration
	seedOffset   uint64
	keepData     bool
}

func newCompareCommand() *cobra.Command {
	var c comparison
	command := &cobra.Command{
		Use:   "leaderbench SCENARIO...",
		Short: "Play scenarios against Quorate and SmartBFT alternately, and print one row for each run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			debug.SetGCPercent(loadGeneratorGCPercent)
			return c.runScenarios(command.Context(), paths, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&c.quoratePath, "quorate", "", "path of the quorate binary (default: run only SmartBFT)")
	flags.StringArrayVar(&c.peerSettings, "smartbft", []string{""}, `settings of a SmartBFT variant, such as "batch_interval: 2ms, decisions_per_leader: 3"; repeatable`)
	flags.IntVar(&c.repeatCount, "repeats", 3, "runs of each system; run i adds i to the seed, from 0")
	flags.Float64SliceVar(&c.rates, "rate", nil, "replace load.rate with each of these values")
	flags.DurationVar(&c.duration, "duration", 0, "replace the scenario's duration")
	flags.Uint64Var(&c.seedOffset, "seed-offset", 0, "add this to every seed")
	flags.BoolVar(&c.keepData, "keep", false, "keep the temporary clusters and their logs")
	return command
}

func (c *comparison) listSystems() (systems []system, err error) {
	if c.quoratePath != "" {
		systems = append(systems, system{name: "quorate", executable: c.quoratePath})
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for _, settings := range c.peerSettings {
		if _, err := leader.ParseSettings(settings); err != nil {
			return nil, err
		}
		systems = append(systems, system{strings.TrimSpace("smartbft " + settings), executable, settings})
	}
	return systems, nil
}

// listRuns returns one entry for each scenario and rate.
func (c *comparison) listRuns(paths []string) (runs []bench.Options, err error) {
	for _, path := range paths {
		s, err := scenario.Load(path)
		if err != nil {
			return nil, err
		}
		if err := checkSupport(s); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if c.duration > 0 {
			s.Duration = c.duration
		}
		rates := c.rates
		if len(rates) == 0 {
			rates = []float64{s.Load.Rate}
		}
		for _, rate := range rates {
			variant := *s
			variant.Load.Rate, variant.Seed = rate, s.Seed+c.seedOffset
			runs = append(runs, bench.Options{
				Scenario: &variant, ScenarioPath: path, Via: bench.ViaClient, KeepData: c.keepData, Logger: slog.New(slog.DiscardHandler),
			})
		}
	}
	return runs, nil
}

func checkSupport(s *scenario.Scenario) error {
	for _, adversary := range s.Adversaries {
		if slices.Contains([]string{"equivocate", "withhold", "forge"}, adversary.Behavior) {
			return fmt.Errorf("the SmartBFT node has no %s behavior", adversary.Behavior)
		}
	}
	if s.Committees != 1 || slices.ContainsFunc(s.Events, func(event scenario.Event) bool { return event.Start != nil }) {
		return errors.New("the SmartBFT node supports neither several committees nor start events")
	}
	return nil
}

// runScenarios completes all runs even if one breaks a promise, and then returns the violations.
func (c *comparison) runScenarios(ctx context.Context, paths []string, output io.Writer) (violations error) {
	systems, err := c.listSystems()
	if err != nil {
		return err
	}
	runs, err := c.listRuns(paths)
	if err != nil {
		return err
	}
	writeHeader(output)
	for range c.repeatCount {
		for _, options := range runs {
			for _, current := range systems {
				if err := os.Setenv(settingsVariable, current.settings); err != nil {
					return err
				}
				options.Executable = current.executable
				report, err := bench.Run(ctx, options)
				if err != nil {
					return fmt.Errorf("%s on %s: %w", options.ScenarioPath, current.name, err)
				}
				writeRow(output, current.name, report)
				if err := report.GetError(); err != nil {
					violations = errors.Join(violations, fmt.Errorf("%s on %s: %w; the first is %+v", report.Scenario, current.name, err, report.Violations[0]))
				}
			}
			options.Scenario.Seed++
		}
	}
	return violations
}
