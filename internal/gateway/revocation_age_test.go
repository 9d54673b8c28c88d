package gateway

import (
	"context"
	"crypto/rand"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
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

func TestSlowReadOfRevocationsAuthorizesSigning(t *testing.T) {
	directory, secret := t.TempDir(), rand.Text()
	require.NoError(t, os.WriteFile(filepath.Join(directory, deployment.TokenFileName), []byte(secret), 0o600))
	tokens, err := deployment.OpenTokenStore(directory)
	require.NoError(t, err)
	var remainingTime time.Duration
	synctest.Test(t, func(t *testing.T) {
		tracker, start := &revocationTracker{client: &client.Client{}}, time.Now()
		time.AfterFunc(RevocationDelay+100*time.Millisecond, func() {
			tracker.mutex.Lock()
			defer tracker.mutex.Unlock()
			tracker.readTime = start
		})
		h := &handler{tokens: tokens, revocations: tracker, readTimeout: client.DefaultReadTimeout}
		r := &request{Request: &http.Request{Header: http.Header{"Authorization": {"Bearer " + secret}}}, ticket: h.arrivals.takeTicket()}
		expiry, err := h.newSigningCheck(r)(t.Context())
		require.NoError(t, err)
		remainingTime = time.Until(expiry)
	})
	knownissue.ExpectFailure(t, "bug-long-round-trip-blocks-signing.md", func(t testing.TB) { require.Positive(t, remainingTime) })
}
