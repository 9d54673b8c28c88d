package main

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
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
	hosts, archives                      []string
	scenarioPath, policyPath, modelsPath string
	nodeKeys, adminKeys                  []ed25519.PublicKey
	gatewayKey                           ed25519.PublicKey
	adminThreshold                       int
}

func newInitCommand() *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init DIR",
		Short: "Create the keys and configuration of a cluster",
		Long: `Create DIR/cluster.json and a directory for each role: node-N, gateway and admin. Each can be
moved to its machine alone, and has no secret of another role. No file is ever overwritten.
A role whose public key comes from quorate keygen gets a directory without a private key.

Without --models the cluster runs simulated models and marks its decisions as simulated.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.createCluster(arguments[0]); err != nil {
				return err
			}
			if flags.modelsPath != "" && len(flags.archives) == 0 {
				slog.Warn("without --archive, the loss of the nodes' disks loses paid decisions; quorate admin set-archive adds a bucket later")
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
	addPublicKeyListFlag(command, &flags.nodeKeys, "node-keys", "comma-separated public key `files` of all nodes, in order (default: generate the keys here)")
	addPublicKeyFlag(command, &flags.gatewayKey, "gateway-key", "public key `file` of the gateway (default: generate the key here)")
	addPublicKeyListFlag(command, &flags.adminKeys, "admin-keys", "comma-separated public key `files` of the admins (default: generate one key here)")
	command.Flags().IntVar(&flags.adminThreshold, "admin-threshold", 0, "number of admin keys that must sign a command (default: a majority)")
	command.Flags().StringArrayVar(&flags.archives, "archive", nil, "`URL` of a bucket for the archive: s3://BUCKET/PREFIX or file:///DIRECTORY (repeat it for a second bucket)")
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
	options.BasePort, options.Hosts, options.Archives = f.basePort, f.hosts, f.archives
	options.NodeKeys, options.GatewayKey, options.AdminKeys, options.AdminThreshold = f.nodeKeys, f.gatewayKey, f.adminKeys, f.adminThreshold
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
