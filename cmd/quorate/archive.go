package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/verify"
)

type archiveFlags struct{ url, clusterPath string }

func newArchiveCommand() *cobra.Command {
	var flags archiveFlags
	command := &cobra.Command{Use: "archive", Short: "Verify or read an archive without the cluster", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.PersistentFlags().StringVar(&flags.url, "archive", "", "`URL` of the bucket: s3://BUCKET/PREFIX or file:///DIRECTORY (required)")
	command.PersistentFlags().StringVar(&flags.clusterPath, "cluster", "", "path of the cluster's cluster.json (required)")
	cobra.CheckErr(errors.Join(command.MarkPersistentFlagRequired("archive"), command.MarkPersistentFlagRequired("cluster")))
	command.AddCommand(newArchiveVerifyCommand(&flags), newArchiveGetCommand(&flags))
	return command
}

func (f *archiveFlags) openArchive() (bucket.Reader, *cluster.Config, error) {
	objects, bucketErr := bucket.Open(f.url)
	config, configErr := cluster.Load(f.clusterPath)
	return objects, config, errors.Join(bucketErr, configErr)
}

func newArchiveVerifyCommand(flags *archiveFlags) *cobra.Command {
	command := &cobra.Command{Use: "verify", Short: "Check every record, snapshot, claim, vote and rationale up to the archived checkpoints", Args: cobra.NoArgs}
	checkpointPath := command.Flags().String("extends", "", "require the archive to extend the checkpoints in this `file`: a checkpoint, a result or an export")
	allowsLost := command.Flags().Bool("allow-lost", false, "accept claims, votes and rationales that no node had when they were archived, as after the loss of all disks")
	command.RunE = func(command *cobra.Command, _ []string) error {
		objects, config, openErr := flags.openArchive()
		notes, err := readCheckpointFile(*checkpointPath)
		if err := errors.Join(openErr, err); err != nil {
			return err
		}
		var (
			views []*archive.View
			// emptyErr names the missing checkpoints of emptyCommittees.
			emptyCommittees []int
			emptyErr        error
		)
		for committee := range config.Committees {
			view, err := archive.OpenNewestView(command.Context(), objects, config, committee)
			switch {
			case err == nil:
				views = append(views, view)
			case errors.Is(err, bucket.ErrNotFound) && archive.AwaitsFirstRecord(command.Context(), objects, config, committee):
				emptyCommittees, emptyErr = append(emptyCommittees, committee), errors.Join(emptyErr, err)
			default:
				return err
			}
		}
		if len(views) == 0 {
			return emptyErr
		}
		for _, note := range notes {
			committee := slices.IndexFunc(views, func(view *archive.View) bool { return view.HasOrigin(note) })
			if committee < 0 && emptyErr != nil {
				return fmt.Errorf("--extends %s has a checkpoint of another cluster, or of a committee without archived records: %w", *checkpointPath, emptyErr)
			} else if committee < 0 {
				return fmt.Errorf("--extends %s has a checkpoint of another cluster", *checkpointPath)
			}
			if err := views[committee].CheckExtends(command.Context(), note); err != nil {
				return err
			}
		}
		for _, committee := range emptyCommittees {
			fmt.Fprintf(command.OutOrStdout(), "committee %d: no record is archived yet\n", committee)
		}
		for _, view := range views {
			if err := view.VerifyRecords(command.Context()); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "committee %d, generation %d: all %d records are intact\n", view.Committee, view.Generation, view.Checkpoint.Size)
			if _, err := view.VerifySnapshots(command.Context()); err != nil {
				return err
			}
			summary, err := view.VerifyEvidence(command.Context())
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "  claims: %d intact, %d not archived yet, %d erased, %d dropped by retention, %d lost; %d votes lack their rationale\n",
				summary.IntactCount, summary.PendingCount, summary.ErasedCount, summary.DroppedCount, summary.LostCount, summary.MissingRationaleCount)
			if summary.PendingErasureCount > 0 {
				fmt.Fprintf(command.OutOrStdout(), "  the erasure of %d further claims is incomplete until the archiver has replaced a snapshot with their declared facts\n", summary.PendingErasureCount)
			}
			if summary.LostCount > 0 && !*allowsLost {
				return fmt.Errorf("%d claims of committee %d are lost, or lack a vote or an honest replica's rationale; "+
					"the archiver repairs them if a node or the other bucket has the data, and if a restore explains the loss, pass --allow-lost", summary.LostCount, view.Committee)
			}
		}
		return nil
	}
	return command
}

func newArchiveGetCommand(flags *archiveFlags) *cobra.Command {
	command := &cobra.Command{Use: "get INDEX", Short: "Print an archived record with its certificate", Args: cobra.ExactArgs(1)}
	committee := command.Flags().Int("committee", 0, "index of the committee")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		index, err := strconv.ParseUint(arguments[0], 10, 63)
		if err != nil {
			return fmt.Errorf("INDEX %q is not the index of a record", arguments[0])
		}
		objects, config, err := flags.openArchive()
		if err != nil {
			return err
		}
		view, err := archive.OpenNewestView(command.Context(), objects, config, *committee)
		if err != nil {
			return err
		}
		event, err := view.ReadRecord(command.Context(), index)
		if err != nil {
			return err
		}
		if decided := event.Record.Decision; decided != nil {
			return display.WriteJSON(command.OutOrStdout(), verify.Result{Decision: *decided, Certificate: event.Certificate})
		}
		return display.WriteJSON(command.OutOrStdout(), event)
	}
	return command
}
