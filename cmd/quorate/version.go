package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/config/buildinfo"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "quorate %s %s %s/%s\n",
				buildinfo.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
