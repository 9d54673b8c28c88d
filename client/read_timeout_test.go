package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepsOfAHistoryReadShareTheReadTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		f.decideClaim(c, newClaim("A~1"))
		f.setScript(0, replicaCount, interceptMethod("Lookup", scriptedCall.stallCall))
		time.AfterFunc(5*time.Second, func() { f.setScript(0, replicaCount, interceptMethod("ListHistory", scriptedCall.stallCall)) })
		start := time.Now()
		_, err := c.GetFullHistory(f.ctx, "A")
		require.ErrorIs(t, err, ErrUnavailable)
		require.InDelta(t, DefaultReadTimeout.Seconds(), time.Since(start).Seconds(), 0.01)
	})
}
