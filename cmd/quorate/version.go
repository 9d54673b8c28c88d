package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is set by release builds with -ldflags "-X main.version=...".
var version string

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var moduleVersion string
			if info, ok := debug.ReadBuildInfo(); ok {
				moduleVersion = info.Main.Version
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "quorate %s %s %s/%s\n",
				cmp.Or(version, moduleVersion, "(devel)"), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
