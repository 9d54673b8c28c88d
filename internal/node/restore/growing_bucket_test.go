package restore_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/node/restore"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestNodeRestoredFromAnEarlierCheckpointCatchesUpAfterTheLoss(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, earlierStagedCount := range map[string]int{"with staged records": 5, "without staged records": 0} {
		t.Run(name, func(t *testing.T) {
			c := startArchivedCluster(t)
			c.decideClaims(20)
			c.archiveLog(20)
			c.decideClaims(earlierStagedCount)
			c.archiveLog(0)
			earlierDirectory := t.TempDir()
			_, err := restore.FillNode(c.ctx, c.Nodes[0], earlierDirectory, []bucket.Reader{c.objects})
			require.NoError(t, err)
			c.decideClaims(5)
			archived := c.archiveLog(0)

			c.destroyAllNodes()
			require.NoError(t, os.RemoveAll(c.GetDataDirectory(0)))
			require.NoError(t, os.CopyFS(c.GetDataDirectory(0), os.DirFS(earlierDirectory)))
			for nodeIndex := range c.Nodes {
				if nodeIndex > 0 {
					_, err := c.restoreNode(nodeIndex)
					require.NoError(t, err)
				}
				c.StartNode(nodeIndex)
			}
			losses, isDelivered, err := c.openSession().AcceptLoss(c.ctx, "")
			require.NoError(t, err)
			require.True(t, isDelivered)
			require.Equal(t, archived.Checkpoint.Size, losses[0].Acceptance.Size)
			c.WaitUntilNodeReady(0)

			// No quorum remains without node 0.
			c.StopNode(1)
			c.requireSameResults()
			c.decideClaims(1)
		})
	}
}
