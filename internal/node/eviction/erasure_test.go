package eviction_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func (c *evictingCluster) changeHistory(action string, resultIndex int) {
	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	defer session.Close()
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		_, err := session.ChangeHistory(c.t.Context(), action, c.results[resultIndex].Decision.ClaimID)
		assert.NoError(attempt, err)
	}, testTimeout, 100*time.Millisecond)
}

func TestErasuresAndLegalHoldsSurviveARestore(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	stopArchiver := c.startArchiver()
	c.decideClaims(5)
	c.changeHistory(record.ActionEraseHistory, 0)
	objects, err := bucket.Open(c.Config.Archives[0])
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		view, err := archive.OpenNewestView(t.Context(), objects, c.Config, 0)
		if err != nil {
			return false
		}
		snapshot, _ := view.ReadSnapshot(t.Context())
		return snapshot != nil && snapshot.Size > 5
	}, testTimeout, 50*time.Millisecond)

	// The restore finds these commands only in the records after the snapshot.
	stopArchiver()
	stopArchiver = c.startArchiverOf(sourceWithoutSnapshots{c.NewClient()})
	c.decideClaims(2)
	c.changeHistory(record.ActionEraseHistory, 5)
	c.changeHistory(record.ActionAddLegalHold, 6)
	c.decideClaims(1)
	c.waitUntilArchived()
	stopArchiver()
	c.restoreFromBucket(objects)
	c.startArchiver()

	c.changeHistory(record.ActionEraseHistory, 1)
	c.waitForMetric("quorate_pending_erasures", 0, 0, 1, 2, 3)
	for _, resultIndex := range []int{0, 1, 5} {
		result := c.results[resultIndex]
		_, err := c.client.GetAudit(t.Context(), result.Decision.ClaimID)
		require.ErrorIs(t, err, client.ErrErased)
		require.Eventually(t, func() bool {
			pack, err := archive.NewEvidenceReader(objects, 0).OpenPack(t.Context(), result.Certificate.Index)
			return err == nil && pack.Slots[result.Certificate.Index].Absence == archive.Erased
		}, testTimeout, 50*time.Millisecond)
	}
	status, err := c.client.GetCommitteeStatus(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []any{1, uint64(3)}, []any{status.LegalHoldCount, status.ErasedHistoryCount})
}

type sourceWithoutSnapshots struct{ *client.Client }

func (sourceWithoutSnapshots) ReadSnapshot(context.Context, int, uint64) (note, body []byte, err error) {
	return nil, nil, nil
}
