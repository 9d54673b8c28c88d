// Command leaderbench compares Quorate with the same service over SmartBFT.
package main

import (
	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/localcluster/supervisor"
)

func main() { supervisor.RunMain("leaderbench", newRootCommand().ExecuteContext) }

func newRootCommand() *cobra.Command {
	root := newCompareCommand()
	root.SilenceUsage, root.SilenceErrors, root.CompletionOptions.DisableDefaultCmd = true, true, true
	root.AddCommand(newNodeCommand())
	return root
}
