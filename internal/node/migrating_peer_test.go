package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func TestPeerOfFormat1StopsOnlyANodeThatIsReadyOnAnEmptyLog(t *testing.T) {
	var failure error
	config := &cluster.Config{Version: 1}
	service := &clientService{node: &node{config: &deployment.NodeConfig{Cluster: config}}, fail: func(err error) { failure = err }}
	require.NoError(t, service.checkMigratingPeer(&view{ready: true}))
	service.migratingPeer.Store(new(3))
	require.NoError(t, service.checkMigratingPeer(&view{}))
	require.NoError(t, service.checkMigratingPeer(&view{ready: true, logSize: 1}))
	require.NoError(t, failure)
	require.Equal(t, errNotReady, service.checkMigratingPeer(&view{ready: true}))
	require.ErrorContains(t, failure, "replica 3 reports data of format 1")
	config.Version = cluster.FormatVersion
	require.NoError(t, service.checkMigratingPeer(&view{ready: true}))
}

func TestMigrationPollsAreRateLimited(t *testing.T) {
	polls, start := &pollLimiter{}, time.Now()
	for range 4 {
		require.NoError(t, polls.waitForTurn(t.Context(), 1))
	}
	require.Greater(t, time.Since(start), 2*time.Second/migrationPollsPerSecond)
}
