package batch

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
)

func TestGatewayThatStopsBeforeItsFirstResponseIsRetried(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if requestCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	require.NoError(t, NewRetrier(time.Minute)(t.Context(), func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)
		require.NoError(t, err)
		response, err := server.Client().Do(request)
		if err != nil {
			return errors.Join(api.ErrUnreachable, client.ErrUnavailable, err)
		}
		return response.Body.Close()
	}))
	require.EqualValues(t, 2, requestCount.Load())
}

func TestRetryTimeoutExcludesTheWaitBeforeTheFirstFailure(t *testing.T) {
	for outage, expected := range map[time.Duration]error{2 * time.Second: nil, time.Minute: client.ErrUnavailable} {
		for pendingCount := range 2 {
			synctest.Test(t, func(t *testing.T) {
				var outageEnd time.Time
				require.ErrorIs(t, NewRetrier(7*time.Second)(t.Context(), func(context.Context) error {
					if pendingCount--; pendingCount >= 0 {
						return client.ErrPending
					}
					if outageEnd.IsZero() {
						time.Sleep(8 * time.Second)
						outageEnd = time.Now().Add(outage)
					}
					if time.Now().Before(outageEnd) {
						return client.ErrUnavailable
					}
					return nil
				}), expected)
			})
		}
	}
}
