package main

import (
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/record"
)

func newQueueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "queue",
		Short: "List the claims that need a person, oldest first",
		Long: `List every history that ends with an abort, an approval that has no amount, a held commit or late dissent.
Standard error gets the total, and the cursor after the last item.`,
		Args: cobra.NoArgs,
	}
	flags, set := addGatewayFlags(command), command.Flags()
	causes := set.StringSlice("cause", nil, "list only these comma-separated `causes`: "+strings.Join(record.ListQueueCauses(), ", "))
	cursor := set.String("after", "", "start after this `cursor`")
	limit := set.Uint32("limit", 0, "maximum number of items; 0 lists all")
	isJSON := set.Bool("json", false, "print each item with its certificate as one line of JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		remainingCount := math.MaxInt
		if *limit > 0 {
			remainingCount = int(*limit)
		}
		writer := display.NewQueueWriter(command.OutOrStdout(), *isJSON)
		for {
			page, err := gateway.ReadQueue(command.Context(), *cursor, remainingCount, *causes...)
			if err != nil {
				return err
			}
			if err := writer.WritePage(page.Items); err != nil {
				return err
			}
			*cursor, remainingCount = page.Cursor, remainingCount-len(page.Items)
			if len(page.Items) == 0 || remainingCount == 0 {
				fmt.Fprintf(command.ErrOrStderr(), "total: %d\ncursor: %s\n", page.Total, page.Cursor)
				return nil
			}
		}
	}
	return command
}
