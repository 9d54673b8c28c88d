package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/migration"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

const loadStartUsage = "file that will hold the RFC 3339 time from which --scenario counts (default: process start)"

func newNodeCommand() *cobra.Command {
	var (
		scenarioPath, dataDirectory, loadStartPath string
		seed                                       uint64
	)
	command := &cobra.Command{
		Use:   "node DIR/node-N",
		Short: "Run one node",
		Long: `Run one node until interrupted. It asks the endpoint in its model.json. A node of a
simulated cluster that has no model.json uses the simulator.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := deployment.LoadNode(arguments[0])
			if err != nil {
				return err
			}
			var s *scenario.Scenario
			if scenarioPath != "" {
				if s, err = scenario.Load(scenarioPath); err != nil {
					return err
				}
				if command.Flags().Changed("seed") {
					s.Seed = seed
				}
			}
			var options node.Options
			if config.Cluster.Simulated || s != nil {
				options, err = launch.NewNodeOptions(config, s, launch.NewClock(command.Context(), loadStartPath))
			} else {
				options, err = node.LoadOptions(config)
			}
			if err != nil {
				return err
			}
			options.DataDirectory, options.DrainsAtStop = cmp.Or(dataDirectory, options.DataDirectory), true
			node.ConfigureRuntime()
			return migration.RunNode(command.Context(), options)
		},
	}
	command.Flags().StringVar(&dataDirectory, "data", "", "directory of the node's state (default DIR/node-N/data)")
	command.Flags().StringVar(&scenarioPath, "scenario", "", "scenario file for the simulated model and adversary")
	command.Flags().Uint64Var(&seed, "seed", 0, "replace the seed of --scenario")
	command.Flags().StringVar(&loadStartPath, "load-start-file", "", loadStartUsage)
	return command
}
