package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/admin"
)

func newAcceptLossCommand() *cobra.Command {
	var proposalPath string
	var keepsVoidRecords, discardsArchivedRecords bool
	command := &cobra.Command{
		Use:   "accept-loss DIR/admin",
		Short: "Let a halted cluster continue from a log that lacks certified records",
		Long: `Start a new log generation from the log at which a quorum of nodes has halted. This cannot be undone:
the certificates and cursors beyond that log become void, and their claims can be decided again.
Run it only if quorate admin diagnose says so. A committee that is serving is not changed.
It refuses while the archive may hold further records, and logs how many records it is known to void before it signs.

If several admins must sign, each runs this command with the same --proposal file, within 24 hours.`,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&proposalPath, "proposal", "", "`file` that collects the signatures, if several admins must sign")
	command.Flags().BoolVar(&keepsVoidRecords, "keep-void-records", false, "keep the restored records that an earlier accepted loss may have voided")
	command.Flags().BoolVar(&discardsArchivedRecords, "discard-archived-records", false, "void the archived records that the nodes lack, although their payments may have been made")
	lostBuckets := command.Flags().StringArray("lost-bucket", nil, "`URL` of a bucket that is lost for good; the others are still checked (repeatable)")
	setSessionHandler(command, func(ctx context.Context, session *admin.Session, _ []string) error {
		session.AllowLostBuckets(*lostBuckets)
		if keepsVoidRecords {
			session.AllowVoidRecords()
		}
		if discardsArchivedRecords {
			session.AllowArchiveLoss()
		}
		losses, isDelivered, err := session.AcceptLoss(ctx, proposalPath)
		if err == nil && len(losses) == 0 {
			slog.Info("no committee has halted, so no change is needed")
		}
		if isDelivered && len(losses) > 0 {
			slog.Info("if the cluster has an archive, payments wait until you run quorate archiver take-over DIR/gateway")
		}
		for _, loss := range losses {
			progress := "has started"
			if !isDelivered {
				progress = "awaits further signatures in " + proposalPath
			}
			_, printErr := fmt.Fprintf(command.OutOrStdout(), "committee %d: log generation %d keeps %s and %s\n",
				loss.Committee, loss.Acceptance.Generation, describeKeptRecords(loss), progress)
			err = errors.Join(err, printErr)
		}
		return err
	})
	return command
}

func describeKeptRecords(loss admin.AcceptedLoss) string {
	kept := fmt.Sprintf("the first %d records", loss.Acceptance.Size)
	if loss.Acceptance.VoidRecordCount > 0 {
		kept += fmt.Sprintf(", of which those from index %d on may have been void,", loss.Acceptance.GetInheritedSize())
	}
	return kept
}
