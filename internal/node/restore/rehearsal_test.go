package restore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testbucket"
)

// readOnlyBucket fails the test and calls stop at a write.
type readOnlyBucket struct {
	bucket.Bucket
	t    *testing.T
	stop func()
}

func (b readOnlyBucket) Put(_ context.Context, key string, _ []byte, _ bucket.Version) error {
	b.t.Errorf("the archiver has written %s", key)
	b.stop()
	return fs.ErrPermission
}

// refusalWatcher is a log that calls stop at a line with expectedText.
type refusalWatcher struct {
	expectedText string
	stop         func()
}

func (w refusalWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.expectedText)) {
		w.stop()
	}
	return len(line), nil
}

func (c *archivedCluster) requireArchiverRefuses() {
	source := c.NewClient()
	defer source.Close()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	archiver.Run(ctx, archiver.Options{
		Config: c.Config, Source: source, Logger: slog.New(slog.NewTextHandler(refusalWatcher{"quorate archiver take-over", cancel}, nil)),
		OpenBucket: func(string) (bucket.Bucket, error) { return readOnlyBucket{c.objects, c.t, cancel}, nil },
	})
	require.NoError(c.t, c.ctx.Err())
}

func TestRestoredClusterWritesNothingBeforeATakeover(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	c.archiveLog(0)
	c.destroyAllNodes()
	c.restoreAndAcceptLoss()
	c.decideClaims(5)
	c.requireArchiverRefuses()

	require.NoError(t, c.takeOverBucket(false))
	require.EqualValues(t, 1, c.archiveLog(1).Generation)
}

// recordAllStores runs an archiver until owner.json names the store of every node. Its first version needs only a quorum.
func (c *archivedCluster) recordAllStores() {
	source := c.NewClient()
	defer source.Close()
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		archiver.Run(ctx, archiver.Options{Config: c.Config, Source: snapshotFilter{source, true}, Logger: c.logger})
	})
	require.Eventually(c.t, func() bool {
		owner, _, err := archive.ReadJSON[map[string]any](ctx, c.objects, "committee-0/owner.json")
		storeIDs, _ := owner["store_ids"].(map[string]any)
		return err == nil && len(storeIDs) == len(c.Nodes)
	}, testTimeout, 50*time.Millisecond)
}

func TestCopiedClusterWritesNothingInTheSameGeneration(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	c.recordAllStores()
	c.archiveLog(0)
	restartNodes := func(copiedCount int) {
		for nodeIndex := range c.Nodes {
			c.StopNode(nodeIndex)
		}
		for nodeIndex := range c.Nodes {
			if path, original := c.GetDataDirectory(nodeIndex), filepath.Join(t.TempDir(), "original"); nodeIndex < copiedCount {
				require.NoError(t, os.Rename(path, original))
				require.NoError(t, os.CopyFS(path, os.DirFS(original)))
			}
			c.StartNode(nodeIndex)
		}
		for nodeIndex := range c.Nodes {
			c.WaitUntilNodeReady(nodeIndex)
		}
		c.decideClaims(1)
	}
	// f+1 original stores keep the bucket.
	restartNodes(2)
	c.archiveLog(0)
	restartNodes(len(c.Nodes))
	c.requireArchiverRefuses()

	require.NoError(t, c.takeOverBucket(false))
	require.Zero(t, c.archiveLog(0).Generation)
}

func TestTakeoverKeepsTheRecordsThatTheOriginalHasArchivedSince(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	directory, isDirectory := strings.CutPrefix(c.Config.Archives[0], "file://")
	if !isDirectory {
		t.Skip("the test exchanges two states of a directory bucket")
	}
	earlier, later := filepath.Join(t.TempDir(), "earlier"), filepath.Join(t.TempDir(), "later")
	c.decideClaims(5)
	c.archiveLog(0)
	require.NoError(t, os.CopyFS(earlier, os.DirFS(directory)))
	c.decideClaims(5)
	c.archiveLog(0)
	c.destroyAllNodes()
	require.NoError(t, os.Rename(directory, later))
	require.NoError(t, os.Rename(earlier, directory))
	require.EqualValues(t, 5, c.restoreAndAcceptLoss())
	require.NoError(t, os.Rename(directory, earlier))
	require.NoError(t, os.Rename(later, directory))

	err := c.takeOverBucket(false)
	require.ErrorContains(t, err, "the bucket has 10 records, and the cluster has 5")
	require.ErrorContains(t, err, "do not run take-over on a rehearsal copy")
	c.decideClaims(10)
	require.ErrorContains(t, c.takeOverBucket(false), "first 10 records differ")
	c.requireArchiverRefuses()
	generations, err := archive.ListGenerations(c.ctx, c.objects, 0)
	require.NoError(t, err)
	require.Equal(t, []uint32{0}, generations)

	require.NoError(t, c.takeOverBucket(true))
	require.EqualValues(t, 1, c.archiveLog(1).Generation)
}

func TestCopyWithEditedAddressesReachesNoAddedNodeOfTheOriginal(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	session := c.openSession()
	c.StartNode(c.AddLearner(session, "e"))
	c.ChangeMembership(session, cluster.Change{Action: cluster.PromoteLearner, Replica: 4}, cluster.Change{Action: cluster.RemoveReplica, Replica: 0})
	require.NoError(t, session.Close())

	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(deployment.GetAdminDirectory(c.Directory))))
	config, err := cluster.Load(deployment.GetClusterPath(copyDirectory))
	require.NoError(t, err)
	replicas := config.Committees[0].Replicas
	unusedPorts, err := portlease.Acquire(len(replicas))
	require.NoError(t, err)
	defer unusedPorts.Release()
	for index := range replicas {
		replicas[index].Address = unusedPorts.GetAddress(index)
	}
	reachesNode := func() bool {
		copied, err := client.New(config, c.Gateway.Key, client.Options{EpochDirectory: copyDirectory, Logger: c.logger})
		require.NoError(t, err)
		defer copied.Close()
		reports, err := copied.Diagnose(c.ctx)
		require.NoError(t, err)
		return slices.ContainsFunc(copied.ListNodeHealth()[0], func(node client.NodeHealth) bool { return node.StoreID != 0 }) ||
			strings.Contains(fmt.Sprint(reports[0].Nodes), "ready")
	}
	config.IsRehearsal = true
	require.False(t, reachesNode())

	// The copy's file can give the added replica any address.
	config.Committees[0].AddedAddresses = map[int]string{4: c.Nodes[4].ListenAddress}
	require.True(t, reachesNode())
}

func (c *archivedCluster) markRehearsal(isRehearsal bool) {
	c.Config.IsRehearsal = isRehearsal
	for _, config := range c.Nodes {
		config.Cluster.IsRehearsal = isRehearsal
	}
	content, err := c.Config.Encode()
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(deployment.GetClusterPath(deployment.GetAdminDirectory(c.Directory)), content, 0o600))
}

// rehearseRestore stops the cluster, runs a copy of it until that has filled the bucket at url, and puts the original back.
func (c *archivedCluster) rehearseRestore(url string, isMarked bool) (acceptance []byte) {
	c.StopGateway()
	c.stopNodes()
	originalObjects, originalResults := c.objects, c.results
	paths := []string{c.Directory}
	for nodeIndex := range c.Nodes {
		if !strings.HasPrefix(c.GetDataDirectory(nodeIndex), c.Directory) {
			paths = append(paths, c.GetDataDirectory(nodeIndex))
		}
	}
	var undos []func()
	for _, path := range paths {
		original := filepath.Join(c.t.TempDir(), "original")
		require.NoError(c.t, os.Rename(path, original))
		require.NoError(c.t, exec.CommandContext(c.ctx, "cp", "-a", original, path).Run())
		undos = append(undos, func() { require.NoError(c.t, errors.Join(os.RemoveAll(path), os.Rename(original, path))) })
	}
	c.markRehearsal(isMarked)

	c.wipeDataDirectories()
	c.restoreAndAcceptLoss()
	if isMarked {
		require.ErrorContains(c.t, c.takeOverBucket(true), "belongs to the original of this rehearsal")
	}
	c.setArchive(url)
	acceptance = c.archiveLog(1).Manifest.LossAcceptance

	c.stopNodes()
	c.markRehearsal(false)
	for _, undo := range undos {
		undo()
	}
	c.objects, c.results = originalObjects, originalResults
	c.startNodes()
	return acceptance
}

func TestOriginalRejectsTheAcceptanceAndTheBucketOfAMarkedRehearsal(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	c.archiveLog(0)
	url := "file://" + t.TempDir()
	acceptance := c.rehearseRestore(url, true)

	chain, err := epochchain.New(c.Config, 0)
	require.NoError(t, err)
	_, err = chain.AcceptLoss(acceptance, 0)
	require.ErrorContains(t, err, "that of a rehearsal")
	_, err = chain.AcceptLoss(bytes.Replace(acceptance, []byte(`"rehearsal":true,`), nil, 1), 0)
	require.ErrorContains(t, err, "loss acceptance of generation 1")
	_, err = c.openSession().SetArchive(c.ctx, []string{url}, true)
	require.ErrorIs(t, err, archive.ErrOtherInstance)
	c.destroyAllNodes()
	_, err = c.restoreNode(0, url)
	require.ErrorIs(t, err, archive.ErrOtherInstance)
}

func TestUnmarkedRehearsalInADroppedBucketHaltsAndVoidsNothing(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	droppedURL, currentURL := "file://"+c.getFirstDirectory(), "file://"+t.TempDir()
	c.decideClaims(5)
	c.setArchive(currentURL)
	c.archiveLog(0)
	c.rehearseRestore(droppedURL, false)
	c.decideClaims(5)
	_, err := c.openSession().SetArchive(c.ctx, []string{currentURL, droppedURL}, false)
	require.ErrorIs(t, err, archive.ErrOtherInstance)

	// The node's cluster.json names the dropped bucket.
	c.StopNode(0)
	c.WipeNode(0)
	require.NoError(t, os.Remove(filepath.Join(c.Nodes[0].Directory, deployment.NodeTrustedCheckpointFileName)))
	c.StartNode(0)
	c.WaitUntilNodeReady(0)
	c.requireSameResults()

	archived := c.archiveLog(0)
	c.destroyAllNodes()
	_, err = c.restoreNode(0)
	require.ErrorContains(t, err, currentURL+" has another log")
	for nodeIndex := range c.Nodes {
		result, err := c.restoreNode(nodeIndex, currentURL)
		require.NoError(t, err)
		require.Equal(t, archived.Checkpoint.Size, result.RecordCount)
	}
}

func TestMarkedRehearsalWritesNoEmptyBucketOfTheOriginal(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(1)
	c.archiveLog(0)
	c.destroyAllNodes()
	c.markRehearsal(true)
	c.restoreAndAcceptLoss()

	source := c.NewClient()
	defer source.Close()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	empty := testbucket.Open(t)
	archiver.Run(ctx, archiver.Options{
		Config: c.Config, Source: source, Logger: slog.New(slog.NewTextHandler(refusalWatcher{"the bucket belongs to", cancel}, nil)),
		OpenBucket: func(string) (bucket.Bucket, error) { return readOnlyBucket{empty, t, cancel}, nil },
	})
	require.NoError(t, c.ctx.Err())
}

func TestGatewayRevealsARestoreFromTheBucketOfAnUnmarkedRehearsal(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	c.archiveLog(0)
	rehearsalURL := "file://" + t.TempDir()
	c.rehearseRestore(rehearsalURL, false)
	c.decideClaims(5)
	options := client.Options{EpochDirectory: t.TempDir(), Logger: c.logger}
	c.readPaymentsCursor(options, c.archiveLog(0).Checkpoint.Size)
	c.destroyAllNodes()

	// The original's bucket would reveal the conflict.
	renameDirectory(t, c.getFirstDirectory())
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex, rehearsalURL)
		require.NoError(t, err)
	}
	c.startNodes()
	gateway, err := client.New(c.Config, c.Gateway.Key, options)
	require.NoError(t, err)
	defer gateway.Close()
	c.waitUntilHalted(gateway)
	c.requireRefusal("may be those of an unmarked rehearsal")
}
