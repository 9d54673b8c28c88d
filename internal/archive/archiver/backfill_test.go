package archiver_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// firstBundleRefuser fails the upload of the first bundle until isAccepting is set.
type firstBundleRefuser struct {
	bucket.Bucket
	isAccepting *atomic.Bool
}

func (b firstBundleRefuser) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if strings.HasSuffix(key, "/tile/entries/000") && !b.isAccepting.Load() {
		return errors.New("the upload has failed")
	}
	return b.Bucket.Put(ctx, key, content, expected)
}

func TestPaymentsWaitForTheBackfill(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{IsReal: true})
	submitClaims(t, c, 0, 300)
	reader, isAccepting := c.NewClient(), new(atomic.Bool)
	startArchiverWith(t, archiver.Options{Config: c.Config, Source: c.NewClient(), OpenBucket: func(string) (bucket.Bucket, error) {
		return firstBundleRefuser{objects, isAccepting}, nil
	}})
	require.Eventually(t, func() bool {
		view, err := archive.OpenNewestView(t.Context(), objects, c.Config, 0)
		return err == nil && view.Checkpoint.Size >= 300
	}, time.Minute, 50*time.Millisecond)
	_, err := reader.ReadPayments(t.Context(), "", 10)
	require.ErrorIs(t, err, client.ErrUnavailable)

	isAccepting.Store(true)
	require.Eventually(t, func() bool {
		page, err := reader.ReadPayments(t.Context(), "", 10)
		return err == nil && len(page.Payments) > 0
	}, time.Minute, 50*time.Millisecond)
}

func TestScrubReplacesAlteredTilesAndBackfillState(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{})
	submitClaims(t, c, 0, 300)
	stop := startArchiver(t, c)
	view := waitUntilArchived(t, c, objects, 300)
	stop()
	keys := []string{view.GetKey(archive.BackfillName)}
	for _, tile := range archive.ListNewTiles(0, view.Checkpoint.Size) {
		keys = append(keys, view.GetTileKey(tile))
	}
	for _, key := range keys {
		content, version, err := objects.Get(t.Context(), key, archive.MaxObjectBytes)
		require.NoError(t, err)
		content[0] ^= 1
		require.NoError(t, objects.Put(t.Context(), key, content, version))
	}
	startArchiver(t, c)
	view = waitUntilArchived(t, c, objects, 300)
	require.Eventually(t, func() bool { return view.CheckBackfill(t.Context()) == nil }, time.Minute, 50*time.Millisecond)
}
