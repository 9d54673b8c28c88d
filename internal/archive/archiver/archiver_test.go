package archiver_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testbucket"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func submitClaims(t *testing.T, c *testcluster.Cluster, firstIndex, count int) {
	submitter := c.NewClient()
	var submissions errgroup.Group
	submissions.SetLimit(64)
	for index := range count {
		submissions.Go(func() error {
			_, err := submitter.Submit(t.Context(), testcluster.NewClaim(firstIndex+index))
			return err
		})
	}
	require.NoError(t, submissions.Wait())
}

func startArchiver(t *testing.T, c *testcluster.Cluster, objects bucket.Bucket) {
	ctx, cancel := context.WithCancel(t.Context())
	options := archiver.Options{Config: c.Config, Source: c.NewClient(), Buckets: map[string]bucket.Bucket{"test": objects}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	var running sync.WaitGroup
	running.Go(func() { archiver.Run(ctx, options) })
	t.Cleanup(func() { cancel(); running.Wait() })
}

func waitUntilArchived(t *testing.T, c *testcluster.Cluster, objects bucket.Bucket, recordCount uint64) (view *archive.View) {
	require.Eventually(t, func() bool {
		var err error
		view, err = archive.OpenNewestView(t.Context(), objects, c.Config, 0)
		return err == nil && view.Checkpoint.Size >= recordCount && view.VerifyRecords(t.Context()) == nil
	}, 2*time.Minute, 50*time.Millisecond)
	return view
}

func TestTwoArchiversCopyThePastAndTheLiveLog(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c, objects := testcluster.Start(t, testcluster.Options{}), testbucket.Open(t)
	submitClaims(t, c, 0, 300)
	startArchiver(t, c, objects)
	startArchiver(t, c, objects)
	submitClaims(t, c, 300, 300)
	view := waitUntilArchived(t, c, objects, 600)
	event, err := view.ReadRecord(t.Context(), 10)
	require.NoError(t, err)
	require.NotNil(t, event.Record.Decision)

	key := view.GetTileKey(archive.GetBundleTile(0, 600))
	content, version, err := objects.Get(t.Context(), key, archive.MaxObjectBytes)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, objects.Put(t.Context(), key, content, version))
	require.ErrorIs(t, view.VerifyRecords(t.Context()), archive.ErrCorrupt)
	require.NoError(t, objects.Delete(t.Context(), key))
	waitUntilArchived(t, c, objects, 600)
}
