package eviction_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestReplicaJoinsAfterAnEvictionAndEvictsToo(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	c.startArchiver()
	c.decideClaims(5)
	c.waitUntilEvicted()
	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer session.Close()
	learner := c.AddLearner(session, "e")
	c.StartNode(learner)
	c.ChangeMembership(session, cluster.Change{Action: cluster.PromoteLearner, Replica: learner})
	c.WaitUntilNodeReady(learner)
	c.waitUntilEvicted()
	c.waitForMetric("quorate_archive_incomplete", 0, learner)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(c.client.ListNodeHealth()[0], func(node client.NodeHealth) bool { return !node.Reachable || node.ShardRebuildProgress != nil })
	}, testTimeout, 100*time.Millisecond)
	require.Zero(t, c.readMetric(learner, "quorate_lost_segments"))

	c.ChangeMembership(session, cluster.Change{Action: cluster.RemoveReplica, Replica: 0})
	c.StopNode(0)
	c.StopNode(1)
	for _, result := range c.results {
		bundle, err := c.client.GetAudit(t.Context(), result.Decision.ClaimID)
		require.NoError(t, err)
		require.Empty(t, bundle.ListMissingRationales())
	}
}

func TestOpenCommitThatLacksOnlyARemovedReplicaIsEvicted(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startClusterWithQueuedCommits(t)
	_, err := c.openSession().ChangeMembership(t.Context(), 0, []cluster.Change{{Action: cluster.RemoveReplica, Replica: absentReplica}})
	require.NoError(t, err)
	c.startArchiver()
	c.waitUntilEvictedOn(1)
	_, err = c.client.GetAudit(t.Context(), c.results[0].Decision.ClaimID)
	require.NoError(t, err)
}
