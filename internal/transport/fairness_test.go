package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func measureStatusCall(t *testing.T, connection *grpc.ClientConn) time.Duration {
	start := time.Now()
	_, err := requestStatus(t, connection)
	require.NoError(t, err)
	return time.Since(start)
}

func TestCallWaitsForOneTurnOfAFloodingKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const workTime = 10 * time.Millisecond
		workers := NewFairSemaphore(2)
		network := startEchoServer(t, acceptAnyKey, grpc.UnaryInterceptor(
			func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
				release, err := workers.Acquire(ctx)
				if err != nil {
					return nil, err
				}
				defer release()
				delay.Sleep(ctx, workTime)
				return handler(ctx, request)
			}))
		flooding := network.dialServer(simkeys.DeriveReplicaKey(1))
		for range 200 {
			go func() { _, _ = requestStatus(t, flooding) }()
		}
		synctest.Wait()
		require.Equal(t, 2*workTime, measureStatusCall(t, network.dialServer(simkeys.DeriveReplicaKey(2))))
		require.Equal(t, 99*workTime, measureStatusCall(t, flooding), "a single key must be able to use all units")
	})
}

func TestKeyBeyondItsBudgetSlowsOnlyItself(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startEchoServer(t, acceptAnyKey)
		flooding := rpc.NewClientServiceClient(network.dialServer(simkeys.DeriveReplicaKey(1)))
		const callCount = (connectionBurstCost + callerCostPerSecond/50) / callCost
		start := time.Now()
		for range callCount {
			_, err := flooding.Submit(t.Context(), &wire.Item{})
			require.NoError(t, err)
		}
		require.InEpsilon(t, 0.02, time.Since(start).Seconds(), 0.2)
		require.Positive(t, measureStatusCall(t, network.dialServer(simkeys.DeriveReplicaKey(1))), "the connections of a key share its budget")
		require.Zero(t, measureStatusCall(t, network.dialServer(simkeys.DeriveReplicaKey(2))))
	})
}
