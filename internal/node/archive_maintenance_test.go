package node_test

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func (c *loadedCluster) decideRandomClaim(narrativeBytes int) *claim.Claim {
	submitted := testcluster.NewClaim(0)
	for submitted.ID, submitted.Narrative = rand.Text(), ""; len(submitted.Narrative) < narrativeBytes; {
		submitted.Narrative += rand.Text()
	}
	result, err := c.client.Decide(c.ctx, submitted)
	require.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.results = append(c.results, result)
	return submitted
}

func (c *loadedCluster) waitUntilRedundancyIsVerified(nodeIndex int) {
	c.WaitUntilNodeReady(nodeIndex)
	require.Eventually(c.t, func() bool {
		return c.readMetric(nodeIndex, "quorate_archive_incomplete") == 0 && c.readMetric(nodeIndex, "quorate_shard_rebuild_progress") == 1
	}, runbookTimeout, 20*time.Millisecond)
}

// fragmentBytes is the length from which a part of a random narrative occurs nowhere by chance.
const fragmentBytes = 16

// indexFragments maps every part of fragmentBytes of each narrative to its claim's ID. Compression may
// replace any one part with a reference to equal bytes, but it leaves most parts of random text unchanged.
func indexFragments(claims []*claim.Claim) map[string]string {
	claimIDs := map[string]string{}
	for _, indexed := range claims {
		for offset := range len(indexed.Narrative) - fragmentBytes + 1 {
			claimIDs[indexed.Narrative[offset:][:fragmentBytes]] = indexed.ID
		}
	}
	return claimIDs
}

// findNarratives returns, by claim ID, a file in directory that holds a part of the claim's narrative. It
// finds every part of 2*fragmentBytes. A running node moves data only to newer files, so the search
// continues with the files that were created meanwhile.
func findNarratives(t require.TestingT, directory string, claimIDs map[string]string) (names map[string]string) {
	names, isSearched := map[string]string{}, map[string]bool{}
	for {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return !isSearched[entry.Name()] })
		if index < 0 {
			return names
		}
		name := entries[index].Name()
		content, err := os.ReadFile(filepath.Join(directory, name))
		if isSearched[name] = true; !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
		}
		for fragment := range slices.Chunk(content, fragmentBytes) {
			if claimID, exists := claimIDs[string(fragment)]; exists {
				names[claimID] = name
			}
		}
	}
}

func TestCorruptValueFilesOfEveryNodeAreRepairedInTurn(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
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
		c.waitUntilRedundancyIsVerified(index)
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
	c.waitUntilRedundancyIsVerified(0)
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
	c.waitUntilRedundancyIsVerified(1)
	require.Eventually(t, func() bool {
		return c.readMetric(1, "quorate_lost_segments") > 0 && c.client.ListNodeHealth()[0][1].LostSegments > 0
	}, runbookTimeout, 20*time.Millisecond)
}

func TestRetentionLeavesNoNarrativeInAnyFile(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	c := startLoadedCluster(t)
	defer c.stopLoad()
	dropped := []*claim.Claim{c.decideRandomClaim(500), c.decideRandomClaim(10_000)}
	c.waitForMoreResults()
	status, err := c.client.GetCommitteeStatus(c.ctx, 0)
	require.NoError(t, err)
	c.waitForMoreResults()
	kept := []*claim.Claim{c.decideRandomClaim(500), c.decideRandomClaim(10_000)}
	claimIDs := indexFragments(slices.Concat(dropped, kept))
	waitForStoredNarratives := func(expectedIDs ...string) {
		for index := range c.Nodes {
			require.EventuallyWithT(t, func(attempt *assert.CollectT) {
				names := findNarratives(attempt, filepath.Join(c.GetDataDirectory(index), "store"), claimIDs)
				assert.ElementsMatch(attempt, expectedIDs, slices.Collect(maps.Keys(names)), "node %d: %v", index, names)
			}, time.Minute, 100*time.Millisecond)
		}
	}
	waitForStoredNarratives(dropped[0].ID, dropped[1].ID, kept[0].ID, kept[1].ID)

	admin, err := deployment.LoadAdmin(filepath.Join(c.Directory, "admin"))
	require.NoError(t, err)
	adminClient, err := client.New(admin.Cluster, admin.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	_, err = adminClient.Administer(c.ctx, 0, record.AdminCommand{Action: record.ActionSetRetention, Horizon: status.Time})
	require.NoError(t, err)
	waitForStoredNarratives(kept[0].ID, kept[1].ID)
	for _, expected := range kept {
		bundle, err := c.client.GetAudit(c.ctx, expected.ID)
		require.NoError(t, err)
		require.Equal(t, expected.Narrative, bundle.Claim.Narrative)
	}
}
