package gateway

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func TestFinalTokenCheckOfALongReadHasItsOwnTimeout(t *testing.T) {
	directory, secret := t.TempDir(), rand.Text()
	require.NoError(t, os.WriteFile(filepath.Join(directory, deployment.TokenFileName), []byte(secret), 0o600))
	tokens, err := deployment.OpenTokenStore(directory)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		tracker := &revocationTracker{client: &client.Client{}, readTime: time.Now()}
		h := &handler{tokens: tokens, revocations: tracker, readTimeout: client.DefaultReadTimeout, readPool: newReadPool(), bodyPool: newBodyPool()}
		const routeDuration = 20 * time.Second
		callSlowRoute := func() (any, error) {
			r := &request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), receiveTime: time.Now()}
			r.Header.Set("Authorization", "Bearer "+secret)
			return h.callRoute(route{method: http.MethodGet, serve: func(*request) (any, error) {
				r.wait = time.Minute // The unused wait of a long poll does not extend the final check.
				time.Sleep(routeDuration)
				return "history", nil
			}}, r)
		}
		time.AfterFunc(routeDuration+1200*time.Millisecond, func() {
			tracker.mutex.Lock()
			defer tracker.mutex.Unlock()
			tracker.readTime = time.Now()
		})
		body, err := callSlowRoute()
		require.NoError(t, err)
		require.Equal(t, "history", body)

		// No further read of the revocations finishes, so the final check times out, and then the initial check.
		for _, expectedDuration := range []time.Duration{routeDuration + h.readTimeout, h.readTimeout} {
			start := time.Now()
			body, err = callSlowRoute()
			require.ErrorIs(t, err, errRevocationsUnread)
			require.Nil(t, body)
			require.Equal(t, expectedDuration, time.Since(start))
		}
	})
}
