package eviction_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// findBytes returns, by path, the offsets of content in the node's audit log.
func (c *evictingCluster) findBytes(nodeIndex int, content []byte) map[string][]int {
	offsetsByPath := map[string][]int{}
	paths, _ := filepath.Glob(filepath.Join(c.GetDataDirectory(nodeIndex), "store", "61-*.values"))
	for _, path := range paths {
		stored, _ := os.ReadFile(path) // A running node can remove an obsolete file.
		for offset := range stored {
			if bytes.HasPrefix(stored[offset:], content) {
				offsetsByPath[path] = append(offsetsByPath[path], offset)
			}
		}
	}
	return offsetsByPath
}

// damageBytes overwrites every match of findBytes, and no other byte, because the node may be running.
func (c *evictingCluster) damageBytes(nodeIndex int, content []byte) {
	offsetsByPath := c.findBytes(nodeIndex, content)
	require.NotEmpty(c.t, offsetsByPath, "the audit log of node %d lacks %q", nodeIndex, content)
	for path, offsets := range offsetsByPath {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.t, err)
		for _, offset := range offsets {
			_, err = file.WriteAt(make([]byte, len(content)), int64(offset))
			require.NoError(c.t, err)
		}
		require.NoError(c.t, file.Close())
	}
}

// getMarker returns a part of a random narrative that the store's compression leaves as it is.
func getMarker(narrative string) []byte { return []byte(narrative[5:18]) }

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
		c.damageBytes(nodeIndex, getMarker(damaged.Narrative))
		c.StartNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	c.waitForMetric("quorate_shard_rebuild_progress", 1, 0, 1, 2, 3)
	c.changeHistory(record.ActionEraseHistory, 1)
	c.decideClaims(1)
	c.waitForMetric("quorate_pending_erasures", 0, 0, 1, 2, 3)
	require.EqualValues(t, 1, c.readMetric(1, "quorate_archive_incomplete"), "the entry must be missing")

	// The gap does not keep the scrub from an entry that is damaged later. A failed read starts a pass.
	// The block cache can serve the audit despite the damage, so only the file shows the repair.
	c.damageBytes(1, getMarker(later.Narrative))
	service, request := c.dialNode(1), &wire.AuditRequest{RecordIndex: laterResult.Certificate.Index, IsLocal: true}
	require.Eventually(t, func() bool {
		_, err := service.GetAudit(t.Context(), request)
		return err == nil && len(c.findBytes(1, getMarker(later.Narrative))) > 0
	}, testTimeout, 100*time.Millisecond)
}
