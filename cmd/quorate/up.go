package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/localcluster/supervisor"
)

func newUpCommand() *cobra.Command {
	var (
		flags         initFlags
		listenAddress string
	)
	command := &cobra.Command{
		Use:   "up DIR",
		Short: "Run every node, a gateway and an archiver on this machine",
		Long: `Start the nodes, the gateway and the archiver of DIR, each in its own process, and stop them on an interrupt.
If DIR has no cluster, one is created, with its archive in DIR/archive. A process that exits later is reported and not restarted.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := arguments[0]
			if _, err := os.Stat(deployment.GetClusterPath(directory)); errors.Is(err, fs.ErrNotExist) {
				archivePath, err := filepath.Abs(filepath.Join(directory, "archive"))
				if err != nil {
					return err
				}
				flags.archives = []string{(&url.URL{Scheme: "file", Path: archivePath}).String()}
				if err := flags.createCluster(directory); err != nil {
					return err
				}
			} else if command.Flags().Changed("base-port") {
				slog.Warn("--base-port is ignored, because the cluster exists", "directory", directory)
			}
			return runCluster(command, directory, flags.scenarioPath, listenAddress)
		},
	}
	command.Flags().StringVar(&flags.scenarioPath, "scenario", "", "scenario file for the simulated models and adversaries")
	command.Flags().IntVar(&flags.basePort, "base-port", deployment.DefaultBasePort, "port of node 0 in a new cluster")
	command.Flags().StringVar(&listenAddress, "listen", api.DefaultAddress, "loopback address of the gateway")
	return command
}

func runCluster(command *cobra.Command, directory, scenarioPath, listenAddress string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	children := supervisor.New(supervisor.Options{
		Executable:      executable,
		Directory:       directory,
		CommonArguments: []string{"--log-level", command.Flag("log-level").Value.String()},
		NodeArguments:   []string{"--scenario", scenarioPath},
		ReportExit:      func(err error) { slog.Error("a child process ended", "error", err) },
	})
	defer children.Stop()
	ctx := command.Context()
	err = children.StartAll(ctx, listenAddress)
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "%d nodes are ready. Interrupt to stop them.\ngateway:    http://%s\nconsole:    http://%[2]s/console/\ntoken file: %s\ncluster:    %s\n",
		children.CountNodes(), listenAddress, filepath.Join(deployment.GetGatewayDirectory(directory), deployment.TokenFileName), deployment.GetClusterPath(directory))
	<-ctx.Done()
	return nil
}
