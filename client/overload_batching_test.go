package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// shareThroughput is a provider that serves 12 calls in 2 s, and divides that throughput equally among more.
func shareThroughput(ask askFunction) askFunction {
	const slotCount, step = 12, 100 * time.Millisecond
	var callCount atomic.Int64
	return func(ctx context.Context, call model.Call) (model.Reply, error) {
		callCount.Add(1)
		defer callCount.Add(-1)
		for remainingWork := 2 * time.Second; remainingWork > 0; remainingWork -= step * slotCount / time.Duration(max(slotCount, callCount.Load())) {
			if !delay.Sleep(ctx, step) {
				return model.Reply{}, ctx.Err()
			}
		}
		return ask(ctx, call)
	}
}

func TestOverloadOfABatchingEndpointReachesNoAdjuster(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		s := startSimulation(t, simulationOptions{scenario: "models: {defaults: {latency: {min: 1ms, median: 1ms, p99: 1ms, max: 1ms}}}", wrapModel: shareThroughput})
		var earlier, later claimGroup
		s.submitLoad(&earlier, 4, 20*time.Second)
		s.waitForClaims(&earlier)
		require.Zero(t, earlier.weakCount)
		for range 4 {
			s.submitBurst(&later, 200)
			s.submitLoad(&later, 4, 40*time.Second)
		}
		s.waitForClaims(&earlier, &later)
		knownissue.ExpectFailure(t, "bug-burst-on-a-batching-endpoint-aborts.md", func(t testing.TB) { require.Zero(t, later.weakCount) })
	})
}
