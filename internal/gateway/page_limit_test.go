package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
)

// The console links to the next page only after a full one. The handler has no client, so the limit cannot depend on the epochs.
func TestEpochsDoNotShortenAPageThatOmitsThem(t *testing.T) {
	r := &request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/queue", nil)}
	r.Header.Set(api.PreferHeader, api.OmitEpochs)
	for _, limit := range []int{50, 100, 1000} {
		require.Equal(t, limit, new(handler).capPageLimit(r, limit))
	}
}
