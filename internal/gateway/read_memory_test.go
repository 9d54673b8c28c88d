package gateway

import (
	"context"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/reservation"
)

// The handler has no client, so a read that asked the nodes before it had capacity would panic.
func TestLargeReadsWaitForCapacity(t *testing.T) {
	h := &handler{serving: context.Background(), readTimeout: time.Minute, readPool: reservation.NewPool(readCapacity, time.Millisecond)}
	for reservation.Resize(h.readPool.NewContext(t.Context(), "reader"), readCapacity) != nil {
		continue // A starved process can miss the timeout of an empty pool.
	}
	for _, serve := range []func(*request) (any, error){h.readFeed, h.readPayments, h.readReviewQueue, h.readExport, h.readAudit} {
		httpRequest := httptest.NewRequestWithContext(h.readPool.NewContext(t.Context(), "reader"), "GET", "/", nil)
		httpRequest.SetPathValue("id", "A")
		_, err := serve(&request{Request: httpRequest, query: url.Values{}, receiveTime: time.Now(), readDeadline: time.Now().Add(time.Minute)})
		require.ErrorIs(t, err, reservation.ErrTimeout)
	}
}
