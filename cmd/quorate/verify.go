package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/verify"
)

func newVerifyCommand() *cobra.Command {
	var clusterPath string
	command := &cobra.Command{
		Use:   "verify FILE --cluster cluster.json",
		Short: "Check a result, certificate, audit bundle or evidence offline",
		Long: `Check the JSON documents in FILE ("-" is standard input) against cluster.json, with no network.

FILE holds one or more results, certificates, audit bundles, pieces of evidence, or responses of
the history, feed and evidence endpoints. The exit status is 0 if all of them are valid, and 1,
with the reason, at the first one that is not.`,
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
			return verifier.VerifyStream(input, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&clusterPath, "cluster", "", "path of the cluster's cluster.json (required)")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	return command
}
