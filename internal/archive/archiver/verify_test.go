package archiver_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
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

// factGatedModel is a gatedModel for the claims with declared facts.
type factGatedModel struct{ gatedModel }

func (m factGatedModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if call.Claim.DeclaredFacts == "" {
		return m.Model.Ask(ctx, call)
	}
	return m.gatedModel.Ask(ctx, call)
}

// snapshotlessSource supplies no snapshot.
type snapshotlessSource struct{ *client.Client }

func (snapshotlessSource) ReadSnapshot(context.Context, int, uint64) (note, body []byte, err error) {
	return nil, nil, nil
}

func TestVerifyCountsNoClaimAsErasedWhileASnapshotHasItsFacts(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	const fact = "Jane Policyholder"
	policy, err := checker.ParsePolicy(append([]byte(`{"facts":[{"name":"holder","type":"string"}],`), checker.GetDefaultPolicy().GetDocument()[1:]...))
	require.NoError(t, err)
	var isClosed atomic.Bool
	isClosed.Store(true)
	c, objects := startCluster(t, testcluster.Options{NodeCount: 4, Policy: policy, Expiry: 10 * time.Minute, ConfigureNode: func(_ int, options *node.Options) {
		options.Model = factGatedModel{gatedModel{options.Model, &isClosed}}
	}})
	service, session := c.NewClient(), openAdmin(t, c)
	eraseHistory := func(claimIndex int) {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			_, err := session.ChangeHistory(t.Context(), record.ActionEraseHistory, testcluster.NewClaim(claimIndex).ID)
			assert.NoError(attempt, err)
		}, 2*time.Minute, 100*time.Millisecond)
	}
	submitClaims(t, c, 0, 1)
	subject := testcluster.NewClaim(1)
	subject.DeclaredFacts = `{"holder":"` + fact + `"}`
	pending, err := service.Submit(t.Context(), subject)
	require.NoError(t, err)

	// An erasure takes a snapshot.
	eraseHistory(0)
	var note, body []byte
	require.Eventually(t, func() bool {
		note, body, err = service.ReadSnapshot(t.Context(), 0, 0)
		return err == nil && bytes.Contains(body, []byte(fact))
	}, 2*time.Minute, 50*time.Millisecond)
	isClosed.Store(false)
	_, err = pending.Wait(t.Context())
	require.NoError(t, err)
	eraseHistory(1)
	startArchiverOf(t, c, snapshotlessSource{service})
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{ErasedCount: 2})

	certified, err := checkpoint.ParseUnverified(note)
	require.NoError(t, err)
	view := waitUntilArchived(t, c, objects, certified.Size)
	key := view.GetSnapshotKey(archive.SnapshotName{CommitIndex: certified.CommitIndex, LogSize: certified.Size})
	require.NoError(t, objects.Put(t.Context(), key, archive.EncodeSnapshot(note, body), bucket.Absent))
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{ErasedCount: 1, PendingErasureCount: 1})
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
