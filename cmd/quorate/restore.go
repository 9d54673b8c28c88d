package main

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/restore"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIR/node-N",
		Short: "Fill the data directory of a stopped node from the archive",
		Long: `Give a stopped node the archived records and the newest certified snapshot. It keeps the records that the
node has, and resumes after an interruption. It follows the archive to the buckets that set-archive has named since.
Start the node afterwards, and it fetches the rest from its peers.
If they have lost their data too, follow "Restore the whole cluster" in docs/guides/runbooks.md.`,
		Args: cobra.ExactArgs(1),
	}
	urls := command.Flags().StringArray("archive", nil, "`URL` of a bucket (repeatable; default: those in witness.json, or else in cluster.json)")
	dataDirectory := command.Flags().String("data", "", "directory of the node's state (default DIR/node-N/data)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := deployment.LoadNode(arguments[0])
		if err != nil {
			return err
		}
		if err := deployment.CheckServiceUser(config.Directory); err != nil {
			return err
		}
		node.ConfigureRuntime()
		buckets, err := restore.FindBuckets(command.Context(), config, *urls)
		if err != nil {
			return err
		}
		path := cmp.Or(*dataDirectory, deployment.GetDataDirectory(config.Directory))
		slog.Info("restoring; the node must run with the same --data", "data", path)
		result, err := restore.FillNode(command.Context(), config, path, buckets)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "committee %d, generation %d: restored %d records, of which the snapshot covers %d\n",
			config.Committee, result.Generation, result.RecordCount, result.SnapshotSize)
		return err
	}
	return command
}
