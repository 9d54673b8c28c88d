package main

import (
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/bench"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// benchGCPercent trades memory for less garbage collection beside the nodes under test.
const benchGCPercent = 300

// scenarioOverrides holds the flags that replace keys of the scenario file.
type scenarioOverrides struct {
	rate     float64
	duration time.Duration
	seed     uint64
}

func newBenchCommand() *cobra.Command {
	var (
		options     bench.Options
		overrides   scenarioOverrides
		isJSON      bool
		profilePath string
	)
	command := &cobra.Command{
		Use:   "bench SCENARIO",
		Short: "Play a scenario against real processes and check every answer",
		Long: `Start a temporary cluster, apply the load and the faults of SCENARIO, check the recorded history
against the five promises, and print a report. The exit status is 1 if a promise was broken.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.ScenarioPath = arguments[0]
			if options.Scenario, err = overrides.loadScenario(command, arguments[0]); err != nil {
				return err
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			if profilePath != "" {
				profile, err := os.Create(profilePath)
				if err != nil {
					return err
				}
				defer profile.Close()
				if err := pprof.StartCPUProfile(profile); err != nil {
					return err
				}
				defer pprof.StopCPUProfile()
			}
			debug.SetGCPercent(benchGCPercent)
			report, err := bench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			writeReport := report.WriteText
			if isJSON {
				writeReport = report.WriteJSON
			}
			if err := writeReport(command.OutOrStdout()); err != nil {
				return err
			}
			return report.GetError()
		},
	}
	flags := command.Flags()
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	flags.Float64Var(&overrides.rate, "rate", 0, "replace load.rate, in submissions per second")
	flags.DurationVar(&overrides.duration, "duration", 0, "replace the scenario's duration")
	flags.Uint64Var(&overrides.seed, "seed", 0, "replace the scenario's seed")
	flags.StringVar(&options.Via, "via", bench.ViaClient, `"client" calls the Go client, "http" a gateway process with HTTP/1.1, "https" one with TLS and HTTP/2`)
	flags.StringVar(&options.ClusterDirectory, "cluster", "", "drive the running simulated cluster whose directory this is")
	flags.StringVar(&options.DataDirectory, "data-directory", "", "parent of the temporary cluster (default: the system's temporary directory)")
	flags.StringArrayVar(&options.Archives, "archive", nil, `run an archiver for this empty bucket, and verify it: a URL, or "temporary" for a directory (repeatable)`)
	flags.BoolVar(&options.UsesHTTPSModels, "https-models", false, "serve the models from another process, over HTTPS (Linux only)")
	flags.BoolVar(&options.KeepData, "keep", false, "keep the temporary cluster and its logs")
	flags.Uint64Var(&options.PreloadCount, "preload", 0, "start every node with this many generated decisions")
	flags.StringVar(&options.PreloadTemplate, "preload-template", "", "keep the decisions of --preload in this directory, for later runs")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of the load generator to this file")
	return command
}

func (o *scenarioOverrides) loadScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	const maxRate = 1_000_000
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("rate") {
		if isInRange := o.rate >= 0 && o.rate <= maxRate; !isInRange {
			return nil, fmt.Errorf("--rate is %v; it must be from 0 to %d", o.rate, maxRate)
		}
		s.Load.Rate = o.rate
	}
	if command.Flags().Changed("duration") {
		if o.duration <= 0 {
			return nil, fmt.Errorf("--duration is %s; it must be positive", o.duration)
		}
		s.Duration = o.duration
	}
	if command.Flags().Changed("seed") {
		s.Seed = o.seed
	}
	return s, nil
}
