package main

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/sim/frontier"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

func newSimFrontierCommand() *cobra.Command {
	var claimCount int
	var seed uint64
	var scenarioPaths []string
	var isJSON bool
	command := &cobra.Command{
		Use:   "frontier [CASE...]",
		Short: "Measure commits against wrong commits, for the ledger and for alternative rules",
		Long:  "Run simulated answers through the production ledger with no network, one case per core.\nWith no CASE and no --scenario, every standard case runs.",
		RunE: func(command *cobra.Command, names []string) error {
			if claimCount < 1 {
				return fmt.Errorf("--claims must be positive, got %d", claimCount)
			}
			cases, err := selectFrontierCases(names, scenarioPaths, seed)
			if err != nil {
				return err
			}
			var outputMutex sync.Mutex
			group, ctx := errgroup.WithContext(command.Context())
			group.SetLimit(runtime.GOMAXPROCS(0))
			for _, measured := range cases {
				group.Go(func() error {
					report, err := frontier.Run(ctx, measured, claimCount)
					if err != nil {
						return err
					}
					outputMutex.Lock()
					defer outputMutex.Unlock()
					if !isJSON {
						return report.WriteText(command.OutOrStdout())
					}
					line, err := json.Marshal(report)
					if err == nil {
						_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", line)
					}
					return err
				})
			}
			return group.Wait()
		},
	}
	command.Flags().IntVar(&claimCount, "claims", 100_000, "number of claims in each case")
	command.Flags().Uint64Var(&seed, "seed", 1, "random seed of every case; replaces the seed of a scenario file")
	command.Flags().StringArrayVar(&scenarioPaths, "scenario", nil, "scenario file to run as a case (repeatable)")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per case")
	return command
}

func selectFrontierCases(names, scenarioPaths []string, seed uint64) ([]frontier.Case, error) {
	standard := frontier.ListCases(seed)
	if len(names)+len(scenarioPaths) == 0 {
		return standard, nil
	}
	var standardNames []string
	for _, candidate := range standard {
		standardNames = append(standardNames, candidate.Scenario.Name)
	}
	var cases []frontier.Case
	for _, name := range names {
		index := slices.Index(standardNames, name)
		if index < 0 {
			return nil, fmt.Errorf("case %q is not one of %q", name, standardNames)
		}
		cases = append(cases, standard[index])
	}
	for _, path := range scenarioPaths {
		loaded, err := scenario.Load(path)
		if err != nil {
			return nil, err
		}
		loaded.Seed = seed
		cases = append(cases, frontier.Case{Scenario: loaded})
	}
	return cases, nil
}
