package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/cli/display"
)

func newDiagnoseCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "diagnose DIR/admin",
		Short: "Print the next step for a cluster that has halted",
		Long: `Ask every node for its log and for the reason of its halt, and print the next step. Repeat the command after
each step. It signs nothing, and fails unless every committee is serving.`,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print each committee as one line of JSON")
	setSessionHandler(command, func(ctx context.Context, session *admin.Session, _ []string) error {
		reports, err := session.Diagnose(ctx)
		if err != nil {
			return err
		}
		for _, report := range reports {
			if err := printBody(command, report, display.WriteDiagnosis, isJSON); err != nil {
				return err
			}
			if !report.IsServing {
				err = errors.Join(err, fmt.Errorf("committee %d is not serving", report.Committee))
			}
		}
		return err
	})
	return command
}
