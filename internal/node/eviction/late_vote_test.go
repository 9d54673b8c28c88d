package eviction_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

const absentReplica = 12

// startClusterWithQueuedCommits returns a cluster whose first commits are held by late dissent, and lack the ballot of the stopped absentReplica.
func startClusterWithQueuedCommits(t *testing.T) *evictingCluster {
	dissenters := []int{3, 6}
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{NodeCount: 13, ConfigureScenario: func(s *scenario.Scenario) {
		s.Adversaries = []scenario.Adversary{{Replicas: dissenters, Behavior: "flip"}}
	}})
	for _, nodeIndex := range append(dissenters, absentReplica) {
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
	return c
}

func TestBallotOnAQueuedCommitMayFollowItsEviction(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startClusterWithQueuedCommits(t)
	stopArchiver := c.startArchiver()
	c.waitUntilEvictedOn(rationaletest.ListRange(0, absentReplica)...)

	// Only the nodes hold the ballot at first.
	stopArchiver()
	c.StartNode(absentReplica)
	requireAllBallots := func(attempt *assert.CollectT) {
		bundle, err := c.client.GetAudit(t.Context(), c.results[0].Decision.ClaimID)
		require.NoError(attempt, err)
		require.Len(attempt, bundle.Votes, len(c.Nodes))
		require.Empty(attempt, bundle.ListMissingRationales())
	}
	require.EventuallyWithT(t, requireAllBallots, testTimeout, 200*time.Millisecond)

	c.startArchiver()
	c.waitUntilEvicted()
	c.waitUntilEvicted()
	require.EventuallyWithT(t, requireAllBallots, 10*time.Second, 200*time.Millisecond)
}
