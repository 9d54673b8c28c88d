// Command quorate runs and operates a Quorate cluster.
package main

import (
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/concurrency/logqueue"
	"github.com/lorvane/quorate/internal/localcluster/supervisor"
	"github.com/lorvane/quorate/internal/node/model"
)

func main() { supervisor.RunMain("quorate", newRootCommand().ExecuteContext) }

func newRootCommand() *cobra.Command {
	var logLevel string
	root := &cobra.Command{
		Use:           "quorate",
		Short:         "Certified insurance-claim decisions from a committee of model replicas",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			var level slog.Level
			if err := level.UnmarshalText([]byte(logLevel)); err != nil {
				return fmt.Errorf("--log-level %q is not debug, info, warn or error", logLevel)
			}
			logOutput := command.ErrOrStderr()
			if name := command.Name(); name == "node" || name == "gateway" || name == "archiver" {
				// A server outlives a log collector that blocks or exits.
				signal.Ignore(syscall.SIGPIPE)
				logOutput = logqueue.NewWriter(logOutput)
			}
			slog.SetDefault(slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: level})))
			model.RedactStandardLog()
			return nil
		},
	}
	root.PersistentFlags().StringVar(&logLevel, "log-level", "info", "lowest level logged to standard error: debug, info, warn or error")
	root.AddCommand(
		newSimCommand(),
		newSubmitCommand(),
		newVerifyCommand(),
		newGetCommand(),
		newStatusCommand(),
		newAuditCommand(),
		newQueueCommand(),
		newWaitingCommand(),
		newRetryCommand(),
		newResolveCommand(),
		newPaymentsCommand(),
		newClaimsCommand(),
		newExplainCommand(),
		newReportCommand(),
		newReviewCommand(),
		newExportCommand(),
		newPolicyCommand(),
		newModelCommand(),
		newKeygenCommand(),
		newTokenCommand(),
		newLoginCommand(),
		newAdminCommand(),
		newVersionCommand(),
		newInitCommand(),
		newUpCommand(),
		newNodeCommand(),
		newGatewayCommand(),
		newArchiverCommand(),
		newArchiveCommand(),
		newRestoreCommand(),
		newBenchCommand(),
		newDemoCommand(),
	)
	return root
}
