package eviction_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// findNarrative returns, by path, the byte ranges of a part of a random narrative in the node's audit log.
func (c *evictingCluster) findNarrative(nodeIndex int, narrative string) map[string][][]int {
	rangesByPath := map[string][][]int{}
	paths, _ := filepath.Glob(filepath.Join(c.GetDataDirectory(nodeIndex), "store", "61-*.values"))
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A running node can remove an obsolete file.
		if ranges := regexp.MustCompile(narrative[5:18]).FindAllIndex(content, -1); ranges != nil {
			rangesByPath[path] = ranges
		}
	}
	return rangesByPath
}

// damageNarrative overwrites every match of findNarrative, and no other byte, because the node may be running.
func (c *evictingCluster) damageNarrative(nodeIndex int, narrative string) {
	rangesByPath := c.findNarrative(nodeIndex, narrative)
	require.NotEmpty(c.t, rangesByPath, "the audit log of node %d lacks the narrative %q", nodeIndex, narrative)
	for path, ranges := range rangesByPath {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.t, err)
		for _, match := range ranges {
			_, err = file.WriteAt(make([]byte, match[1]-match[0]), int64(match[0]))
			require.NoError(c.t, err)
		}
		require.NoError(c.t, file.Close())
	}
}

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
	c.decideClaims(5)
	later := testcluster.NewClaim(1001)
	later.Narrative = rand.Text()
	laterResult, err := c.client.Decide(t.Context(), later)
	require.NoError(t, err)
	c.decideClaims(5)
	for nodeIndex := range c.Nodes {
		c.StopNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.damageNarrative(nodeIndex, damaged.Narrative)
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

	// The gap does not keep the scrub from an entry that is damaged later. A failed read starts a pass.
	// The block cache can serve the audit despite the damage, so only the file shows the repair.
	c.damageNarrative(1, later.Narrative)
	service, request := c.dialNode(1), &wire.AuditRequest{RecordIndex: laterResult.Certificate.Index, IsLocal: true}
	require.Eventually(t, func() bool {
		_, err := service.GetAudit(t.Context(), request)
		return err == nil && len(c.findNarrative(1, later.Narrative)) > 0
	}, testTimeout, 100*time.Millisecond)
}
