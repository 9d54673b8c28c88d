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

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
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

// interruptedGateway fails the first requests that wait for a decision, each after failureDelay.
type interruptedGateway struct {
	*fakeGateway
	failureCount int
	failureDelay time.Duration
}

func (g *interruptedGateway) PostClaim(ctx context.Context, subject *claim.Claim, wait time.Duration) (*verify.Result, error) {
	if wait > 0 && g.failureCount > 0 {
		g.failureCount--
		time.Sleep(g.failureDelay)
		return nil, client.ErrUnavailable
	}
	return g.fakeGateway.PostClaim(ctx, subject, wait)
}

func TestRetryTimeoutExcludesTheWaitBetweenTwoOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &interruptedGateway{newFakeGateway(injectNothing), 2, 2 * time.Second}
		options := SubmitOptions{Concurrency: 1, RetryTimeout: time.Second}
		require.NoError(t, Submit(t.Context(), gateway, readLines(formatJSON("A")), options, func(outcome Outcome) error { return outcome.Err }))
		require.Zero(t, gateway.failureCount)
	})
}

func TestLongPollRepeatsItsFullWaitAfterAFailedShortRequest(t *testing.T) {
	for failure, expected := range map[error][]time.Duration{
		client.ErrUnavailable: {time.Minute, 0, time.Minute, 0},
		errors.Join(api.ErrUnreachable, client.ErrUnavailable): {time.Minute, 0, 0, 0},
	} {
		var waits []time.Duration
		request := NewLongPoll(time.Minute, func(_ context.Context, wait time.Duration) error {
			waits = append(waits, wait)
			return failure
		})
		for range expected {
			require.Error(t, request(t.Context()))
		}
		require.Equal(t, expected, waits)
	}
}
