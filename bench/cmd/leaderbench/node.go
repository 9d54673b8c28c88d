package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/bench/leader"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// settingsVariable passes the text of leader.Settings to the node processes.
const settingsVariable = "LEADERBENCH_SETTINGS"

// newNodeCommand accepts the command line with which the scenario runner starts `quorate node`.
func newNodeCommand() *cobra.Command {
	var (
		scenarioPath, loadStartPath string
		seed                        uint64
	)
	command := &cobra.Command{
		Use: "node DIRECTORY", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := leader.ParseSettings(os.Getenv(settingsVariable))
			if err != nil {
				return err
			}
			config, err := deployment.LoadNode(arguments[0])
			if err != nil {
				return err
			}
			s, err := scenario.Load(scenarioPath)
			if err != nil {
				return err
			}
			s.Seed = seed
			node.ConfigureRuntime()
			clock := launch.NewClock(command.Context(), loadStartPath)
			options, err := launch.NewNodeOptions(config, s, clock)
			if err != nil {
				return err
			}
			return leader.RunNode(command.Context(), options, settings, leader.NewStall(s, config.Replica, clock))
		},
	}
	command.Flags().StringVar(&scenarioPath, "scenario", "", "scenario file")
	command.Flags().Uint64Var(&seed, "seed", 0, "seed of the scenario")
	command.Flags().StringVar(&loadStartPath, "load-start-file", "", "file that will hold the start of the load")
	return command
}
