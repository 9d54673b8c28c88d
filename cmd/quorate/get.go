package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/verify"
)

func newGetCommand() *cobra.Command {
	var isLatest, isHistory, isJSON bool
	command := &cobra.Command{
		Use:   "get CLAIM_ID",
		Short: "Print the decision on a claim",
		Long: `Print the commit of CLAIM_ID, or else its latest abort. The exit status is 1 if the claim is
unknown or still pending, or if no quorum answers.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addGatewayFlags(command)
	command.Flags().BoolVar(&isLatest, "latest", false, "print the newest commit among the claim and its amendments, or else the newest abort, with any later resolution and the amount owed")
	command.Flags().BoolVar(&isHistory, "history", false, "print every record on the claim and its amendments")
	command.Flags().BoolVar(&isJSON, "json", false, "print each result with its certificate as one line of JSON")
	wait := command.Flags().Duration("wait", 0, "how long to wait while the claim is pending or awaits ballots")
	command.MarkFlagsMutuallyExclusive("latest", "history", "wait")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		switch claimID := arguments[0]; {
		case isHistory && isJSON:
			return printClaimRead(command, claimID, gateway.GetFullHistory, display.WriteHistoryJSON, false)
		case isHistory:
			return printClaimRead(command, claimID, gateway.GetFullHistory, display.WriteHistory, false)
		case isLatest:
			return printClaimRead(command, claimID, gateway.GetLatestState, display.WriteLatestState, isJSON)
		default:
			readResult := func(ctx context.Context, claimID string) (*verify.Result, error) {
				return gateway.WaitFinalized(ctx, claimID, *wait)
			}
			err := printClaimRead(command, claimID, readResult, display.WriteResult, isJSON)
			if overturn, isOverturn := errors.AsType[*client.OverturnError](err); isOverturn {
				return printBody(command, overturn.Resolution, display.WriteResolution, isJSON)
			}
			return err
		}
	}
	return command
}

// printClaimRead prints the result of read with write, or as one line of JSON if isOneLine is set.
func printClaimRead[Body any](command *cobra.Command, claimID string, read func(context.Context, string) (Body, error), write func(io.Writer, Body) error, isOneLine bool) error {
	body, err := read(command.Context(), claimID)
	if err != nil {
		return fmt.Errorf("get %q: %w", claimID, err)
	}
	return printBody(command, body, write, isOneLine)
}

func printBody[Body any](command *cobra.Command, body Body, write func(io.Writer, Body) error, isOneLine bool) error {
	if isOneLine {
		return display.WriteJSON(command.OutOrStdout(), body)
	}
	return write(command.OutOrStdout(), body)
}
