package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node/storage"
)

func TestNodeWithoutRecentCommitsIsNotReady(t *testing.T) {
	n, current := &node{config: &deployment.NodeConfig{}, disk: &storage.DiskMonitor{}}, &view{ready: true, membership: &cluster.Membership{}, commitTime: time.Now()}
	require.Empty(t, n.describeReplicaProblem(current))
	current.commitTime = current.commitTime.Add(-commitTimeout)
	require.Contains(t, n.describeReplicaProblem(current), "no commit for")
}
