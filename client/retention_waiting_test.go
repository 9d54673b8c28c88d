package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHorizonDoesNotPassAWaitingCommit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		attempt := f.decideWithBallots(f.ctx, c, "A", "aaaaa--")
		horizon := time.Now().Add(time.Hour)
		require.Equal(t, "A", mustGet(c.FindQueuedBefore(f.ctx, horizon)))
		f.castBallots(attempt, "-----aa")
		f.waitForLog(c)
		require.Empty(t, mustGet(c.FindQueuedBefore(f.ctx, horizon)))
	})
}
