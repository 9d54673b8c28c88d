package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func newTakeOverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "take-over DIR/gateway",
		Short: "Let a restored or moved cluster write its buckets",
		Long: `Archivers write a bucket only for the data directories and the log generation that have written it before, so a copy
of the cluster cannot change it. Run this command after a restore of the whole cluster and after accept-loss, with
the archiver's user and credentials. It refuses if an archiver of the previous owner answers within 10 s, or if the cluster
lacks archived records.`,
		Args: cobra.ExactArgs(1),
	}
	settings := archiver.TakeoverOptions{ChallengeTimeout: archiver.ChallengeTimeout}
	command.Flags().BoolVar(&settings.DiscardsArchivedRecords, "discard-archived-records", false, "supersede the archived records that accept-loss has voided")
	timeout := command.Flags().Duration("timeout", time.Minute, "time limit of the whole command")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		gateway, err := deployment.LoadGateway(arguments[0])
		if err != nil {
			return err
		}
		if err := deployment.CheckServiceUser(arguments[0]); err != nil {
			return err
		}
		source, err := client.Open(arguments[0], client.Options{IsAuxiliary: true})
		if err != nil {
			return err
		}
		defer source.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		replacedCount, err := archiver.TakeOver(ctx, archiver.Options{Config: gateway.Cluster, Source: source}, settings)
		if err != nil {
			return err
		}
		result := "the cluster now owns its buckets"
		if replacedCount == 0 {
			result = "no change is needed"
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), result)
		return err
	}
	return command
}
