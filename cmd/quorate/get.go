package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/gateway/api"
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
	command.Flags().BoolVar(&isLatest, "latest", false, "print the newest commit among the claim and its amendments, or else the newest abort")
	command.Flags().BoolVar(&isHistory, "history", false, "print every decision on the claim and its amendments")
	command.Flags().BoolVar(&isJSON, "json", false, "print each result with its certificate as one line of JSON")
	command.MarkFlagsMutuallyExclusive("latest", "history")

	readResults := func(ctx context.Context, gateway *api.Client, claimID string) ([]verify.Result, error) {
		if isHistory {
			return gateway.GetHistory(ctx, claimID)
		}
		read := gateway.Get
		if isLatest {
			read = gateway.GetLatest
		}
		result, err := read(ctx, claimID)
		if err != nil {
			return nil, err
		}
		return []verify.Result{*result}, nil
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		results, err := readResults(command.Context(), gateway, arguments[0])
		if err != nil {
			return fmt.Errorf("get %q: %w", arguments[0], err)
		}
		output := command.OutOrStdout()
		for index := range results {
			if isJSON {
				err = display.WriteJSON(output, results[index])
			} else {
				if index > 0 {
					fmt.Fprintln(output)
				}
				err = display.WriteResult(output, &results[index])
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
