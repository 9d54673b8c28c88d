package gateway

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
)

func TestOutdatedReadOfRevocationsConfirmsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := &revocationTracker{client: &client.Client{}}
		waitForRead := func(maxAge time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return tracker.waitForRead(ctx, maxAge)
		}
		require.ErrorIs(t, waitForRead(math.MaxInt64), errRevocationsUnread)
		tracker.readTime = time.Now()
		time.Sleep(RevocationDelay)
		require.NoError(t, waitForRead(RevocationDelay))
		time.Sleep(time.Millisecond)
		require.ErrorIs(t, waitForRead(RevocationDelay), errRevocationsUnread)
		require.NoError(t, waitForRead(math.MaxInt64))
	})
}
