package restore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestSetArchiveLeavesNoSingleCopyOfTheClaimsBeforeARestore(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(20)
	c.archiveLog(20)
	c.destroyAllNodes()
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(t, err)
		c.StartNode(nodeIndex)
	}
	// This does nothing if the restored committee resumes by itself.
	_, _, err := c.openSession().AcceptLoss(c.ctx, "")
	require.NoError(t, err)
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	secondURL := "file://" + t.TempDir()
	c.setArchive(c.Config.Archives[0], secondURL)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	_, err = c.openSession().SetArchive(ctx, []string{secondURL}, false)
	require.ErrorContains(t, err, "--allow-single-copy")
}
