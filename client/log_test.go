package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadLogReturnsTheRecordsBelowTheLogSize(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithLog(t, "", "a", "b", "c")
		c := f.newClient(clientKey, Options{})
		require.EqualValues(t, 3, mustGet(c.GetLogSize(f.ctx, 0)))
		events := mustGet(c.ReadLog(f.ctx, 0, 1, 10))
		require.Len(t, events, 2)
		require.Equal(t, "b", events[0].Record.Decision.ClaimID)
		_, err := c.ReadLog(f.ctx, 0, 3, 1)
		require.ErrorContains(t, err, "below the log size 3")
		require.Empty(t, c.GetLossAcceptance(0))
	})
}
