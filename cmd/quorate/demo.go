package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Decide claims on a temporary 13-node cluster with one lying and one crashed replica",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(command.Context(), executable, command.OutOrStdout())
		},
	}
}
