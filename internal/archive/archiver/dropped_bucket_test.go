package archiver_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testbucket"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// slowCheckpointBucket holds each write of the checkpoint until its writer is cancelled, while isSlow is set.
type slowCheckpointBucket struct {
	bucket.Bucket
	isSlow *atomic.Bool
}

func (b slowCheckpointBucket) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if b.isSlow.Load() && strings.HasSuffix(key, "/checkpoint") {
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Bucket.Put(ctx, key, content, expected)
}

func TestAbandonedBucketGetsTheRecordThatNamesItsSuccessor(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, dropped := startCluster(t, testcluster.Options{})
	var isSlow atomic.Bool
	stop := startArchiverWith(t, archiver.Options{Config: c.Config, Source: c.NewClient(), OpenBucket: func(url string) (bucket.Bucket, error) {
		// Only the writer that runs before the move is slow.
		if !isSlow.Load() {
			return slowCheckpointBucket{dropped, &isSlow}, nil
		}
		return bucket.Open(url)
	}})
	submitClaims(t, c, 0, 1)
	waitUntilArchived(t, c, dropped, 1)
	isSlow.Store(true)
	session, secondURL := openAdmin(t, c), testbucket.NewURL(t)
	outcomes, err := session.SetArchive(t.Context(), []string{secondURL}, true)
	require.NoError(t, err)
	waitUntilArchived(t, c, dropped, outcomes[0].Event.Certificate.Index+1)
	require.Empty(t, session.ListOutdatedBuckets(t.Context(), outcomes))

	stop()
	outcomes, err = session.SetArchive(t.Context(), []string{testbucket.NewURL(t)}, true)
	require.NoError(t, err)
	require.Equal(t, []string{secondURL}, session.ListOutdatedBuckets(t.Context(), outcomes))
}

func TestDroppedBucketWithAnotherRecordAtTheIndexIsOutdated(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, dropped := startCluster(t, testcluster.Options{})
	startArchiverWith(t, archiver.Options{Config: c.Config, Source: c.NewClient()})
	submitClaims(t, c, 0, 1)
	waitUntilArchived(t, c, dropped, 1)
	session := openAdmin(t, c)
	outcomes, err := session.SetArchive(t.Context(), []string{testbucket.NewURL(t)}, true)
	require.NoError(t, err)
	// The bucket has a decision at that index, as it may if it holds an earlier generation.
	outcomes[0].Event.Certificate.Index = 0
	require.Equal(t, c.Config.Archives, session.ListOutdatedBuckets(t.Context(), outcomes))
}
