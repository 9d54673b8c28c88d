package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/restore"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIR/node-N",
		Short: "Fill the data directory of a stopped node from the archive",
		Long: `Give a stopped node the archived records and the newest certified snapshot. It keeps the records that the
node has, and resumes after an interruption. Start the node afterwards, and it fetches the rest from its peers.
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
		if len(*urls) == 0 {
			trusted, err := deployment.ReadNodeState[deployment.NodeTrustedCheckpoint](config.Directory, deployment.NodeTrustedCheckpointFileName)
			if err != nil {
				return err
			}
			*urls = trusted.GetArchives(config.Cluster.Archives)
		}
		if len(*urls) == 0 {
			return errors.New("the node directory names no archive; pass --archive URL")
		}
		buckets := make([]bucket.Reader, len(*urls))
		for index, url := range *urls {
			if buckets[index], err = bucket.Open(url); err != nil {
				return err
			}
		}
		node.ConfigureRuntime()
		result, err := restore.FillNode(command.Context(), config, cmp.Or(*dataDirectory, deployment.GetDataDirectory(config.Directory)), buckets)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "committee %d, generation %d: restored %d records, of which the snapshot covers %d\n",
			config.Committee, result.Generation, result.RecordCount, result.SnapshotSize)
		return err
	}
	return command
}
