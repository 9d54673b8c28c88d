// Command leaderbench compares Quorate with the same service over SmartBFT.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/supervisor"
)

func main() {
	supervisor.ExitWithSupervisor()
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stopSignals)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "leaderbench:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := newCompareCommand()
	root.SilenceUsage, root.SilenceErrors, root.CompletionOptions.DisableDefaultCmd = true, true, true
	root.AddCommand(newNodeCommand())
	return root
}
