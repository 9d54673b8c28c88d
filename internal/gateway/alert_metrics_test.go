package gateway_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestMetricsShowAPartitionAndNoFailureOfACanceledRequest(t *testing.T) {
	selection.SkipUnlessSelected(t)
	var isPartitioned atomic.Bool
	running := testcluster.Start(t, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.WrapReceiver = func(receive node.Receiver) node.Receiver {
			return func(peer int, messages []*wire.PeerMessage) {
				if !isPartitioned.Load() {
					receive(peer, messages)
				}
			}
		}
	}})
	hasMetric := func(text string) bool {
		response, err := http.Get(running.GatewayURL + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return bytes.Contains(body, []byte(text))
	}
	waitUntil(t, func() bool { return hasMetric(`quorate_committee_up{committee="0"} 1`) })
	waitUntil(t, func() bool { return hasMetric(`quorate_replica_reachable{committee="0",family="`) })
	isPartitioned.Store(true)
	waitUntil(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := api.NewClient(running.GatewayURL, running.Token).PostClaim(ctx, newClaim("A", 1, "Hail."), api.MaxWait)
		require.Error(t, err)
		return hasMetric(`quorate_gateway_requests_total{code="499",route="/v1/claims"}`)
	})
	require.True(t, hasMetric(`code="503",route="/v1/claims"} 0`))
	waitUntil(t, func() bool { return hasMetric(`quorate_committee_up{committee="0"} 0`) })
}
