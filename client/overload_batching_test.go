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

func startBatchingEndpoints(t *testing.T, settings string) *simulation {
	return startSimulation(t, simulationOptions{
		scenario:  "models: {settings: {" + settings + "}, defaults: {latency: {min: 1ms, median: 1ms, p99: 1ms, max: 1ms}}}",
		wrapModel: shareThroughput, allowsLongWaits: settings == "", hasIdleChecks: true,
	})
}

func submitBurstsToBatchingEndpoint(t *testing.T, settings string) *claimGroup {
	s, claims := startBatchingEndpoints(t, settings), &claimGroup{}
	s.submitLoad(claims, 4, 20*time.Second)
	for range 4 {
		s.submitBurst(claims, 200)
		s.submitLoad(claims, 4, 40*time.Second)
	}
	s.waitForClaims(claims)
	return claims
}

func TestOverloadOfABatchingEndpointReachesNoAdjuster(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		require.Zero(t, submitBurstsToBatchingEndpoint(t, "max_concurrency: 12").weakCount)
	})
}

func TestOverloadOfAnUndeclaredLimitDelaysAndAbortsNoClaim(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		claims := submitBurstsToBatchingEndpoint(t, "")
		require.Zero(t, claims.weakCount)
		knownissue.ExpectFailure(t, "undeclared-limit-delays-claims.md", func(t testing.TB) { require.Less(t, claims.getWait(100), 30*time.Second) })
	})
}

// countAbortsOfFirstBurst submits 200 claims to nodes that have been idle for idleDuration since their start.
func countAbortsOfFirstBurst(t *testing.T, idleDuration time.Duration) (abortCount int) {
	runInVirtualTime(t, func(t *testing.T) {
		s, burst := startBatchingEndpoints(t, ""), &claimGroup{}
		time.Sleep(idleDuration)
		s.submitBurst(burst, 200)
		s.waitForClaims(burst)
		abortCount = burst.weakCount
	})
	return abortCount
}

func TestOverloadOfAnIdleBatchingEndpointAbortsNoClaim(t *testing.T) {
	require.Zero(t, countAbortsOfFirstBurst(t, 10*time.Second))
}

func TestOverloadOfABatchingEndpointBeforeItsFirstReplyAbortsNoClaim(t *testing.T) {
	require.Zero(t, countAbortsOfFirstBurst(t, 0))
}
