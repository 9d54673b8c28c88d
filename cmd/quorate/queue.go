package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/display"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/record"
)

func newQueueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "queue",
		Short: "List the claims that need a person, oldest first",
		Long: `List every history that has an unresolved abort, approval without an amount, held commit or late dissent.
A commit that only awaits ballots needs no person; quorate waiting lists those.
Standard error gets the total, and the cursor after the last item.`,
	}
	causes := command.Flags().StringSlice("cause", nil, "list only these comma-separated `causes`: "+strings.Join(record.ListQueueCauses(), ", "))
	setListHandler(command, display.NewQueueWriter, func(ctx context.Context, gateway *api.Client, cursor string, limit int) (listPage[client.QueueItem], error) {
		page, err := gateway.ReadQueue(ctx, cursor, limit, *causes...)
		return listPage[client.QueueItem]{page.Items, page.Total, page.Cursor}, err
	})
	return command
}

func newWaitingCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "waiting",
		Short: "List the claims whose payment awaits ballots, oldest first",
		Long: `List every commit that missing ballots could still dispute, with its amount and the replicas for which it waits.
It takes effect without a person when their ballots confirm it, or when they are waived. quorate status has the sums.
Standard error gets the total, and the cursor after the last claim.`,
	}
	setListHandler(command, display.NewWaitingWriter, func(ctx context.Context, gateway *api.Client, cursor string, limit int) (listPage[client.WaitingClaim], error) {
		page, err := gateway.ReadWaiting(ctx, cursor, limit)
		return listPage[client.WaitingClaim]{page.Claims, page.Total, page.Cursor}, err
	})
	return command
}

type listPage[Item any] struct {
	items  []Item
	total  uint64
	cursor string
}

// setListHandler makes command print the pages of readPage until one is empty.
func setListHandler[Item any](
	command *cobra.Command, newWriter func(output io.Writer, isJSON bool) *display.ListWriter[Item],
	readPage func(ctx context.Context, gateway *api.Client, cursor string, limit int) (listPage[Item], error),
) {
	flags, set := addGatewayFlags(command), command.Flags()
	cursor := set.String("after", "", "start after this `cursor`")
	limit := set.Uint32("limit", 0, "maximum number of items; 0 lists all")
	isJSON := set.Bool("json", false, "print each item with its certificate as one line of JSON")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateway, err := flags.newClient()
		if err != nil {
			return err
		}
		remainingCount := math.MaxInt
		if *limit > 0 {
			remainingCount = int(*limit)
		}
		writer := newWriter(command.OutOrStdout(), *isJSON)
		for {
			page, err := readPage(command.Context(), gateway, *cursor, remainingCount)
			if err != nil {
				return err
			}
			if err := writer.WritePage(page.items); err != nil {
				return err
			}
			*cursor, remainingCount = page.cursor, remainingCount-len(page.items)
			if len(page.items) == 0 || remainingCount == 0 {
				fmt.Fprintf(command.ErrOrStderr(), "total: %d\ncursor: %s\n", page.total, page.cursor)
				return nil
			}
		}
	}
}
