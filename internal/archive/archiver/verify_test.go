package archiver_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func TestVerifyCountsALossJustAfterTheHorizonAsLost(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	submitClaims(t, c.Cluster, 0, 1)
	_, err := openAdmin(t, c.Cluster).SetRetention(t.Context(), time.Now(), true)
	require.NoError(t, err)
	submitClaims(t, c.Cluster, 1, claimCount)
	c.runArchiver(evictedSource{c.NewClient()}, archive.EvidenceSummary{DroppedCount: 1, LostCount: claimCount})
}

// reportingModel signals each reply, unless replies is full.
type reportingModel struct {
	model.Model
	replies chan<- struct{}
}

func (m reportingModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	reply, err := m.Model.Ask(ctx, call)
	select {
	case m.replies <- struct{}{}:
	default:
	}
	return reply, err
}

// Two of four replicas answer before the horizon, and the decision follows it.
func TestVerifyCountsNoLossInAClaimThatWasInFlightAtTheHorizon(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var isClosed atomic.Bool
	replies := make(chan struct{}, 2)
	isClosed.Store(true)
	c, objects := startCluster(t, testcluster.Options{NodeCount: 4, Expiry: time.Minute, ConfigureNode: func(index int, options *node.Options) {
		if index >= 2 {
			options.Model = gatedModel{options.Model, &isClosed}
		} else {
			options.Model = reportingModel{options.Model, replies}
		}
	}})
	var submission errgroup.Group
	submitter := c.NewClient()
	submission.Go(func() error {
		_, err := submitter.Decide(t.Context(), testcluster.NewClaim(0))
		return err
	})
	<-replies
	<-replies
	// The nodes seal the segments of those replies.
	time.Sleep(4 * time.Second)
	_, err := openAdmin(t, c).SetRetention(t.Context(), time.Now(), true)
	require.NoError(t, err)
	isClosed.Store(false)
	require.NoError(t, submission.Wait())

	stop := startArchiverOf(t, c, evictedSource{c.NewClient()})
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{DroppedCount: 1})
	stop()
	startArchiver(t, c)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 1, MissingRationaleCount: 2})
}

func TestVerifyFollowsAnErasureAfterItsCheckpoint(t *testing.T) {
	selection.SkipUnlessSelected(t)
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
	selection.SkipUnlessSelected(t)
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
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	submitClaims(t, c.Cluster, 0, claimCount)
	c.runArchiver(shardlessSource{c.NewClient()}, withoutRationales)
	require.NoError(t, c.buckets[0].Delete(t.Context(), archive.GetCursorKey(0, 0, archive.CompleteCursor)))
	summary, err := verifyEvidence(t, c.Cluster, c.buckets[0])
	require.NoError(t, err)
	require.Equal(t, archive.EvidenceSummary{PendingCount: claimCount}, summary)
}
