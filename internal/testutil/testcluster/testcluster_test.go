package testcluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
)

func TestWipedNodeRejoinsTheQuorum(t *testing.T) {
	running := Start(t, Options{})
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	saved, err := running.NewClient().Decide(ctx, NewClaim(0))
	require.NoError(t, err)

	running.StopNode(0)
	running.WipeNode(0)
	running.StartNode(0)
	running.WaitUntilNodeReady(0)
	running.StopNode(1)
	running.StopGateway()
	running.StartGateway()

	gateway := api.NewClient(running.GatewayURL, running.Token)
	read, err := gateway.Get(ctx, saved.Decision.ClaimID)
	require.NoError(t, err)
	require.Equal(t, saved.Decision, read.Decision)
	next, err := gateway.Decide(ctx, NewClaim(1))
	require.NoError(t, err)
	require.True(t, next.Decision.IsCommit(), "%+v", next.Decision)
}
