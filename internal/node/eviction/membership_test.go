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
	"github.com/lorvane/quorate/internal/sim/scenario"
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
	const removedReplica = 12
	dissenters := []int{3, 6}
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{NodeCount: 13, ConfigureScenario: func(s *scenario.Scenario) {
		s.Adversaries = []scenario.Adversary{{Replicas: dissenters, Behavior: "flip"}}
	}})
	c.startArchiver()
	for _, nodeIndex := range append(dissenters, removedReplica) {
		c.StopNode(nodeIndex)
	}
	c.decideClaims(3)
	for _, nodeIndex := range dissenters {
		c.StartNode(nodeIndex)
		c.WaitUntilNodeReady(nodeIndex)
	}
	require.Eventually(t, func() bool {
		result, err := c.client.Get(t.Context(), c.results[0].Decision.ClaimID)
		return err == nil && result.Finalization != nil && result.GetEffectiveDecision().Hold != ""
	}, testTimeout, 50*time.Millisecond)
	c.waitForMetric("quorate_eviction_blocked", 1, 1, 2)

	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer session.Close()
	evictedTime := float64(time.Now().Unix())
	_, err = session.ChangeMembership(t.Context(), 0, []cluster.Change{{Action: cluster.RemoveReplica, Replica: removedReplica}})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		c.decideClaims(1)
		return c.readMetric(1, "quorate_evicted_time_seconds") > evictedTime
	}, testTimeout, 200*time.Millisecond)
	_, err = c.client.GetAudit(t.Context(), c.results[0].Decision.ClaimID)
	require.NoError(t, err)
}
