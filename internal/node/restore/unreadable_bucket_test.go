package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/node/restore"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestAcceptLossVoidsNoArchivedRecordWhileABucketIsUnreadable(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	c.archiveLog(0)
	c.destroyAllNodes()
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(t, err)
	}
	key := archive.GetManifestKey(0, 0)
	require.NoError(t, c.objects.Delete(c.ctx, key))
	require.NoError(t, c.objects.Put(c.ctx, key, []byte("unreadable"), bucket.Absent))
	for nodeIndex := range c.Nodes {
		c.StartNode(nodeIndex)
	}
	session := c.openSession()
	_, _, err := session.AcceptLoss(c.ctx, "")
	require.ErrorContains(t, err, "cannot read a bucket")

	session.AllowArchiveLoss()
	_, isDelivered, err := session.AcceptLoss(c.ctx, "")
	require.NoError(t, err)
	require.True(t, isDelivered)
}

func TestRestoreNamesTheStepPastAnInterruptedFirstCheckpoint(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(5)
	first := c.archiveLog(0)
	c.destroyAllNodes()
	c.restoreCluster()
	second := c.archiveLog(1)
	c.destroyAllNodes()
	require.NoError(t, c.objects.Delete(c.ctx, second.GetKey(archive.CheckpointName)))

	_, err := c.restoreNode(0)
	require.ErrorContains(t, err, "delete "+second.GetKey(archive.BackfillName))
	require.NoError(t, c.objects.Delete(c.ctx, second.GetKey(archive.BackfillName)))
	result, err := c.restoreNode(0)
	require.NoError(t, err)
	require.Equal(t, restore.Result{RecordCount: first.Checkpoint.Size}, result)
}
