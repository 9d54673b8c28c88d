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
	synctest.Test(t, func(t *testing.T) {
		for _, readDuration := range []time.Duration{0, RevocationDelay + 100*time.Millisecond, client.DefaultReadTimeout - 100*time.Millisecond} {
			tracker, start := &revocationTracker{client: &client.Client{}, readFinished: make(chan struct{})}, time.Now()
			time.AfterFunc(readDuration, func() {
				tracker.mutex.Lock()
				defer tracker.mutex.Unlock()
				tracker.finishReadLocked(start)
			})
			h := &handler{tokens: tokens, revocations: tracker, readTimeout: client.DefaultReadTimeout}
			r := &request{Request: &http.Request{Header: http.Header{"Authorization": {"Bearer " + secret}}}, ticket: h.arrivals.takeTicket()}
			expiry, err := h.newSigningCheck(r)(t.Context())
			require.NoError(t, err)
			require.Positive(t, time.Until(expiry))
			require.LessOrEqual(t, time.Until(expiry), RevocationDelay)
			require.LessOrEqual(t, expiry.Sub(start), MaxSigningDelay, "the read can miss a revocation that is certified right after its start")
		}
	})
}
