package client

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryFindsAnAbortThatAFinalizationMovesBehindLaterOnes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideWithBallots(f.ctx, c, "FIRST", "aaaaddd")
		f.decideWithBallots(f.ctx, c, "SECOND", "aaaaddd")
		original := f.decideWithBallots(f.ctx, c, "MOVED", "aaaaa--")
		f.decideWithBallots(f.ctx, c, "MOVED~1", "aaaad--")
		laterOriginal := f.decideWithBallots(f.ctx, c, "LATER", "aaaaa--")
		statuses := retryAllAborts(f.ctx, c, sync.OnceFunc(func() {
			for index := range 3 {
				f.decideWithBallots(f.ctx, c, fmt.Sprint("NEW-", index), "aaaad--")
			}
			f.decideWithBallots(f.ctx, c, "LATER~1", "aaaad--")
			f.castBallots(laterOriginal, "-----aa")
			f.castBallots(original, "-----aa")
			f.waitForLog(c)
		}))
		require.Equal(t, map[string]RetryStatus{"FIRST": RetryDisputed, "SECOND": RetryDisputed, "MOVED~1": RetrySubmitted}, statuses)
	})
}
