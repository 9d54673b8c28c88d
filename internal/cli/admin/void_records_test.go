package admin_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// backUpNodes copies the data of every node while all are stopped, and returns a function that restores the copy of one stopped node.
func backUpNodes(t *testing.T, c *testcluster.Cluster) (restoreNode func(index int)) {
	var backups []string
	for index := range c.Nodes {
		c.StopNode(index)
		backups = append(backups, t.TempDir())
		require.NoError(t, os.CopyFS(backups[index], os.DirFS(c.GetDataDirectory(index))))
	}
	for index := range c.Nodes {
		c.StartNode(index)
	}
	return func(index int) {
		c.WipeNode(index)
		require.NoError(t, os.CopyFS(c.GetDataDirectory(index), os.DirFS(backups[index])))
	}
}

func TestVoidRecordsAreKeptOnlyOnRequest(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.StopGateway()
	adminDirectory := deployment.GetAdminDirectory(c.Directory)
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		_, err := session.AddClientKey(ctx, "void", t.TempDir()+"/void", nil)
		require.NoError(t, err)
	})
	restoreNode := backUpNodes(t, c)
	restartCommitteeWithEmptyDisks(c, 0)
	require.Zero(t, acceptLoss(t, adminDirectory)[0].Acceptance.Size)
	for _, step := range []func(int){c.StopNode, restoreNode, c.StartNode} {
		for index := range c.Nodes {
			step(index)
		}
	}
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		_, _, err := session.AcceptLoss(ctx, "")
		require.ErrorContains(t, err, "--keep-void-records")
		session.AllowVoidRecords()
		losses, isDelivered, err := session.AcceptLoss(ctx, "")
		require.NoError(t, err)
		require.True(t, isDelivered)
		require.EqualValues(t, 1, losses[0].Acceptance.VoidRecordCount)
	})
}

func TestLongerVoidLogIsNotAcceptedWhileANodeHoldsValidRecords(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.StopGateway()
	adminDirectory := deployment.GetAdminDirectory(c.Directory)
	addClientKeys := func(names ...string) {
		runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
			for _, name := range names {
				_, err := session.AddClientKey(ctx, name, t.TempDir()+"/key", nil)
				require.NoError(t, err)
			}
		})
	}
	addClientKeys("void-1", "void-2", "void-3", "void-4", "void-5", "void-6", "void-7", "void-8")
	restoreNode := backUpNodes(t, c)
	restartCommitteeWithEmptyDisks(c, 0)
	require.Zero(t, acceptLoss(t, adminDirectory)[0].Acceptance.Size)
	// Without node 0, the next certificate needs node 3.
	c.StopNode(0)
	addClientKeys("valid")
	for _, step := range []func(int){c.StopNode, restoreNode, c.StartNode} {
		for index := range 3 {
			step(index)
		}
	}
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		session.AllowVoidRecords()
		_, _, err := session.AcceptLoss(ctx, "")
		require.ErrorContains(t, err, "replica 3 holds 1 valid records")
	})
}
