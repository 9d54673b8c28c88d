package main

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/sim/simserver"
)

func newSimCommand() *cobra.Command {
	command := &cobra.Command{Use: "sim", Short: "Generate claims, serve simulated models and measure the decision rule"}
	command.AddCommand(
		newSimClaimsCommand(),
		newSimServeCommand(),
		newSimFrontierCommand(),
	)
	return command
}

func newSimClaimsCommand() *cobra.Command {
	var count, seed uint64
	var narrativeBytes int
	command := &cobra.Command{
		Use:   "claims",
		Short: "Print generated claims as JSON Lines",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if narrativeBytes < 0 || narrativeBytes > scenario.MaxNarrativeBytes {
				return fmt.Errorf("--narrative-bytes must be between 0 and %d, got %d", scenario.MaxNarrativeBytes, narrativeBytes)
			}
			output := bufio.NewWriter(command.OutOrStdout())
			for index := uint64(0); index < count && command.Context().Err() == nil; index++ {
				if _, err := output.Write(append(simmodel.GenerateClaim(seed, index, narrativeBytes).Encode(), '\n')); err != nil {
					return err
				}
			}
			return errors.Join(output.Flush(), command.Context().Err())
		},
	}
	defaults := scenario.GetDefault()
	command.Flags().Uint64Var(&count, "count", 10, "number of claims")
	command.Flags().Uint64Var(&seed, "seed", defaults.Seed, "random seed; each seed has its own claim IDs")
	command.Flags().IntVar(&narrativeBytes, "narrative-bytes", defaults.Load.NarrativeBytes, "size of each narrative")
	return command
}

func newSimServeCommand() *cobra.Command {
	var listenAddress, scenarioPath, loadStartPath, certificatePath, keyPath string
	var seed uint64
	command := &cobra.Command{
		Use:   "serve",
		Short: "Serve simulated models over the OpenAI chat-completions protocol",
		Long:  "Serve the models replica-0, replica-1, ... of a scenario over the OpenAI chat-completions protocol.\nOnly a cluster that is marked as simulated accepts their replies.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			models := scenario.GetDefault()
			if scenarioPath != "" {
				if models, err = scenario.Load(scenarioPath); err != nil {
					return err
				}
			}
			if command.Flags().Changed("seed") {
				models.Seed = seed
			}
			scheme, tlsConfig := "http", (*tls.Config)(nil)
			if certificatePath != "" {
				certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
				if err != nil {
					return fmt.Errorf("--tls-certificate and --tls-key: %w", err)
				}
				scheme, tlsConfig = "https", &tls.Config{Certificates: []tls.Certificate{certificate}}
			}
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			node.ConfigureRuntime()
			slog.Info("serving simulated models", "base_url", scheme+"://"+listener.Addr().String()+"/v1", "model_count", len(models.ListReplicas()))
			return simserver.Serve(command.Context(), listener, models, launch.NewClock(command.Context(), loadStartPath), tlsConfig)
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:8490", "listen address")
	command.Flags().StringVar(&scenarioPath, "scenario", "", "scenario file that describes the models")
	command.Flags().Uint64Var(&seed, "seed", 0, "replace the seed of --scenario")
	command.Flags().StringVar(&loadStartPath, "load-start-file", "", loadStartUsage)
	command.Flags().StringVar(&certificatePath, "tls-certificate", "", "PEM file with the certificate chain")
	command.Flags().StringVar(&keyPath, "tls-key", "", "PEM file with the private key")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}
