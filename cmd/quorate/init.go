package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// initFlags holds the flags that describe a new cluster.
type initFlags struct {
	basePort, committeeCount             int
	hosts                                []string
	scenarioPath, policyPath, modelsPath string
}

func newInitCommand() *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init DIR",
		Short: "Create the keys and configuration of a cluster",
		Long: `Create DIR/cluster.json and a directory for each role: node-N, gateway and admin. Each can be
moved to its machine alone, and has no secret of another role. No file is ever overwritten.

Without --models the cluster runs simulated models and marks its decisions as simulated.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.createCluster(arguments[0]); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), deployment.GetClusterPath(arguments[0]))
			return err
		},
	}
	command.Flags().IntVar(&flags.basePort, "base-port", deployment.DefaultBasePort, "port of node 0; node N uses this port plus N, and the metrics ports follow")
	command.Flags().StringSliceVar(&flags.hosts, "hosts", nil, "comma-separated hosts, assigned to the nodes in rotation (default: loopback only)")
	command.Flags().IntVar(&flags.committeeCount, "committees", 0, "number of independent committees (default: the scenario's, or 1)")
	command.Flags().StringVar(&flags.scenarioPath, "scenario", "", "scenario file whose families define the replicas")
	command.Flags().StringVar(&flags.policyPath, "policy", "", "policy file (default: the built-in policy)")
	command.Flags().StringVar(&flags.modelsPath, "models", "", "JSON file with the families and their endpoints")
	command.MarkFlagsMutuallyExclusive("scenario", "models")
	return command
}

func (f *initFlags) createCluster(directory string) (err error) {
	s := scenario.GetDefault()
	if f.scenarioPath != "" {
		if s, err = scenario.Load(f.scenarioPath); err != nil {
			return err
		}
	}
	options := launch.NewInitOptions(s)
	options.BasePort, options.Hosts = f.basePort, f.hosts
	if f.committeeCount != 0 {
		options.CommitteeCount = f.committeeCount
	}
	if f.modelsPath != "" {
		if options.Replicas, err = launch.LoadModels(f.modelsPath); err != nil {
			return err
		}
	}
	if f.policyPath != "" {
		document, err := os.ReadFile(f.policyPath)
		if err != nil {
			return err
		}
		if options.Policy, err = checker.ParsePolicy(document); err != nil {
			return fmt.Errorf("%s: %w", f.policyPath, err)
		}
	}
	return deployment.Init(directory, options)
}
