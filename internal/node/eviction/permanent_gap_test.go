package eviction_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// A change of the voters requires verified redundancy.
func TestEntryWithoutAnIntactCopyBlocksNeitherRedundancyNorErasures(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 0, time.Second, testcluster.Options{})
	c.decideClaims(2)
	damaged := testcluster.NewClaim(1000)
	damaged.Narrative = rand.Text()
	_, err := c.client.Decide(t.Context(), damaged)
	require.NoError(t, err)
	// An erasure takes a snapshot, so no replay writes the entry again.
	c.changeHistory(record.ActionEraseHistory, 0)
	c.decideClaims(10)
	for nodeIndex := range c.Nodes {
		c.StopNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		paths, _ := filepath.Glob(filepath.Join(c.GetDataDirectory(nodeIndex), "store", "61-*.values"))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(damaged.Narrative[5:18]), make([]byte, 13)), 0o600))
		}
		c.StartNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	c.waitForMetric("quorate_shard_rebuild_progress", 1, 0, 1, 2, 3)
	// The damaged entry can hold a vote on an earlier claim, whose erasure then rightly stays pending. It holds none on a later one.
	c.changeHistory(record.ActionEraseHistory, 5)
	c.decideClaims(1)
	c.waitForMetric("quorate_pending_erasures", 0, 0, 1, 2, 3)
	require.EqualValues(t, 1, c.readMetric(1, "quorate_archive_incomplete"), "the entry must be missing")
}
