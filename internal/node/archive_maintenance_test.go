package node_test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// decideRandomClaim returns a part of the claim's narrative, which no compression changes.
func (c *loadedCluster) decideRandomClaim(narrativeBytes int) (marker string) {
	submitted := testcluster.NewClaim(0)
	for submitted.ID, submitted.Narrative = rand.Text(), ""; len(submitted.Narrative) < narrativeBytes; {
		submitted.Narrative += rand.Text()
	}
	result, err := c.client.Decide(c.ctx, submitted)
	require.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.results = append(c.results, result)
	return submitted.Narrative[:16]
}

func (c *loadedCluster) waitForAllClear(nodeIndex int) {
	c.WaitUntilNodeReady(nodeIndex)
	require.Eventually(c.t, func() bool {
		return c.readMetric(nodeIndex, "quorate_archive_incomplete") == 0 && c.readMetric(nodeIndex, "quorate_shard_rebuild_progress") == 1
	}, runbookTimeout, 20*time.Millisecond)
}

func (c *loadedCluster) listFilesWithText(text string) (paths []string) {
	for index := range c.Nodes {
		// The nodes delete files meanwhile.
		_ = filepath.WalkDir(filepath.Join(c.GetDataDirectory(index), "store"), func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func TestCorruptValueFilesOfEveryNodeAreRepairedInTurn(t *testing.T) {
	c := startLoadedCluster(t)
	c.decideRandomClaim(10_000)
	c.waitForMoreResults()
	c.stopLoad()
	for index := range c.Nodes {
		c.StopNode(index)
		paths, _ := filepath.Glob(filepath.Join(c.GetDataDirectory(index), "store", "61-*.values"))
		require.NotEmpty(t, paths)
		for _, path := range paths {
			faultfs.EditFile(t, vfs.Default, path, func(content []byte) []byte {
				for offset := 0; offset < len(content); offset += 100 {
					content[offset] ^= 1
				}
				return content
			})
		}
		c.StartNode(index)
		c.waitForAllClear(index)
		require.FileExists(t, paths[0], "a corrupt archive entry must not cost the whole store")
	}
	c.requireSavedResults()
}

func TestNodeReplacesAStoreWhoseSnapshotIsCorrupt(t *testing.T) {
	var isCorrupt atomic.Bool
	c := &loadedCluster{t: t, ctx: t.Context()}
	c.Cluster = testcluster.Start(t, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
			if isCorrupt.Swap(false) {
				return nil, kv.ErrUnreadableValue
			}
			return replica.Open(config, store, 0)
		}
	}})
	c.client = c.NewClient()
	c.decideRandomClaim(100)
	c.StopNode(0)
	isCorrupt.Store(true)
	c.StartNode(0)
	c.waitForAllClear(0)
	require.NoDirExists(t, filepath.Join(c.GetDataDirectory(0), "store.corrupt"))
	c.StopNode(1)
	c.requireSavedResults()
}

func TestNodesCountTheSegmentsThatARestoreHasLost(t *testing.T) {
	c := startLoadedCluster(t)
	c.stopLoad()
	for index := range c.Nodes {
		c.StopNode(index)
	}
	for index := 1; index < len(c.Nodes); index++ {
		require.NoError(t, os.RemoveAll(filepath.Join(c.GetDataDirectory(index), "rationales")))
	}
	c.startAllNodes()
	c.waitForAllClear(1)
	require.Eventually(t, func() bool {
		return c.readMetric(1, "quorate_lost_segments") > 0 && c.client.ListNodeHealth()[0][1].LostSegments > 0
	}, runbookTimeout, 20*time.Millisecond)
}

func TestRetentionLeavesNoNarrativeInAnyFile(t *testing.T) {
	c := startLoadedCluster(t)
	defer c.stopLoad()
	droppedMarkers := []string{c.decideRandomClaim(500), c.decideRandomClaim(10_000)}
	c.waitForMoreResults()
	status, err := c.client.GetCommitteeStatus(c.ctx, 0)
	require.NoError(t, err)
	c.waitForMoreResults()
	keptMarkers := []string{c.decideRandomClaim(500), c.decideRandomClaim(10_000)}
	admin, err := deployment.LoadAdmin(filepath.Join(c.Directory, "admin"))
	require.NoError(t, err)
	adminClient, err := client.New(admin.Cluster, admin.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	_, err = adminClient.Administer(c.ctx, 0, record.AdminCommand{Action: record.ActionSetRetention, Horizon: status.Time})
	require.NoError(t, err)
	for _, marker := range droppedMarkers {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) { assert.Empty(attempt, c.listFilesWithText(marker)) }, time.Minute, 250*time.Millisecond)
	}
	for _, marker := range keptMarkers {
		require.NotEmpty(t, c.listFilesWithText(marker))
	}
}
