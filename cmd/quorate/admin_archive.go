package main

import (
	"context"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/record"
)

func newSetArchiveCommand() *cobra.Command {
	var abandonsCurrent, allowsSingleCopy, allowsLost bool
	command := newProposingSubcommand("set-archive DIR/admin [URL [URL]]", "Name the buckets of the archive", 1,
		func(ctx context.Context, session *admin.Session, urls []string) ([]admin.Outcome, error) {
			if allowsSingleCopy {
				session.AllowSingleCopy()
			}
			if allowsLost {
				session.AllowLostEvidence()
			}
			return session.SetArchive(ctx, urls, abandonsCurrent)
		})
	command.Args = cobra.MinimumNArgs(1)
	command.Long = `Replace the list of buckets. A URL is s3://BUCKET/PREFIX or file:///DIRECTORY. From then on, a payment
appears only once quorate archiver has written its record to one of them and the nodes have read it there.

Before it drops a bucket, the command reads all of the other one back, so give a large archive a long --timeout.`
	command.Flags().BoolVar(&allowsLost, "allow-lost", false, "accept that both buckets list the same evidence as lost")
	command.Flags().BoolVar(&allowsSingleCopy, "allow-single-copy", false, "leave evicted claims in one bucket without versioning")
	command.Flags().BoolVar(&abandonsCurrent, "abandon-current", false, "drop a bucket without keeping a full one, although the nodes may have deleted claims that only it holds")
	return command
}

// logArchiveChange logs the operator's next steps if one of outcomes has changed the buckets.
func logArchiveChange(logger *slog.Logger, outcomes []admin.Outcome) {
	if slices.ContainsFunc(outcomes, func(outcome admin.Outcome) bool {
		return outcome.Event != nil && outcome.Event.Record.Admin.Command.Action == record.ActionSetArchive
	}) {
		logger.Info("back up the node and admin directories again, and keep a dropped bucket until quorate archive verify passes on each current one")
	}
}
