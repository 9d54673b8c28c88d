package restore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestRestoreCrossesMembershipChanges(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, hasLaterSnapshot := range map[string]bool{"changes after the snapshot": false, "changes before the snapshot": true} {
		t.Run(name, func(t *testing.T) {
			c := startArchivedCluster(t)
			c.decideClaims(50)
			c.archiveLog(1)
			session := c.openSession()
			c.StartNode(c.AddLearner(session, "e"))
			c.ChangeMembership(session, cluster.Change{Action: cluster.PromoteLearner, Replica: 4}, cluster.Change{Action: cluster.RemoveReplica, Replica: 0})
			c.decideClaims(50)
			c.ChangeMembership(session, cluster.Change{Action: cluster.SetFamily, Replica: 1, Family: "f"})
			require.NoError(t, session.Close())
			c.decideClaims(50)
			if hasLaterSnapshot {
				c.archiveLog(120)
			}
			c.decideClaims(5)
			expected, archived := c.readStatus(), c.archiveLog(0)

			c.destroyAllNodes()
			for nodeIndex := 1; nodeIndex < len(c.Nodes); nodeIndex++ {
				_, err := c.restoreNode(nodeIndex)
				require.NoError(t, err)
				c.StartNode(nodeIndex)
			}
			// The admin learns the epochs again from the nodes.
			require.NoError(t, os.Remove(filepath.Join(deployment.GetAdminDirectory(c.Directory), "epochs-0.jsonl")))
			losses, isDelivered, err := c.openSession().AcceptLoss(c.ctx, "")
			require.NoError(t, err)
			require.True(t, isDelivered)
			require.Equal(t, archived.Checkpoint.Size, losses[0].Acceptance.Size)
			c.WaitUntilNodeReady(4)

			// Replica 4 is part of every quorum from here on.
			c.StopNode(2)
			c.requireSameResults()
			c.decideClaims(10)
			require.Contains(t, c.results[len(c.results)-1].Decision.Supporters, 4)
			for index, replica := range c.readStatus().Replicas {
				require.Equal(t, expected.Replicas[index].Role, replica.Role)
				require.Equal(t, expected.Replicas[index].Family, replica.Family)
			}
		})
	}
}
