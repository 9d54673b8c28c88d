package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func TestPeerOfFormat1StopsOnlyTheAcceptanceOfAnEmptyLog(t *testing.T) {
	config := &cluster.Config{Version: 1}
	n := &node{config: &deployment.NodeConfig{Cluster: config}, startTime: time.Now()}
	require.NoError(t, n.checkMigratingPeer(0))
	n.lastMigrationPoll.Store(&migrationPoll{3, n.getTime() - migrationPollExpiry})
	require.NoError(t, n.checkMigratingPeer(0))
	n.lastMigrationPoll.Store(&migrationPoll{3, n.getTime()})
	require.NoError(t, n.checkMigratingPeer(1))
	require.ErrorContains(t, n.checkMigratingPeer(0), "replica 3 reports data of format 1")
	config.Version = cluster.FormatVersion
	require.NoError(t, n.checkMigratingPeer(0))
}

func TestMigrationPollsAreRateLimited(t *testing.T) {
	polls, start := &pollLimiter{}, time.Now()
	for range 4 {
		require.NoError(t, polls.waitForPollSlot(t.Context(), 1))
	}
	require.Greater(t, time.Since(start), 2*time.Second/migrationPollsPerSecond)
}
