package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestClusterWithALongEpochChainServesAndIsRestored(t *testing.T) {
	selection.SkipUnlessSelected(t)
	// The chain exceeds one page.
	const epochFileName, minChainBytes = "epochs-0.jsonl", 320 << 10
	c := startArchivedCluster(t)
	c.decideClaims(5)
	adminPath := filepath.Join(deployment.GetAdminDirectory(c.Directory), epochFileName)
	session := c.openSession()
	for count, byteCount := 0, int64(0); byteCount < minChainBytes; count++ {
		c.ChangeMembership(session, cluster.Change{Action: cluster.SetFamily, Replica: 1, Family: fmt.Sprint("family-", count)})
		if file, err := os.Stat(adminPath); err == nil {
			byteCount = file.Size()
		}
	}
	require.NoError(t, session.Close())

	// A wiped node and a new client learn every epoch from the others.
	c.StopNode(0)
	require.NoError(t, os.RemoveAll(c.GetDataDirectory(0)))
	require.NoError(t, os.Remove(filepath.Join(c.Nodes[0].Directory, epochFileName)))
	c.StartNode(0)
	c.WaitUntilNodeReady(0)
	c.decideClaims(5)

	// The records after the snapshot need an accepted loss.
	c.archiveLog(1)
	c.decideClaims(5)
	archived := c.archiveLog(0)
	c.destroyAllNodes()
	require.NoError(t, os.Remove(adminPath))
	require.Equal(t, archived.Checkpoint.Size, c.restoreAndAcceptLoss())
	c.requireSameResults()
	saved, err := deployment.ReadTrustedCheckpoint(deployment.GetAdminDirectory(c.Directory), 0)
	require.NoError(t, err)
	require.NotEmpty(t, saved.LossAcceptance)
	require.Less(t, len(saved.LossAcceptance), minChainBytes/4)

	// The saved acceptance omits epochs that its readers have lost.
	c.StopNode(1)
	require.NoError(t, os.RemoveAll(c.GetDataDirectory(1)))
	require.NoError(t, os.Remove(filepath.Join(c.Nodes[1].Directory, epochFileName)))
	require.NoError(t, os.Remove(adminPath))
	c.StartNode(1)
	c.WaitUntilNodeReady(1)
	require.NoError(t, c.takeOverBucket(false))
	c.archiveLog(archived.Checkpoint.Size)
	c.decideClaims(5)
	archived = c.archiveLog(0)
	require.EqualValues(t, 1, archived.Generation)
	c.destroyAllNodes()
	require.Equal(t, archived.Checkpoint.Size, c.restoreAndAcceptLoss())
	c.requireSameResults()
}
