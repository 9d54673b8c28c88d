package restore_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// archiveCoveringSnapshot stops the gateway, and archives a snapshot from minCommitIndex on that no archived record follows.
func (c *archivedCluster) archiveCoveringSnapshot(minCommitIndex uint64) {
	c.StopGateway()
	for {
		// An archiver would otherwise replace the snapshot only after 10 s.
		require.NoError(c.t, os.RemoveAll(filepath.Join(c.getFirstDirectory(), "committee-0", "generation-0", "snapshots")))
		c.archiveLog(1)
		view, err := archive.OpenNewestView(c.ctx, c.objects, c.Config, 0)
		require.NoError(c.t, err)
		snapshot, err := view.ReadSnapshot(c.ctx)
		require.NoError(c.t, err)
		if snapshot.Size == view.Checkpoint.Size && snapshot.CommitIndex >= minCommitIndex {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// stalledModel answers no call while isStalled is set.
type stalledModel struct {
	model.Model
	isStalled *atomic.Bool
}

func (m stalledModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	for m.isStalled.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return m.Model.Ask(ctx, call)
}

func (c *archivedCluster) restoreAndStartNodes() {
	for nodeIndex := range c.Nodes {
		result, err := c.restoreNode(nodeIndex)
		require.NoError(c.t, err)
		require.Equal(c.t, result.RecordCount, result.SnapshotSize)
	}
	c.startNodes()
}

// acceptLossAfterHalt waits until every node has halted with a problem that includes expected.
func (c *archivedCluster) acceptLossAfterHalt(expected string) admin.AcceptedLoss {
	session := c.openSession()
	defer session.Close()
	require.Eventually(c.t, func() bool {
		reports, err := session.Diagnose(c.ctx)
		return err == nil && strings.Count(fmt.Sprint(reports[0].Nodes), expected) == len(c.Nodes)
	}, time.Minute, 100*time.Millisecond)
	losses, _, err := session.AcceptLoss(c.ctx, "")
	require.NoError(c.t, err)
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	return losses[0]
}

func TestRehearsalOfAnIdleClusterNeedsItsOwnGeneration(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	c.archiveCoveringSnapshot(0)
	c.destroyAllNodes()
	c.markRehearsal(true)
	c.restoreAndStartNodes()
	c.startPayer("")
	require.True(t, c.acceptLossAfterHalt("the original of this rehearsal").Acceptance.IsRehearsal)
	c.setArchive("file://" + t.TempDir())
	require.EqualValues(t, 1, c.archiveLog(1).Generation)
}

func TestRestoreDiscardsAnUndecidedAttemptWhoseClaimIsLost(t *testing.T) {
	selection.SkipUnlessSelected(t)
	var isStalled atomic.Bool
	c := startConfiguredCluster(t, testcluster.Options{Expiry: testTimeout}, func(_ int, options *node.Options) {
		options.Model = stalledModel{options.Model, &isStalled}
	})
	c.decideClaims(5)
	isStalled.Store(true)
	submitter := c.NewClient()
	_, err := submitter.Submit(c.ctx, testcluster.NewClaim(5))
	require.NoError(t, err)
	var status record.Status
	require.Eventually(t, func() bool {
		status = c.readStatus()
		return status.UndecidedCount == 1
	}, time.Minute, 50*time.Millisecond)
	require.NoError(t, submitter.Close())
	c.archiveCoveringSnapshot(status.CommitIndex)
	isStalled.Store(false)
	c.destroyAllNodes()
	c.restoreAndStartNodes()
	c.startPayer("")
	c.waitForNextStep("the loss discards the undecided attempts")
	require.True(t, c.acceptLossAfterHalt("the texts of undecided claims").Acceptance.DiscardsAttempts)
	c.decideClaims(1)
	require.NotEqual(t, claim.Abort, c.results[5].Decision.Outcome)
}

func TestSetArchiveLeavesNoSingleCopyOfTheClaimsAfterABackup(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	// A restore keeps only the claims before the backup's last snapshot.
	c.archiveCoveringSnapshot(0)
	c.stopNodes()
	backups := t.TempDir()
	for nodeIndex := range c.Nodes {
		require.NoError(t, os.CopyFS(filepath.Join(backups, strconv.Itoa(nodeIndex)), os.DirFS(c.GetDataDirectory(nodeIndex))))
	}
	c.startNodes()
	c.decideClaims(5)
	c.archiveCoveringSnapshot(0)
	c.destroyAllNodes()
	for nodeIndex := range c.Nodes {
		require.NoError(t, os.CopyFS(c.GetDataDirectory(nodeIndex), os.DirFS(filepath.Join(backups, strconv.Itoa(nodeIndex)))))
	}
	c.restoreAndStartNodes()
	c.startPayer("")
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	secondURL := "file://" + t.TempDir()
	c.setArchive(c.Config.Archives[0], secondURL)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	_, err := c.openSession().SetArchive(ctx, []string{secondURL}, false)
	require.ErrorContains(t, err, "--allow-single-copy")
}
