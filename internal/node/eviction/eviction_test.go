package eviction_test

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/restore"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const testTimeout = 2 * time.Minute

// lyingReplica reports another range than it has verified.
type lyingReplica struct {
	*replica.Replica
	editRange func(*replica.VerifiedRange)
}

func (r lyingReplica) SetHostState(state replica.HostState) {
	r.editRange(&state.VerifiedPrefix.VerifiedRange)
	r.Replica.SetHostState(state)
}

// evictingCluster has a node 0 that reports that it has verified everything.
type evictingCluster struct {
	*testcluster.Cluster
	t             *testing.T
	client        *client.Client
	directories   []string
	evictionDelay time.Duration
	results       []*verify.Result
	// clientReads counts what the nodes read from the first bucket for clients.
	clientReads readCounter
	// editRanges, if set, replaces that lie with one of the nodes 0 and 1.
	editRanges atomic.Pointer[func(*replica.VerifiedRange)]
}

func startEvictingCluster(t *testing.T, bucketCount int, evictionDelay time.Duration, options testcluster.Options) *evictingCluster {
	var directories, urls []string
	for range bucketCount {
		directories = append(directories, t.TempDir())
		urls = append(urls, "file://"+directories[len(urls)])
	}
	c := startClusterWithBuckets(t, urls, evictionDelay, options)
	c.directories = directories
	return c
}

func startClusterWithBuckets(t *testing.T, urls []string, evictionDelay time.Duration, options testcluster.Options) *evictingCluster {
	t.Parallel()
	c, configureNode := &evictingCluster{t: t, evictionDelay: evictionDelay}, options.ConfigureNode
	c.Cluster = testcluster.Start(t, testcluster.Options{
		// The tests expect the vote of every running node, which a stall of the machine must not delay beyond the expiry.
		NodeCount: options.NodeCount, Expiry: 8 * time.Second, ConfigureScenario: options.ConfigureScenario,
		ConfigureCluster: func(config *cluster.Config) { config.Archives = urls },
		ConfigureNode: func(nodeIndex int, options *node.Options) {
			options.Config.EvictionDelay = c.evictionDelay
			options.OpenEvidenceBucket = c.clientReads.newOpener(urls)
			options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
				config.Ledger.SnapshotInterval, config.Consensus.GarbageDepth = 5, 12
				opened, err := replica.Open(config, store, 0)
				return lyingReplica{opened, func(verified *replica.VerifiedRange) {
					if editRange := c.editRanges.Load(); editRange != nil && nodeIndex <= 1 {
						(*editRange)(verified)
					} else if nodeIndex == 0 {
						verified.FirstIndex, verified.Size = 0, math.MaxUint64
					}
				}}, err
			}
			if configureNode != nil {
				configureNode(nodeIndex, options)
			}
		},
	})
	c.client = c.NewClient()
	return c
}

func (c *evictingCluster) startArchiver() (stop func()) { return c.startArchiverOf(c.NewClient()) }

func (c *evictingCluster) startArchiverOf(source archiver.Source) (stop func()) {
	return c.startArchiverWith(archiver.Options{Source: source})
}

func (c *evictingCluster) startArchiverWith(options archiver.Options) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	options.Config, options.Logger, options.EvidenceDelay = c.Config, slog.New(slog.NewTextHandler(c.t.Output(), nil)), time.Millisecond
	var running sync.WaitGroup
	running.Go(func() { archiver.Run(ctx, options) })
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	return stop
}

func (c *evictingCluster) decideClaims(count int) {
	for range count {
		result, err := c.client.Decide(c.t.Context(), testcluster.NewClaim(len(c.results)))
		require.NoError(c.t, err)
		c.results = append(c.results, result)
	}
}

func (c *evictingCluster) waitUntilArchived() {
	for _, directory := range c.directories {
		objects, err := bucket.Open("file://" + directory)
		require.NoError(c.t, err)
		require.Eventually(c.t, func() bool {
			next, _ := archive.ReadCursor(c.t.Context(), objects, 0, 0, archive.CompleteCursor)
			view, err := archive.OpenNewestView(c.t.Context(), objects, c.Config, 0)
			return err == nil && min(next, view.Checkpoint.Size) > c.results[len(c.results)-1].Certificate.Index
		}, testTimeout, 50*time.Millisecond)
	}
}

func (c *evictingCluster) readMetric(nodeIndex int, name string) float64 {
	response, err := http.Get("http://" + c.Nodes[nodeIndex].MetricsAddress + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(text)[1]), 64)
	require.NoError(c.t, err)
	return value
}

func (c *evictingCluster) waitForMetric(name string, expected float64, nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		require.Eventually(c.t, func() bool { return c.readMetric(nodeIndex, name) == expected }, testTimeout, 50*time.Millisecond, "%s of node %d", name, nodeIndex)
	}
}

// waitUntilEvicted decides further claims until no node holds the current ones.
func (c *evictingCluster) waitUntilEvicted() {
	c.waitUntilEvictedOn(rationaletest.ListRange(0, len(c.Nodes))...)
}

func (c *evictingCluster) waitUntilEvictedOn(nodeIndexes ...int) {
	evictedTime := float64(time.Now().Add(timing.MaxSegmentLead).Unix() + 1)
	for deadline := time.Now().Add(testTimeout); len(nodeIndexes) > 0; time.Sleep(200 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "node %d has not evicted the claims", nodeIndexes[0])
		if c.decideClaims(1); c.readMetric(nodeIndexes[0], "quorate_evicted_time_seconds") > evictedTime {
			nodeIndexes = nodeIndexes[1:]
		}
	}
}

// requireNoEviction waits for several passes and reports of every node.
func (c *evictingCluster) requireNoEviction(nodeIndexes ...int) {
	for range 8 {
		time.Sleep(time.Second)
		c.decideClaims(1)
	}
	for _, nodeIndex := range nodeIndexes {
		require.Zero(c.t, c.readMetric(nodeIndex, "quorate_evicted_time_seconds"))
	}
}

func (c *evictingCluster) requireAudits(count, missingRationaleCount int) {
	for _, result := range c.results[:count] {
		bundle, err := c.client.GetAudit(c.t.Context(), result.Decision.ClaimID)
		require.NoError(c.t, err)
		require.Len(c.t, bundle.Votes, len(c.Nodes))
		require.Len(c.t, bundle.ListMissingRationales(), missingRationaleCount)
	}
}

func (c *evictingCluster) requireReviewable(resultIndex int) {
	ctx, claimID, denial := c.t.Context(), c.results[resultIndex].Decision.ClaimID, record.ReviewAnswer{Verdict: claim.Deny}
	blind, err := c.client.GetBlindClaim(ctx, claimID)
	require.NoError(c.t, err)
	require.Equal(c.t, testcluster.NewClaim(resultIndex).Narrative, blind.Claim.Narrative)
	_, err = c.client.SubmitReview(ctx, claimID, denial)
	require.NoError(c.t, err)
	families, err := c.client.CompareFamilies(ctx, claimID, denial)
	require.NoError(c.t, err)
	require.Len(c.t, families, len(c.Nodes))
	timeline, err := c.client.GetTimeline(ctx, claimID, 0)
	require.NoError(c.t, err)
	require.NotNil(c.t, timeline.Reported)
}

// flipParts changes one bit in every 64 bytes of the parts in a bucket. A second call reverts that.
func (c *evictingCluster) flipParts(bucketIndex int) {
	paths, err := filepath.Glob(filepath.Join(c.directories[bucketIndex], "committee-0/evidence/000/*"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		for offset := 0; offset < len(content); offset += 64 {
			content[offset] ^= 1
		}
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

func TestOneUnversionedBucketAllowsNoEviction(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 1, time.Second, testcluster.Options{})
	c.startArchiver()
	c.decideClaims(10)
	c.waitUntilArchived()
	c.requireNoEviction(0, 1, 2, 3)
}

func TestNodesEvictOnlyWhatBothBucketsHoldIntact(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const claimCount = 10
	c := startEvictingCluster(t, 2, time.Hour, testcluster.Options{})
	stopArchiver := c.startArchiver()
	c.decideClaims(claimCount)
	c.waitUntilArchived()
	stopArchiver()

	c.flipParts(1)
	c.evictionDelay = time.Second
	for nodeIndex := range c.Nodes {
		c.StopNode(nodeIndex)
		c.StartNode(nodeIndex)
		c.WaitUntilNodeReady(nodeIndex)
	}
	c.waitForMetric("quorate_eviction_blocked", 1, 1, 2, 3)
	c.requireNoEviction(0, 1, 2, 3)

	c.flipParts(1)
	stopArchiver = c.startArchiver()
	c.waitUntilEvicted()
	c.requireAudits(claimCount, 0)
	page, err := c.client.ReadExport(t.Context(), client.ExportRequest{Claims: true}, "")
	require.NoError(t, err)
	require.Equal(t, testcluster.NewClaim(0).Narrative, page.Lines[2].Audit.Claim.Narrative)
	c.requireReviewable(0)

	// An empty node gets no evicted entry from its peers, and must not wait for one.
	c.StopNode(3)
	c.WipeNode(3)
	c.StartNode(3)
	c.WaitUntilNodeReady(3)
	c.waitUntilEvicted()
	c.waitForMetric("quorate_archive_incomplete", 0, 3)
	c.waitForMetric("quorate_shard_rebuild_progress", 1, 3)
	c.waitForMetric("quorate_lost_segments", 0, 1, 2, 3)

	stopArchiver()
	c.flipParts(0)
	c.requireAudits(claimCount, 0)
	c.flipParts(1)
	_, err = c.client.GetAudit(t.Context(), c.results[0].Decision.ClaimID)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, archive.ErrCorrupt.Error())

	// No decision depends on a bucket.
	for _, directory := range c.directories {
		require.NoError(t, os.RemoveAll(directory))
	}
	_, err = c.client.GetAudit(t.Context(), c.results[0].Decision.ClaimID)
	require.ErrorContains(t, err, bucket.ErrUnavailable.Error())
	amendment := testcluster.NewClaim(0)
	amendment.ID += "~1"
	result, err := c.client.Decide(t.Context(), amendment)
	require.NoError(t, err)
	require.True(t, result.Decision.IsCommit())
}

func TestEvictionKeepsTheClaimOfAnOpenCommit(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{NodeCount: 13})
	c.startArchiver()
	c.StopNode(3)
	c.StopNode(12)
	c.decideClaims(10)
	require.Equal(t, claim.AwaitingBallots, c.results[0].Decision.Hold)
	c.waitForMetric("quorate_eviction_blocked", 1, 1, 2)
	c.requireNoEviction(0, 1, 2)

	for _, nodeIndex := range []int{3, 12} {
		c.StartNode(nodeIndex)
		c.WaitUntilNodeReady(nodeIndex)
	}
	c.waitUntilEvicted()
	require.Eventually(t, func() bool {
		result, err := c.client.Get(t.Context(), c.results[0].Decision.ClaimID)
		return err == nil && result.Finalization != nil
	}, testTimeout, 50*time.Millisecond)
	bundle, err := c.client.GetAudit(t.Context(), c.results[0].Decision.ClaimID)
	require.NoError(t, err)
	require.Greater(t, len(bundle.Votes), 11)
	require.Empty(t, bundle.ListMissingRationales())
}

func TestWithheldRationalesDoNotBlockEviction(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) {
		s.Adversaries = []scenario.Adversary{{Replicas: []int{0}, Behavior: "withhold"}}
	}})
	c.startArchiver()
	c.decideClaims(5)
	c.waitUntilEvicted()
	c.requireAudits(5, 1)
}

func TestRestoredClusterReadsTheArchiveAndEvictsAgain(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	c.startArchiver()
	c.decideClaims(5)
	c.waitUntilArchived()
	objects, err := bucket.Open(c.Config.Archives[0])
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		view, err := archive.OpenNewestView(t.Context(), objects, c.Config, 0)
		if err != nil {
			return false
		}
		snapshot, _ := view.ReadSnapshot(t.Context())
		return snapshot != nil && snapshot.Size >= 5
	}, testTimeout, 50*time.Millisecond)
	c.decideClaims(5)
	c.waitUntilArchived()
	c.restoreFromBucket(objects)

	c.requireAudits(10, 0)
	c.waitUntilEvicted()
	c.requireAudits(11, 0)
}

// restoreFromBucket destroys all disks, follows the runbook, and waits for verified redundancy.
func (c *evictingCluster) restoreFromBucket(objects bucket.Reader) {
	t := c.t
	for nodeIndex := range c.Nodes {
		c.StopNode(nodeIndex)
		c.WipeNode(nodeIndex)
	}
	for nodeIndex, config := range c.Nodes {
		_, err := restore.FillNode(t.Context(), config, c.GetDataDirectory(nodeIndex), []bucket.Reader{objects})
		require.NoError(t, err)
		c.StartNode(nodeIndex)
	}
	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.Default())
	require.NoError(t, err)
	defer session.Close()
	_, _, err = session.AcceptLoss(t.Context(), "")
	require.NoError(t, err)
	_, err = archiver.TakeOver(t.Context(), archiver.Options{Config: c.Config, Source: c.NewClient()}, archiver.TakeoverOptions{ChallengeTimeout: 2 * time.Second})
	require.NoError(t, err)

	c.waitForMetric("quorate_archive_incomplete", 0, 0, 1, 2, 3)
	c.waitForMetric("quorate_shard_rebuild_progress", 1, 0, 1, 2, 3)
	c.client = c.NewClient()
}

func TestOneVersionedBucketAllowsEviction(t *testing.T) {
	endpoint := os.Getenv("QUORATE_TEST_S3_ENDPOINT")
	if endpoint == "" {
		t.Skip("scripts/with-s3-server.sh provides the versioned bucket")
	}
	c := startClusterWithBuckets(t, []string{"s3://quorate-versioned/" + rand.Text() + "?endpoint=" + endpoint}, time.Second, testcluster.Options{})
	c.startArchiver()
	c.decideClaims(5)
	c.waitUntilEvicted()
	c.requireAudits(5, 0)
}
