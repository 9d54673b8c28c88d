package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// The model replies at once, so the prefetch ends before the claim is admitted.
func TestPrefetchedReplyCountsUntilItsVoteIsExecuted(t *testing.T) {
	cluster, _ := startBlockedCluster(t, constantModel("reply"))
	_, err := cluster.NewClient().Submit(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	metrics := &loadedCluster{Cluster: cluster, t: t}
	for index := range cluster.Nodes {
		require.Eventually(t, func() bool { return metrics.readMetric(index, "quorate_vote_delay_seconds") > 0.1 }, time.Minute, 10*time.Millisecond, "node %d", index)
	}
}
