package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/verify"
)

func newVerifyCommand() *cobra.Command {
	var clusterPath, checkpointPath string
	var requiresExport bool
	command := &cobra.Command{
		Use:   "verify FILE --cluster cluster.json [--complete [--extends CHECKPOINT]]",
		Short: "Check a result, certificate, audit bundle, evidence or export offline",
		Long: `Check the JSON documents in FILE ("-" is standard input) against cluster.json, with no network.

FILE is an export, or holds results, certificates, audit bundles, pieces of evidence or responses of
the gateway. The exit status is 0 if all of them are valid and can belong to one log. It is 1, with
the reason, at the first one that is invalid or that shows a fork.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := cluster.Load(clusterPath)
			if err != nil {
				return err
			}
			verifier, err := verify.New(config)
			if err != nil {
				return err
			}
			input := command.InOrStdin()
			if arguments[0] != "-" {
				file, err := os.Open(arguments[0])
				if err != nil {
					return err
				}
				defer file.Close()
				input = file
			}
			if !requiresExport && checkpointPath == "" {
				return runUntilCanceled(command.Context(), func() error { return verifier.VerifyStream(input, command.OutOrStdout()) })
			}
			checkpoints, err := readCheckpointFile(checkpointPath)
			if err != nil {
				return err
			}
			return runUntilCanceled(command.Context(), func() error {
				description, err := verifier.VerifyExport(input, checkpoints...)
				if err == nil {
					_, err = fmt.Fprintln(command.OutOrStdout(), description)
				}
				return err
			})
		},
	}
	command.Flags().StringVar(&clusterPath, "cluster", "", "path of the cluster's cluster.json (required)")
	command.Flags().BoolVar(&requiresExport, "complete", false, "require FILE to be an export that holds every record of its period")
	command.Flags().StringVar(&checkpointPath, "extends", "", "require the export's log to extend the newest checkpoint in this `file`: a checkpoint, a result or an earlier export")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	return command
}

// readCheckpointFile returns the checkpoints of the --extends flag, or none if path is empty.
func readCheckpointFile(path string) ([]string, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--extends: %w", err)
	}
	defer file.Close()
	checkpoints, err := verify.ReadCheckpoints(file)
	if err != nil {
		return nil, fmt.Errorf("--extends %s: %w", path, err)
	}
	return checkpoints, nil
}
