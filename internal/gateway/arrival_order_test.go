package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTicketWaitsExactlyForEarlierOnesThatMayShareItsHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var (
		queue   arrivalQueue
		tickets []*arrivalTicket
	)
	for range 5000 {
		switch index := random.IntN(8); {
		case index >= len(tickets):
			tickets = append(tickets, queue.takeTicket())
		case tickets[index].originalID == "" && random.IntN(4) > 0:
			tickets[index].setHistory(fmt.Sprint("A", random.IntN(3), "~", random.IntN(3)))
		default:
			tickets[index].leaveQueue()
			tickets[index].leaveQueue()
			tickets = slices.Delete(tickets, index, index+1)
		}
		for index, ticket := range tickets {
			mustWait := ticket.originalID == "" || slices.ContainsFunc(tickets[:index], func(earlier *arrivalTicket) bool {
				return earlier.originalID == "" || earlier.originalID == ticket.originalID
			})
			select {
			case <-ticket.reachedFront:
				require.False(t, mustWait)
			default:
				require.True(t, mustWait)
			}
		}
	}
	for _, ticket := range tickets {
		ticket.leaveQueue()
	}
	require.Empty(t, queue.histories)
	require.Empty(t, queue.unassigned)
}
