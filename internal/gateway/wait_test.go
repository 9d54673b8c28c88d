package gateway

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
)

// The default timeout of nginx and of AWS's load balancer is 60 s, and a read may add 8 s to its wait.
func TestEveryWaitEndsBeforeTheTimeoutOfAProxy(t *testing.T) {
	for query, expected := range map[string]time.Duration{
		"": 45 * time.Second, "wait=0s": 0, "wait=30s": 30 * time.Second, "wait=60s": 45 * time.Second, "wait=10m": 45 * time.Second,
	} {
		parameters, err := url.ParseQuery(query)
		require.NoError(t, err)
		r := &request{query: parameters}
		wait, err := r.getWait(api.DefaultWait)
		require.NoError(t, err)
		require.Equal(t, []time.Duration{expected, expected}, []time.Duration{wait, r.wait}, query)
	}
}
