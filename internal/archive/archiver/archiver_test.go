package archiver_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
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
			_, err := submitter.Decide(t.Context(), testcluster.NewClaim(firstIndex+index))
			return err
		})
	}
	require.NoError(t, submissions.Wait())
}

// startCluster returns a cluster whose cluster.json names a new bucket.
func startCluster(t *testing.T, options testcluster.Options) (*testcluster.Cluster, bucket.Bucket) {
	url := testbucket.NewURL(t)
	objects, err := bucket.Open(url)
	require.NoError(t, err)
	options.ConfigureCluster = func(config *cluster.Config) { config.Archives = []string{url} }
	return testcluster.Start(t, options), objects
}

func startArchiver(t *testing.T, c *testcluster.Cluster) (stop func()) {
	return startArchiverOf(t, c, c.NewClient())
}

func startArchiverOf(t *testing.T, c *testcluster.Cluster, source archiver.Source) (stop func()) {
	return startArchiverWith(t, archiver.Options{Config: c.Config, Source: source})
}

func startArchiverWith(t *testing.T, options archiver.Options) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	options.EvidenceDelay, options.Logger = 200*time.Millisecond, slog.New(slog.NewTextHandler(t.Output(), nil))
	var running sync.WaitGroup
	running.Go(func() { archiver.Run(ctx, options) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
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
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{})
	submitClaims(t, c, 0, 300)
	startArchiver(t, c)
	startArchiver(t, c)
	submitClaims(t, c, 300, 300)
	view := waitUntilArchived(t, c, objects, 600)
	event, err := view.ReadRecord(t.Context(), 10)
	if err == nil && event.Record.Usage != nil {
		event, err = view.ReadRecord(t.Context(), 11)
	}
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

func TestPaymentsWaitForTheArchiveThatTheAdminHasSet(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{IsReal: true})
	reader := c.NewClient()
	countPayments := func() int {
		page, err := reader.ReadPayments(t.Context(), "", 1000)
		require.NoError(t, err)
		return len(page.Payments)
	}
	submitClaims(t, c, 0, 20)
	require.Eventually(t, func() bool { return countPayments() > 0 }, time.Minute, 50*time.Millisecond)

	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.Default())
	require.NoError(t, err)
	defer session.Close()
	_, err = session.SetArchive(t.Context(), []string{testbucket.NewURL(t)}, false)
	require.NoError(t, err)
	_, err = session.SetArchive(t.Context(), []string{testbucket.NewURL(t)}, false)
	require.ErrorContains(t, err, "--abandon-current")
	readError := func() error {
		_, err := reader.ReadPayments(t.Context(), "", 1000)
		return err
	}
	require.Eventually(t, func() bool { return readError() != nil }, time.Minute, 50*time.Millisecond)
	require.ErrorContains(t, readError(), "check that an archiver runs")

	stop := startArchiver(t, c)
	require.Eventually(t, func() bool { return readError() == nil }, time.Minute, 50*time.Millisecond)
	stop()
	archivedCount := countPayments()
	submitClaims(t, c, 20, 20)
	page, err := reader.ReadPayments(t.Context(), "", 1000)
	require.NoError(t, err)
	next, err := reader.ReadPayments(t.Context(), page.Cursor, 1000)
	require.NoError(t, err)
	require.Len(t, append(page.Payments, next.Payments...), archivedCount)
	status, err := reader.GetCommitteeStatus(t.Context(), 0)
	require.NoError(t, err)
	require.Less(t, *status.ArchivedLogSize, status.LogSize)
	startArchiver(t, c)
	require.Eventually(t, func() bool { return countPayments() > archivedCount }, time.Minute, 50*time.Millisecond)
}
