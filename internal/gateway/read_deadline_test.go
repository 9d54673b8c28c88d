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
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/internal/config/deployment"
)

// The quorum exists from 3.5 s to 5.5 s after the arrival of the request.
func TestStepsOfAReadRequestShareOneDeadline(t *testing.T) {
	directory, secret := t.TempDir(), rand.Text()
	require.NoError(t, os.WriteFile(filepath.Join(directory, deployment.TokenFileName), []byte(secret), 0o600))
	tokens, err := deployment.OpenTokenStore(directory)
	require.NoError(t, err)
	const quorumStart = 3500 * time.Millisecond
	for name, test := range map[string]struct {
		serve            func(*handler, *request) (any, error)
		expectedError    error
		expectedDuration time.Duration
	}{
		"reservation": {func(h *handler, r *request) (any, error) {
			if err := reservation.Resize(h.readPool.NewContext(r.Context(), r.token.Name), readCapacity); err != nil {
				return nil, err
			}
			return h.readAudit(r)
		}, reservation.ErrTimeout, client.DefaultReadTimeout},
		"final check of the token": {func(*handler, *request) (any, error) {
			time.Sleep(client.DefaultReadTimeout - quorumStart)
			return "partial page", nil
		}, errRevocationsUnread, client.DefaultReadTimeout + finalStepsMargin},
	} {
		synctest.Test(t, func(t *testing.T) {
			tracker := &revocationTracker{client: &client.Client{}, readFinished: make(chan struct{})}
			h := &handler{tokens: tokens, revocations: tracker, readTimeout: client.DefaultReadTimeout, readPool: newReadPool(), bodyPool: newBodyPool()}
			time.AfterFunc(quorumStart, func() {
				tracker.mutex.Lock()
				defer tracker.mutex.Unlock()
				tracker.finishReadLocked(time.Now())
			})
			r := &request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), receiveTime: time.Now()}
			r.Header.Set("Authorization", "Bearer "+secret)
			_, err := h.callRoute(route{method: http.MethodGet, serve: func(r *request) (any, error) { return test.serve(h, r) }}, r)
			require.ErrorIs(t, err, test.expectedError, name)
			require.Equal(t, test.expectedDuration, time.Since(r.receiveTime), name)
		})
	}
}
