package gateway

import (
	"context"
	"fmt"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/reservation"
)

// The handler has no client, so a read that asked the nodes before it had capacity would panic.
func TestLargeReadsWaitForCapacity(t *testing.T) {
	h := &handler{serving: context.Background(), readTimeout: time.Minute, readPool: reservation.NewPool(readCapacity, readOverflowCapacity, time.Millisecond)}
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

func TestSlowReadersOfManyTokensLeaveAPageToThePayer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageSize = 2000
		pool := newReadPool()
		for index := range 15 * 8 {
			_ = reservation.Resize(pool.NewContext(t.Context(), fmt.Sprint("reader-", index/8)), pageSize) // Most of them time out.
		}
		payer := pool.NewContext(t.Context(), "payer")
		for range 3 {
			require.NoError(t, reservation.Resize(payer, pageSize))
		}
	})
}
