package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/admin"
)

func newSetArchiveCommand() *cobra.Command {
	var abandonsCurrent bool
	command := newProposingSubcommand("set-archive DIR/admin [URL [URL]]", "Name the buckets of the archive", 1,
		func(ctx context.Context, session *admin.Session, urls []string) ([]admin.Outcome, error) {
			return session.SetArchive(ctx, urls, abandonsCurrent)
		})
	command.Args = cobra.MinimumNArgs(1)
	command.Long = `Replace the list of buckets. A URL is s3://BUCKET/PREFIX or file:///DIRECTORY. From then on, a payment
appears only once quorate archiver has written its record to one of them and the nodes have read it there.`
	command.Flags().BoolVar(&abandonsCurrent, "abandon-current", false, "drop a bucket without keeping a full one, although the nodes may have deleted claims that only it holds")
	return command
}
