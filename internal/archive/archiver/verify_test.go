package archiver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func TestVerifyCountsALossJustAfterTheHorizonAsLost(t *testing.T) {
	c := startDirectoryCluster(t, 1, 4)
	submitClaims(t, c.Cluster, 0, 1)
	_, err := openAdmin(t, c.Cluster).SetRetention(t.Context(), time.Now(), true)
	require.NoError(t, err)
	submitClaims(t, c.Cluster, 1, claimCount)
	c.runArchiver(evictedSource{c.NewClient()}, archive.EvidenceSummary{DroppedCount: 1, LostCount: claimCount})
}

func TestVerifyFollowsAnErasureAfterItsCheckpoint(t *testing.T) {
	c := startDirectoryCluster(t, 1, 4)
	c.archiveClaims()
	earlierView := c.openView(0)
	_, err := openAdmin(t, c.Cluster).ChangeHistory(t.Context(), record.ActionEraseHistory, testcluster.NewClaim(0).ID)
	require.NoError(t, err)
	expected := archive.EvidenceSummary{IntactCount: claimCount - 1, ErasedCount: 1}
	c.runArchiver(c.NewClient(), expected)
	summary, err := earlierView.VerifyEvidence(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, summary)
}

func TestVerifyNamesACorruptSnapshot(t *testing.T) {
	c := startDirectoryCluster(t, 1, 4)
	c.archiveClaims()
	view := c.openView(0)
	key := view.GetSnapshotKey(archive.SnapshotName{CommitIndex: 1, LogSize: 1})
	require.NoError(t, c.buckets[0].Put(t.Context(), key, archive.EncodeSnapshot(view.GetNote(), nil), bucket.Absent))
	_, err := view.VerifySnapshots(t.Context())
	require.ErrorIs(t, err, archive.ErrCorrupt)
	require.ErrorContains(t, err, key)
	require.ErrorIs(t, view.VerifyCovers(t.Context(), claimCount), archive.ErrCorrupt)
}

func TestVerifyNeverCountsAClaimWithoutHonestRationalesAsIntact(t *testing.T) {
	c := startDirectoryCluster(t, 1, 4)
	submitClaims(t, c.Cluster, 0, claimCount)
	c.runArchiver(shardlessSource{c.NewClient()}, withoutRationales)
	require.NoError(t, c.buckets[0].Delete(t.Context(), archive.GetCursorKey(0, 0, archive.CompleteCursor)))
	summary, err := verifyEvidence(t, c.Cluster, c.buckets[0])
	require.NoError(t, err)
	require.Equal(t, archive.EvidenceSummary{PendingCount: claimCount}, summary)
}
