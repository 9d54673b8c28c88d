package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
)

func TestOnlyMoreThanFRelayedPeersDelayARequest(t *testing.T) {
	for relayedPeerCount, expectsDelay := range []bool{false, false, true} {
		f := newOrderingFixture(t)
		f.recovery.state, f.hostState.RelayedPeerCount = recoveryReady, relayedPeerCount
		runExecutor(t, f.Replica)
		f.dag.core.AddBlock(f.orderer.now, faultyPeer, f.signBlock(2, faultyPeer))
		require.Equal(t, expectsDelay, len(f.takeSyncRequests(consensus.SyncDelay)) == 0)
		require.Equal(t, expectsDelay, len(f.takeSyncRequests(3*consensus.SyncDelay)) == 1)
	}
}
