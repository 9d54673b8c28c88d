package node_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

// These tests follow the procedures of docs/guides/runbooks.md.

const runbookTimeout = 3 * time.Minute

// loadedCluster decides claims in the background and remembers every result.
type loadedCluster struct {
	*testcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
	load   errgroup.Group

	mutex     sync.Mutex
	results   []*verify.Result
	isStopped bool
}

func startLoadedCluster(t *testing.T) *loadedCluster {
	ctx, cancel := context.WithTimeout(t.Context(), runbookTimeout)
	t.Cleanup(cancel)
	c := &loadedCluster{t: t, ctx: ctx}
	// Frequent snapshots and early pruning make a node with an old disk need a state transfer.
	// With varying amounts, every stop of a node would delay the test until that node is absent.
	removeJitter := func(s *scenario.Scenario) { s.Models.Defaults.AmountJitter = 0 }
	c.Cluster = testcluster.Start(t, testcluster.Options{ConfigureScenario: removeJitter, ConfigureNode: func(_ int, options *node.Options) {
		options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
			config.Ledger.SnapshotInterval, config.Consensus.GarbageDepth = 5, 12
			return replica.Open(config, store, 0)
		}
	}})
	c.client = c.NewClient()
	const submitterCount = 3
	for submitter := range submitterCount {
		c.load.Go(func() error {
			for index, isStopped := submitter, false; !isStopped; index += submitterCount {
				result, err := c.client.Decide(ctx, testcluster.NewClaim(index))
				if err != nil {
					return err
				}
				c.mutex.Lock()
				c.results, isStopped = append(c.results, result), c.isStopped
				c.mutex.Unlock()
			}
			return nil
		})
	}
	return c
}

func (c *loadedCluster) countResults() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.results)
}

func (c *loadedCluster) waitForMoreResults() {
	expectedCount := c.countResults() + 6
	require.Eventually(c.t, func() bool { return c.countResults() >= expectedCount }, runbookTimeout, 10*time.Millisecond)
}

func (c *loadedCluster) stopLoad() {
	c.mutex.Lock()
	c.isStopped = true
	c.mutex.Unlock()
	require.NoError(c.t, c.load.Wait())
}

// requireSavedResults reads every result back, with an audit bundle that holds every rationale.
func (c *loadedCluster) requireSavedResults() {
	verifier, err := verify.New(c.Config)
	require.NoError(c.t, err)
	for _, saved := range c.results {
		bundle, err := c.client.GetAudit(c.ctx, saved.Decision.ClaimID)
		require.NoError(c.t, err)
		require.NoError(c.t, verifier.VerifyAudit(bundle))
		require.Equal(c.t, saved.Certificate.Record, bundle.Result.Certificate.Record)
		require.Empty(c.t, bundle.ListMissingRationales(), saved.Decision.ClaimID)
	}
}

func (c *loadedCluster) getFirstRecordIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.results[0].Certificate.Index
}

func (c *loadedCluster) readMetric(nodeIndex int, name string) float64 {
	response, err := http.Get("http://" + c.Nodes[nodeIndex].MetricsAddress + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(text)
	require.NotNil(c.t, match, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}

func (c *loadedCluster) startAllNodes() {
	for index := range c.Nodes {
		c.StartNode(index)
	}
	for index := range c.Nodes {
		c.WaitUntilNodeReady(index)
	}
}

func TestRollingUpgradeKeepsDeciding(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	c := startLoadedCluster(t)
	for index := range c.Nodes {
		c.StopNode(index)
		c.waitForMoreResults()
		c.StartNode(index)
		c.WaitUntilNodeReady(index)
	}
	c.stopLoad()
	c.requireSavedResults()
}

func TestReplacedDiskIsRefilledFromASnapshot(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	c := startLoadedCluster(t)
	c.waitForMoreResults()
	c.StopNode(0)
	c.WipeNode(0)
	for range 8 {
		c.waitForMoreResults()
	}
	c.StartNode(0)
	c.WaitUntilNodeReady(0)
	require.Positive(t, c.readMetric(0, "quorate_state_transfers_total"))
	require.Eventually(t, func() bool { return c.readMetric(0, "quorate_archive_incomplete") == 0 }, runbookTimeout, 10*time.Millisecond)
	_, err := dialFirstNode(t, c.Cluster, c.Gateway.Key).GetAudit(c.ctx, &wire.AuditRequest{RecordIndex: c.getFirstRecordIndex()})
	require.NoError(t, err)

	// Every quorum now includes the refilled node.
	c.StopNode(1)
	c.waitForMoreResults()
	c.stopLoad()
	c.requireSavedResults()
}

func TestRestoringEveryNodeFromBackupsOfDifferentAges(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	c := startLoadedCluster(t)
	backupDirectory := t.TempDir()
	getBackupPath := func(index int) string { return filepath.Join(backupDirectory, strconv.Itoa(index)) }
	stopAndBackUp := func(index int) {
		c.StopNode(index)
		require.NoError(t, os.CopyFS(getBackupPath(index), os.DirFS(c.GetDataDirectory(index))))
	}
	// Node 0 has an old backup. The others are copied after the last result.
	c.waitForMoreResults()
	stopAndBackUp(0)
	c.StartNode(0)
	for range 8 {
		c.waitForMoreResults()
	}
	c.stopLoad()
	c.StopNode(0)
	for index := 1; index < len(c.Nodes); index++ {
		stopAndBackUp(index)
	}

	for index := range c.Nodes {
		c.WipeNode(index)
		require.NoError(t, os.CopyFS(c.GetDataDirectory(index), os.DirFS(getBackupPath(index))))
	}
	c.startAllNodes()
	c.requireSavedResults()
	_, err := c.client.Decide(c.ctx, testcluster.NewClaim(1_000_000))
	require.NoError(t, err)
}
