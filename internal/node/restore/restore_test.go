package restore_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/restore"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testbucket"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const testTimeout = 4 * time.Minute

// archivedCluster has 4 nodes and one bucket. Its archiver runs only during archiveLog.
type archivedCluster struct {
	*testcluster.Cluster
	t       *testing.T
	ctx     context.Context
	logger  *slog.Logger
	objects bucket.Bucket
	results []*verify.Result
}

func startArchivedCluster(t *testing.T) *archivedCluster {
	return startConfiguredCluster(t, testcluster.Options{}, func(int, *node.Options) {})
}

func startConfiguredCluster(t *testing.T, clusterOptions testcluster.Options, configureNode func(int, *node.Options)) *archivedCluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	url := testbucket.NewURL(t)
	objects, err := bucket.Open(url)
	require.NoError(t, err)
	c := &archivedCluster{t: t, ctx: ctx, objects: objects, logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	clusterOptions.ConfigureCluster = func(config *cluster.Config) { config.Archives = []string{url} }
	clusterOptions.ConfigureNode = func(nodeIndex int, options *node.Options) {
		configureNode(nodeIndex, options)
		options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
			config.Ledger.SnapshotInterval, config.Consensus.GarbageDepth = 10, 12
			return replica.Open(config, store, 0)
		}
	}
	c.Cluster = testcluster.Start(t, clusterOptions)
	return c
}

func (c *archivedCluster) decideClaims(count int) {
	submitter, firstIndex := c.NewClient(), len(c.results)
	defer submitter.Close()
	c.results = append(c.results, make([]*verify.Result, count)...)
	var submissions errgroup.Group
	submissions.SetLimit(2048)
	for index := firstIndex; index < len(c.results); index++ {
		submissions.Go(func() (err error) {
			c.results[index], err = submitter.Decide(c.ctx, testcluster.NewClaim(index))
			return err
		})
	}
	require.NoError(c.t, submissions.Wait())
}

// snapshotFilter hides the snapshots of its source if isHiding is set.
type snapshotFilter struct {
	*client.Client
	isHiding bool
}

func (f snapshotFilter) ReadSnapshot(ctx context.Context, committee int, knownCommitIndex uint64) (note, body []byte, err error) {
	if f.isHiding {
		return nil, nil, nil
	}
	return f.Client.ReadSnapshot(ctx, committee, knownCommitIndex)
}

// archiveLog archives all records, and a snapshot of at least minSnapshotSize records. With 0 it archives no snapshot.
func (c *archivedCluster) archiveLog(minSnapshotSize uint64) (view *archive.View) {
	source := c.NewClient()
	defer source.Close()
	logSize, err := source.GetLogSize(c.ctx, 0)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		archiver.Run(ctx, archiver.Options{Config: c.Config, Source: snapshotFilter{source, minSnapshotSize == 0}, Logger: c.logger})
	})
	require.Eventually(c.t, func() bool {
		if view, err = archive.OpenNewestView(ctx, c.objects, c.Config, 0); err != nil || view.Checkpoint.Size < logSize || view.VerifyRecords(ctx) != nil || view.CheckBackfill(ctx) != nil {
			return false
		}
		snapshot, _ := view.ReadSnapshot(ctx)
		return minSnapshotSize == 0 || snapshot != nil && snapshot.Size >= minSnapshotSize
	}, testTimeout, 50*time.Millisecond)
	return view
}

func (c *archivedCluster) restoreNode(nodeIndex int, namedURLs ...string) (restore.Result, error) {
	buckets, err := restore.FindBuckets(c.ctx, c.Nodes[nodeIndex], namedURLs)
	if err != nil {
		return restore.Result{}, err
	}
	return restore.FillNode(c.ctx, c.Nodes[nodeIndex], c.GetDataDirectory(nodeIndex), buckets)
}

// destroyAllNodes leaves each node only what `init` has written.
func (c *archivedCluster) destroyAllNodes() {
	for nodeIndex, config := range c.Nodes {
		c.StopNode(nodeIndex)
		c.WipeNode(nodeIndex)
		for _, name := range []string{deployment.NodeTrustedCheckpointFileName, deployment.EndorsedLossFileName, "epochs-0.jsonl"} {
			require.NoError(c.t, os.RemoveAll(filepath.Join(config.Directory, name)))
		}
	}
}

func (c *archivedCluster) openSession() *admin.Session {
	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), c.logger)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = session.Close() })
	return session
}

// restoreCluster follows the runbook, and returns the number of records that the loss acceptance keeps.
func (c *archivedCluster) restoreCluster() uint64 {
	keptSize := c.restoreAndAcceptLoss()
	require.NoError(c.t, c.takeOverBucket(false))
	return keptSize
}

func (c *archivedCluster) takeOverBucket(discardsArchivedRecords bool) error {
	source := c.NewClient()
	defer source.Close()
	_, err := archiver.TakeOver(c.ctx, archiver.Options{Config: c.Config, Source: source}, archiver.TakeoverOptions{DiscardsArchivedRecords: discardsArchivedRecords})
	return err
}

func (c *archivedCluster) restoreAndAcceptLoss() uint64 {
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(c.t, err)
		c.StartNode(nodeIndex)
	}
	session := c.openSession()
	defer session.Close()
	losses, isDelivered, err := session.AcceptLoss(c.ctx, "")
	require.NoError(c.t, err)
	require.True(c.t, isDelivered)
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	return losses[0].Acceptance.Size
}

// requireSameResults submits every claim again.
func (c *archivedCluster) requireSameResults() {
	expected := c.results
	c.results = nil
	c.decideClaims(len(expected))
	for index, result := range expected {
		require.Equal(c.t, string(result.Certificate.Record), string(c.results[index].Certificate.Record))
	}
}

func (c *archivedCluster) readStatus() record.Status {
	reader := c.NewClient()
	defer reader.Close()
	statuses, err := reader.GetStatus(c.ctx)
	require.NoError(c.t, err)
	return statuses[0]
}

func TestRestoreKeepsRecordsAndCommandsBeyondTheSnapshot(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(600)
	c.archiveLog(512)

	session := c.openSession()
	policy := strings.Replace(string(checker.GetDefaultPolicy().GetDocument()), `"max_attempts":3`, `"max_attempts":2`, 1)
	_, err := session.SetPolicy(c.ctx, []byte(policy))
	require.NoError(t, err)
	_, err = session.AddClientKey(c.ctx, "second", filepath.Join(t.TempDir(), "second"), nil)
	require.NoError(t, err)
	require.NoError(t, c.NewClient().RevokeToken(c.ctx, sha256.Sum256([]byte("secret")), "former"))
	replacementDirectory := filepath.Join(t.TempDir(), "replacement")
	_, err = session.ReplaceReplica(c.ctx, admin.Replacement{Replica: 3, OutputDirectory: replacementDirectory, MetricsAddress: c.Nodes[3].MetricsAddress})
	require.NoError(t, err)
	require.NoError(t, session.Close())
	c.StopNode(3)
	c.Nodes[3], err = deployment.LoadNode(replacementDirectory)
	require.NoError(t, err)
	c.StartNode(3)
	c.WaitUntilNodeReady(3)
	c.decideClaims(300)
	expected, archived := c.readStatus(), c.archiveLog(0)
	keptCount := len(c.results)
	c.decideClaims(5)

	c.destroyAllNodes()
	require.Equal(t, archived.Checkpoint.Size, c.restoreCluster())
	c.results = c.results[:keptCount]
	c.requireSameResults()
	actual := c.readStatus()
	require.Equal(t, expected.Epoch, actual.Epoch)
	require.Equal(t, expected.PolicyDigest, actual.PolicyDigest)
	require.NotEqual(t, checker.GetDefaultPolicy().GetDigest(), actual.PolicyDigest)
	require.Equal(t, expected.ClientKeys, actual.ClientKeys)
	require.Equal(t, expected.Replicas[3].VerifierKey, actual.Replicas[3].VerifierKey)
	c.decideClaims(10)

	// The second restore reads a later generation.
	archived = c.archiveLog(1)
	c.decideClaims(1)
	c.results = c.results[:len(c.results)-1]
	c.destroyAllNodes()
	require.Equal(t, archived.Checkpoint.Size, c.restoreCluster())
	c.requireSameResults()
}

func TestRestoreWithoutSnapshotKeepsAFinalEpochRecord(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	session := c.openSession()
	directory := t.TempDir()
	require.NoError(t, deployment.GenerateRoleKey(filepath.Join(directory, "second"), "admin"))
	admins := c.Config.GetAdmins()
	secondKey, err := deployment.ReadPublicKey(filepath.Join(directory, "second"))
	require.NoError(t, err)
	admins.Keys = append(admins.Keys, secondKey)
	_, err = session.SetAdmins(c.ctx, admins)
	require.NoError(t, err)
	require.NoError(t, session.Close())
	archived := c.archiveLog(0)

	c.destroyAllNodes()
	require.Equal(t, archived.Checkpoint.Size, c.restoreCluster())
	c.requireSameResults()
	c.decideClaims(1)
	require.EqualValues(t, 1, c.readStatus().Epoch)
}

func TestRestoredNodeJoinsRunningPeers(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(600)
	c.archiveLog(512)
	c.decideClaims(10)
	view := c.archiveLog(0)
	c.StopNode(0)
	c.WipeNode(0)

	key := view.GetTileKey(archive.GetBundleTile(archive.BundleSize, view.Checkpoint.Size))
	content, version, err := c.objects.Get(c.ctx, key, archive.MaxObjectBytes)
	require.NoError(t, err)
	altered := strings.Replace(string(content), `"attempt":1`, `"attempt":2`, 1)
	require.NoError(t, c.objects.Put(c.ctx, key, []byte(altered), version))
	_, err = c.restoreNode(0)
	require.ErrorIs(t, err, archive.ErrCorrupt)
	require.ErrorContains(t, err, key)
	require.NoError(t, c.objects.Delete(c.ctx, key))
	_, err = c.restoreNode(0)
	require.ErrorIs(t, err, bucket.ErrNotFound)
	require.NoError(t, c.objects.Put(c.ctx, key, content, bucket.Absent))

	for range 2 {
		result, err := c.restoreNode(0)
		require.NoError(t, err)
		require.Equal(t, view.Checkpoint.Size, result.RecordCount)
	}
	c.decideClaims(10)
	c.StartNode(0)
	c.WaitUntilNodeReady(0)
	// No quorum remains without the restored node.
	c.StopNode(1)
	c.decideClaims(1)
	c.requireSameResults()
	_, err = c.restoreNode(0)
	require.ErrorContains(t, err, "lock")
}

func TestArchivedCheckpointRevealsARollbackOfAllMachines(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	archived := c.archiveLog(0)
	c.StopGateway()
	c.destroyAllNodes()
	// No machine shows that it has ever run.
	for nodeIndex, config := range c.Nodes {
		require.NoError(t, os.WriteFile(filepath.Join(config.Directory, deployment.FirstStartFileName), nil, 0o600))
		c.StartNode(nodeIndex)
	}
	session := c.openSession()
	_, _, err := session.AcceptLoss(c.ctx, "")
	require.ErrorContains(t, err, "the nodes hold 0 records and the archive has 5")
	require.NoError(t, session.Close())

	for nodeIndex := range c.Nodes {
		c.StopNode(nodeIndex)
	}
	require.Equal(t, archived.Checkpoint.Size, c.restoreCluster())
	c.requireSameResults()
}

func TestOneSurvivorMakesARestoreLossless(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(20)
	c.archiveLog(1)
	c.decideClaims(5)
	c.archiveLog(0)
	// A certificate needs the signature of node 3 while node 0 is stopped.
	c.StopNode(0)
	c.decideClaims(5)
	for nodeIndex := 1; nodeIndex < len(c.Nodes); nodeIndex++ {
		c.StopNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		if nodeIndex != 3 {
			c.WipeNode(nodeIndex)
		}
		_, err := c.restoreNode(nodeIndex)
		require.NoError(t, err)
		c.StartNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	c.requireSameResults()
}

func TestRestoreCombinesTwoIncompleteBuckets(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(600)
	older := c.archiveLog(512)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(strings.TrimPrefix(c.Config.Archives[0], "file://"))))
	second, err := bucket.Open("file://" + directory)
	require.NoError(t, err)
	c.decideClaims(5)
	newer := c.archiveLog(0)

	// The bucket with the newer checkpoint lacks one bundle and its snapshots, and has altered another bundle.
	require.NoError(t, c.objects.Delete(c.ctx, newer.GetTileKey(archive.GetBundleTile(0, 600))))
	key := newer.GetTileKey(archive.GetBundleTile(archive.BundleSize, 600))
	require.NoError(t, errors.Join(c.objects.Delete(c.ctx, key), c.objects.Put(c.ctx, key, []byte("altered"), bucket.Absent)))
	names, err := older.ListSnapshots(c.ctx)
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, c.objects.Delete(c.ctx, older.GetSnapshotKey(name)))
	}
	result, err := restore.FillNode(c.ctx, c.Nodes[0], t.TempDir(), []bucket.Reader{second, c.objects})
	require.NoError(t, err)
	require.Equal(t, newer.Checkpoint.Size, result.RecordCount)
	require.GreaterOrEqual(t, result.SnapshotSize, uint64(512))
}
