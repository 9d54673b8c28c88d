package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
)

func TestSkippedPagesShareTheReadTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageDuration = 400 * time.Millisecond
		h := &handler{serving: t.Context(), client: &client.Client{}, readTimeout: client.DefaultReadTimeout}
		r := &request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), receiveTime: time.Now()}
		var elapsedTimes []time.Duration
		require.NoError(t, h.pollLog(r, client.Period{}, nil, func(string, int) (string, bool, error) {
			elapsedTimes = append(elapsedTimes, h.readTimeout-time.Until(r.readDeadline))
			time.Sleep(pageDuration)
			return "", false, nil
		}))
		require.Equal(t, []time.Duration{0, pageDuration, 2 * pageDuration}, elapsedTimes)
	})
}
