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
	c.restoreCluster()
	secondURL := "file://" + t.TempDir()
	c.setArchive(c.Config.Archives[0], secondURL)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	_, err := c.openSession().SetArchive(ctx, []string{secondURL}, false)
	require.ErrorContains(t, err, "--allow-single-copy")
}
