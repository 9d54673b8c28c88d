package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/display"
)

func newStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the replicas, baselines and remaining fault budget",
		Args:  cobra.NoArgs,
	}
	flags := addGatewayFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print one line of JSON for each committee")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		output := command.OutOrStdout()
		for committee, committeeCount := 0, 1; committee < committeeCount; committee++ {
			status, err := gateway.GetCommitteeStatus(command.Context(), committee)
			if err != nil {
				return err
			}
			committeeCount = status.CommitteeCount
			if isJSON {
				err = display.WriteJSON(output, status)
			} else {
				if committee > 0 {
					fmt.Fprintln(output)
				}
				err = display.WriteStatus(output, status)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
