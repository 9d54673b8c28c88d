package archiver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// copiedSource is a copy of a cluster with the same log. Its faulty replica 0 reports the store of the original.
type copiedSource struct{ *client.Client }

func (s copiedSource) ListNodeHealth() [][]client.NodeHealth {
	health := s.Client.ListNodeHealth()
	for position := 1; position < len(health[0]); position++ {
		health[0][position].StoreID /= 2
	}
	return health
}

func TestTakeoverFailsWhileAnArchiverOfTheOwnerRuns(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{})
	stop := startArchiver(t, c)
	submitClaims(t, c, 0, 5)
	waitUntilArchived(t, c, objects, 5)
	copied := archiver.Options{Config: c.Config, Source: copiedSource{c.NewClient()}}
	_, err := archiver.TakeOver(t.Context(), copied, archiver.TakeoverOptions{ChallengeTimeout: archiver.ChallengeTimeout})
	require.ErrorIs(t, err, archiver.ErrOwnerRunning)
	submitClaims(t, c, 5, 5)
	waitUntilArchived(t, c, objects, 10)

	stop()
	for _, expectedCount := range []int{1, 0} {
		replacedCount, err := archiver.TakeOver(t.Context(), copied, archiver.TakeoverOptions{ChallengeTimeout: time.Second})
		require.NoError(t, err)
		require.Equal(t, expectedCount, replacedCount)
	}
}
