package restore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node/restore"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// getFirstDirectory returns the directory of the bucket in cluster.json.
func (c *archivedCluster) getFirstDirectory() string {
	directory, isDirectory := strings.CutPrefix(c.Config.Archives[0], "file://")
	if !isDirectory {
		c.t.Skip("the test renames a directory bucket")
	}
	return directory
}

// setArchive makes urls the buckets, and the last of them that of archiveLog.
func (c *archivedCluster) setArchive(urls ...string) {
	session := c.openSession()
	defer session.Close()
	_, err := session.SetArchive(c.ctx, urls, true)
	require.NoError(c.t, err)
	c.objects, err = bucket.Open(urls[len(urls)-1])
	require.NoError(c.t, err)
}

// renameDirectory hides directory until the result is called.
func renameDirectory(t *testing.T, directory string) (undo func()) {
	hidden := filepath.Join(t.TempDir(), "hidden")
	require.NoError(t, os.Rename(directory, hidden))
	return func() { require.NoError(t, os.Rename(hidden, directory)) }
}

func (c *archivedCluster) startNodes() {
	for nodeIndex := range c.Nodes {
		c.StartNode(nodeIndex)
	}
}

func (c *archivedCluster) stopNodes() {
	for nodeIndex := range c.Nodes {
		c.StopNode(nodeIndex)
	}
}

// wipeDataDirectories leaves each node its witness.json.
func (c *archivedCluster) wipeDataDirectories() {
	c.stopNodes()
	for nodeIndex := range c.Nodes {
		c.WipeNode(nodeIndex)
	}
}

// requireRefusal checks that diagnose and accept-loss both name the expected pattern.
func (c *archivedCluster) requireRefusal(expected string) {
	session := c.openSession()
	defer session.Close()
	_, _, err := session.AcceptLoss(c.ctx, "")
	require.Error(c.t, err)
	require.Regexp(c.t, expected, err.Error())
	reports, err := session.Diagnose(c.ctx)
	require.NoError(c.t, err)
	require.Regexp(c.t, expected, reports[0].NextStep)
}

func TestRestoreFollowsTheArchiveFromADroppedBucket(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	dropped, secondURL, thirdDirectory := c.objects, "file://"+t.TempDir(), t.TempDir()
	c.decideClaims(20)
	c.setArchive(secondURL, c.Config.Archives[0])
	c.decideClaims(20)
	// The first move is in a snapshot, and the second only in the records.
	c.archiveLog(c.readStatus().LogSize)
	c.setArchive("file://"+thirdDirectory, secondURL)
	// A later archiver would give the dropped bucket all records up to its own start.
	mountDropped := renameDirectory(t, c.getFirstDirectory())
	c.archiveLog(0)
	c.setArchive("file://" + thirdDirectory)
	c.decideClaims(5)
	archived := c.archiveLog(0)
	c.destroyAllNodes()
	mountDropped()

	mountThird := renameDirectory(t, thirdDirectory)
	_, err := c.restoreNode(0)
	require.ErrorIs(t, err, bucket.ErrUnavailable)
	require.ErrorContains(t, err, thirdDirectory)
	mountThird()

	// An earlier release restores only from the dropped bucket.
	for nodeIndex, config := range c.Nodes {
		_, err := restore.FillNode(c.ctx, config, c.GetDataDirectory(nodeIndex), []bucket.Reader{dropped})
		require.NoError(t, err)
	}
	c.startNodes()
	c.requireRefusal(`the archive has \d+, in "` + secondURL)
	c.stopNodes()

	require.Equal(t, archived.Checkpoint.Size, c.restoreCluster())
	c.requireSameResults()
}

func TestAcceptLossTakesNoAbsentOrEmptyDirectoryForAnEmptyArchive(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	directory := c.getFirstDirectory()
	c.decideClaims(5)
	archivedSize := c.archiveLog(0).Checkpoint.Size
	c.destroyAllNodes()
	mount := renameDirectory(t, directory)
	c.startNodes()
	c.requireRefusal("cannot read a bucket.*does not exist")
	require.NoError(t, os.Mkdir(directory, 0o700))
	c.requireRefusal("cannot read a bucket.*holds no archive")
	require.NoError(t, os.Remove(directory))
	mount()
	c.requireRefusal(fmt.Sprint("hold 0 records and the archive has ", archivedSize))
}

func TestSecondLossBeforeTheTakeoverKeepsTheArchivedRecords(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	c.archiveLog(0)
	c.destroyAllNodes()
	archivedSize := c.restoreAndAcceptLoss()
	c.wipeDataDirectories()
	c.startNodes()
	c.requireRefusal(fmt.Sprint("hold 0 records and the archive has ", archivedSize))
	c.stopNodes()

	// The nodes enter the generation that they have accepted before.
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(t, err)
		c.StartNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	require.NoError(t, c.takeOverBucket(false))
	c.requireSameResults()
}

func TestArchivedRecordsOutliveAGenerationThatBeganAtALaterCommit(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	archivedSize := c.archiveLog(0).Checkpoint.Size
	c.stopNodes()
	backups := t.TempDir()
	getBackup := func(nodeIndex int) string { return filepath.Join(backups, strconv.Itoa(nodeIndex)) }
	for nodeIndex := range c.Nodes {
		require.NoError(t, os.CopyFS(getBackup(nodeIndex), os.DirFS(c.GetDataDirectory(nodeIndex))))
	}
	c.startNodes()
	c.decideClaims(1)
	c.results = c.results[:5]
	c.wipeDataDirectories()
	for nodeIndex := range c.Nodes {
		require.NoError(t, os.CopyFS(c.GetDataDirectory(nodeIndex), os.DirFS(getBackup(nodeIndex))))
	}
	require.GreaterOrEqual(t, c.restoreAndAcceptLoss(), archivedSize)

	c.wipeDataDirectories()
	require.Equal(t, archivedSize, c.restoreCluster())
	c.requireSameResults()
}

func TestGatewayRevealsAMoveThatTheDroppedBucketLacks(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	c.archiveLog(0)
	currentURL := "file://" + t.TempDir()
	c.setArchive(currentURL)
	c.decideClaims(5)
	mount := renameDirectory(t, c.getFirstDirectory())
	archived := c.archiveLog(0)
	mount()
	options := client.Options{EpochDirectory: t.TempDir(), Logger: c.logger}
	payer, err := client.New(c.Config, c.Gateway.Key, options)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := payer.ReadTrialPayments(c.ctx, "", 100)
		shown, _ := deployment.ReadShownLog(options.EpochDirectory, 0)
		return err == nil && shown.Size == archived.Checkpoint.Size
	}, testTimeout, 50*time.Millisecond)
	require.NoError(t, payer.Close())
	c.destroyAllNodes()

	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(t, err)
	}
	c.startNodes()
	payer, err = client.New(c.Config, c.Gateway.Key, options)
	require.NoError(t, err)
	defer payer.Close()
	_, err = payer.Diagnose(c.ctx)
	require.NoError(t, err)
	c.requireRefusal(fmt.Sprintf("has shown the payments of %d records", archived.Checkpoint.Size))
	c.stopNodes()

	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex, currentURL)
		require.NoError(t, err)
	}
	require.Equal(t, archived.Checkpoint.Size, c.restoreCluster())
	c.requireSameResults()
}

func TestRestoreFinishesWithoutOneOfTwoBuckets(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	lostDirectory := t.TempDir()
	lostURL, keptURL := "file://"+lostDirectory, c.Config.Archives[0]
	c.setArchive(lostURL, keptURL)
	c.decideClaims(5)
	c.archiveLog(0)
	c.decideClaims(3)
	c.results = c.results[:5]
	c.wipeDataDirectories()
	require.NoError(t, os.RemoveAll(lostDirectory))

	_, err := c.restoreNode(0)
	require.ErrorContains(t, err, lostURL)
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex, keptURL)
		require.NoError(t, err)
	}
	c.startNodes()
	c.requireRefusal("cannot read a bucket, \"" + lostURL)
	var output bytes.Buffer
	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.New(slog.NewTextHandler(&output, nil)))
	require.NoError(t, err)
	session.AllowLostBuckets([]string{lostURL})
	_, isDelivered, err := session.AcceptLoss(c.ctx, "")
	require.NoError(t, errors.Join(err, session.Close()))
	require.True(t, isDelivered)
	// A late ballot can add a record to those of the three claims.
	require.Regexp(t, "known to void [3-9] certified records", output.String())
	require.Contains(t, output.String(), "the undecided attempts, so clients must submit")

	require.ErrorContains(t, c.takeOverBucket(false), "owns its other bucket")
	require.EqualValues(t, 1, c.archiveLog(1).Generation)
	c.requireSameResults()
}

// moveWithoutArchiver archives 5 claims in the first bucket, moves the archive while no archiver runs, and decides 5 more.
func (c *archivedCluster) moveWithoutArchiver() {
	c.decideClaims(5)
	c.archiveLog(0)
	c.setArchive("file://" + c.t.TempDir())
	c.decideClaims(5)
}

// readPaymentsCursor returns the cursor of a payer that has read the payments of recordCount records.
func (c *archivedCluster) readPaymentsCursor(options client.Options, recordCount uint64) (cursor string) {
	payer, err := client.New(c.Config, c.Gateway.Key, options)
	require.NoError(c.t, err)
	defer payer.Close()
	require.Eventually(c.t, func() bool {
		page, err := payer.ReadTrialPayments(c.ctx, "", 100)
		cursor = page.Cursor
		return err == nil && strings.Contains(cursor, fmt.Sprintf(".%d-", recordCount))
	}, testTimeout, 50*time.Millisecond)
	return cursor
}

func TestDroppedBucketThatReturnsLearnsOfTheMove(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	dropped := c.objects
	c.moveWithoutArchiver()
	mount := renameDirectory(t, c.getFirstDirectory())
	c.archiveLog(0)
	// The bucket's owner then names processes that have ended.
	c.stopNodes()
	c.startNodes()
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}

	source := c.NewClient()
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	running.Go(func() { archiver.Run(ctx, archiver.Options{Config: c.Config, Source: source, Logger: c.logger}) })
	time.AfterFunc(time.Second, mount)
	assert.Eventually(t, func() bool {
		view, _ := archive.FindPublishedView(ctx, dropped, c.Config, 0)
		return view != nil && view.Checkpoint.Size > 10
	}, time.Minute, 50*time.Millisecond)
	cancel()
	running.Wait()
	require.NoError(t, source.Close())

	c.decideClaims(5)
	archived := c.archiveLog(0)
	c.destroyAllNodes()
	require.Equal(t, archived.Checkpoint.Size, c.restoreCluster())
	c.requireSameResults()
}

// loseClusterAfterUnseenMove restores the nodes from a dropped bucket that no archiver could reach since the move.
// It returns the number of records in the current bucket, and the cursor of a payer that has read them.
func (c *archivedCluster) loseClusterAfterUnseenMove() (archivedSize uint64, cursor string) {
	c.moveWithoutArchiver()
	mount := renameDirectory(c.t, c.getFirstDirectory())
	archivedSize = c.archiveLog(0).Checkpoint.Size
	cursor = c.readPaymentsCursor(client.Options{Logger: c.logger}, archivedSize)
	c.destroyAllNodes()
	mount()
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(c.t, err)
	}
	return archivedSize, cursor
}

func TestPayersCursorRevealsAMoveThatNoDirectoryKnows(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	archivedSize, cursor := c.loseClusterAfterUnseenMove()
	c.presentCursorDuringOutage(cursor)

	c.startNodes()
	session := c.openSession()
	require.Eventually(t, func() bool {
		reports, err := session.Diagnose(c.ctx)
		return err == nil && strings.Contains(reports[0].NextStep, "a payer's cursor")
	}, time.Minute, 100*time.Millisecond)
	c.requireRefusal(fmt.Sprintf("has shown the payments of %d records", archivedSize))
}

// waitUntilHalted returns once gateway has shown its report to nodes that can endorse a loss acceptance.
func (c *archivedCluster) waitUntilHalted(gateway *client.Client) {
	draft, err := gateway.DraftLossAcceptance(c.ctx, 0)
	require.NoError(c.t, err)
	require.NotNil(c.t, draft)
}

// Every reachable party has the state that it would have if the cluster had been lost just before the move.
func TestRestoreKeepsThePaymentsAfterAMoveThatNobodyReports(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	archivedSize, _ := c.loseClusterAfterUnseenMove()
	keptSize := c.restoreAndAcceptLoss()
	knownissue.ExpectFailure(t, "dropped-bucket-misses-the-move.md", func(t testing.TB) { require.Equal(t, archivedSize, keptSize) })
}

// presentCursorDuringOutage sends one request for payments to the gateway, while the nodes are stopped.
func (c *archivedCluster) presentCursorDuringOutage(cursor string) {
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.GatewayURL+"/v1/trial/payments?after="+cursor, nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	if response, err := http.DefaultClient.Do(request); err == nil {
		require.NoError(c.t, response.Body.Close())
		require.Equal(c.t, http.StatusServiceUnavailable, response.StatusCode)
	}
}

// restoreDataBackupsAfterUnseenMove returns the cursor of a payer that has read records which only the new bucket holds.
// The nodes and the gateway are stopped afterwards.
func (c *archivedCluster) restoreDataBackupsAfterUnseenMove() (archivedSize uint64, cursor string) {
	c.decideClaims(5)
	c.archiveLog(0)
	c.StopGateway()
	c.stopNodes()
	backups := map[string]string{c.Directory: ""}
	for nodeIndex := range c.Nodes {
		if path := c.GetDataDirectory(nodeIndex); !strings.HasPrefix(path, c.Directory) {
			backups[path] = ""
		}
	}
	for path := range backups {
		backups[path] = filepath.Join(c.t.TempDir(), "backup")
		require.NoError(c.t, exec.CommandContext(c.ctx, "cp", "-a", path, backups[path]).Run())
	}
	c.startNodes()
	c.setArchive("file://" + c.t.TempDir())
	c.decideClaims(5)
	mount := renameDirectory(c.t, c.getFirstDirectory())
	archivedSize = c.archiveLog(0).Checkpoint.Size
	cursor = c.readPaymentsCursor(client.Options{Logger: c.logger}, archivedSize)
	c.stopNodes()
	mount()
	for path, backup := range backups {
		require.NoError(c.t, errors.Join(os.RemoveAll(path), os.Rename(backup, path)))
	}
	return archivedSize, cursor
}

// startPayer starts a client with the gateway's key that shows cursor to the nodes.
func (c *archivedCluster) startPayer(cursor string) {
	payer, err := client.New(c.Config, c.Gateway.Key, client.Options{Logger: c.logger})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = payer.Close() })
	payer.RecordPaymentsCursor(cursor)
}

func TestPayersCursorHaltsAColdStartFromDataBackups(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	archivedSize, cursor := c.restoreDataBackupsAfterUnseenMove()
	c.startPayer(cursor)
	c.startNodes()
	session := c.openSession()
	require.Eventually(t, func() bool {
		reports, err := session.Diagnose(c.ctx)
		return err == nil && strings.Contains(reports[0].NextStep, "a payer's cursor")
	}, 30*time.Second, 100*time.Millisecond)
	c.requireRefusal(fmt.Sprintf("has shown the payments of %d records", archivedSize))
}

func TestArchiverDoesNotEndAColdStartBeforeTheGatewayReports(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	archivedSize, cursor := c.restoreDataBackupsAfterUnseenMove()
	source, err := client.New(c.Config, c.Gateway.Key, client.Options{Logger: c.logger, IsAuxiliary: true})
	require.NoError(t, err)
	defer source.Close()
	c.startNodes()
	session := c.openSession()
	waitForStep := func(text string) {
		require.Eventually(t, func() bool {
			reports, err := session.Diagnose(c.ctx)
			return err == nil && strings.Contains(reports[0].NextStep, text)
		}, time.Minute, 100*time.Millisecond, text)
	}
	waitForStep("accept-loss")
	// The payer must have its cursor before it reaches a node.
	c.stopNodes()
	c.startPayer(cursor)
	c.startNodes()
	waitForStep("a payer's cursor")
	c.requireRefusal(fmt.Sprintf("has shown the payments of %d records", archivedSize))
}

func TestFalseCursorDoesNotHaltAColdStartWithAQuorumOfIntactDisks(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	archivedSize := c.archiveLog(0).Checkpoint.Size
	cursor := c.readPaymentsCursor(client.Options{Logger: c.logger}, archivedSize)
	c.stopNodes()
	c.WipeNode(0)
	c.startPayer(strings.Replace(cursor, fmt.Sprintf(".%d-", archivedSize), ".1000000-", 1))
	c.startNodes()
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	c.requireSameResults()
	c.decideClaims(1)
}

func TestDroppedBucketThatReturnsAfterAnAcceptedLossLearnsOfTheMove(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	dropped := c.objects
	c.moveWithoutArchiver()
	mount := renameDirectory(t, c.getFirstDirectory())
	c.archiveLog(0)
	currentURL := c.readStatus().Archives[0]
	c.wipeDataDirectories()
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex, currentURL)
		require.NoError(t, err)
	}
	c.startNodes()
	c.acceptLossAfterHalt("lacks certified records")
	require.NoError(t, c.takeOverBucket(false))
	mount()

	source := c.NewClient()
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	running.Go(func() { archiver.Run(ctx, archiver.Options{Config: c.Config, Source: source, Logger: c.logger}) })
	assert.Eventually(t, func() bool {
		view, _ := archive.FindPublishedView(ctx, dropped, c.Config, 0)
		return view != nil && view.Checkpoint.Size > 10
	}, time.Minute, 50*time.Millisecond)
	cancel()
	running.Wait()
	require.NoError(t, source.Close())

	c.decideClaims(5)
	archived := c.archiveLog(0)
	c.destroyAllNodes()
	result, err := c.restoreNode(0)
	require.NoError(t, err)
	require.Equal(t, archived.Checkpoint.Size, result.RecordCount)
}

func TestCursorOfAnEarlierOutageDoesNotBlockARestore(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	archivedSize := c.archiveLog(0).Checkpoint.Size
	cursor := c.readPaymentsCursor(client.Options{Logger: c.logger}, archivedSize)
	c.stopNodes()
	payer, err := client.New(c.Config, c.Gateway.Key, client.Options{Logger: c.logger})
	require.NoError(t, err)
	defer payer.Close()
	payer.RecordPaymentsCursor(strings.Replace(cursor, fmt.Sprintf(".%d-", archivedSize), ".1000000-", 1))
	c.startNodes()
	require.NoError(t, payer.WaitReady(c.ctx))
	archivedSize = c.archiveLog(0).Checkpoint.Size
	c.destroyAllNodes()
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(t, err)
	}
	c.startNodes()
	require.Equal(t, archivedSize, c.acceptLossAfterHalt("lacks certified records").Acceptance.Size)
}

func (c *archivedCluster) waitForNextStep(expected string) {
	session := c.openSession()
	defer session.Close()
	require.Eventually(c.t, func() bool {
		reports, err := session.Diagnose(c.ctx)
		return err == nil && strings.Contains(reports[0].NextStep, expected)
	}, time.Minute, 100*time.Millisecond)
}

func TestPayerThatKeepsAVoidCursorDoesNotBlockARestore(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	archivedSize := c.archiveLog(0).Checkpoint.Size
	cursor := c.readPaymentsCursor(client.Options{Logger: c.logger}, archivedSize)
	c.destroyAllNodes()
	c.startPayer(strings.Replace(cursor, fmt.Sprintf(".%d-", archivedSize), ".1000000-", 1))
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(t, err)
	}
	c.startNodes()
	c.waitForNextStep("has voided that cursor, stop its payer")
	session := c.openSession()
	defer session.Close()
	_, _, err := session.AcceptLoss(c.ctx, "")
	knownissue.ExpectFailure(t, "void-cursor-blocks-accept-loss.md", func(t testing.TB) { require.NoError(t, err) })
}
