package archiver_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/verify"
)

// failingRecordSource never supplies the bundle of record 1. err accompanies that absence.
type failingRecordSource struct {
	*client.Client
	err error
}

func (s failingRecordSource) FetchAudits(ctx context.Context, committee int, requests []client.AuditRequest) ([]*verify.AuditBundle, error) {
	bundles, err := s.Client.FetchAudits(ctx, committee, requests)
	if position := slices.IndexFunc(requests, func(request client.AuditRequest) bool { return request.Event.Certificate.Index == 1 }); position >= 0 && err == nil {
		bundles[position], err = nil, s.err
	}
	return bundles, err
}

func TestOneFailingRecordDelaysNoOther(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, err := range map[string]error{"not supplied": nil, "timeout": errors.New("no quorum answered in time")} {
		t.Run(name, func(t *testing.T) {
			c := startDirectoryCluster(t, 1, 4)
			submitClaims(t, c.Cluster, 0, 1)
			c.runArchiver(c.NewClient(), archive.EvidenceSummary{IntactCount: 1})
			stop := startArchiverOf(t, c.Cluster, failingRecordSource{c.NewClient(), err})
			submitClaims(t, c.Cluster, 1, claimCount-1)
			require.Eventually(t, func() bool {
				summary, _ := verifyEvidence(t, c.Cluster, c.buckets[0])
				next, _ := archive.ReadCursor(t.Context(), c.buckets[0], 0, 0, archive.RecentCursor)
				return next == claimCount && summary == archive.EvidenceSummary{IntactCount: claimCount - 1, PendingCount: 1}
			}, time.Minute, 100*time.Millisecond)
			stop()
			completeIndex, err := archive.ReadCursor(t.Context(), c.buckets[0], 0, 0, archive.CompleteCursor)
			require.NoError(t, err)
			require.EqualValues(t, 1, completeIndex)
			c.runArchiver(c.NewClient(), allIntact)
		})
	}
}

// hangingBucket ignores the context of a read, as a system call on a hung mount does.
type hangingBucket struct {
	bucket.Bucket
	hasHung *atomic.Bool
	testEnd <-chan struct{}
}

func (b hangingBucket) Get(context.Context, string, int64) ([]byte, bucket.Version, error) {
	b.hasHung.Store(true)
	<-b.testEnd
	return nil, bucket.Absent, context.Canceled
}

func TestDroppingAHungBucketDoesNotStopTheOther(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 2, 4)
	var hasHung atomic.Bool
	startArchiverWith(t, archiver.Options{Config: c.Config, Source: c.NewClient(), OpenBucket: func(url string) (bucket.Bucket, error) {
		objects, err := bucket.Open(url)
		if url == c.Config.Archives[1] {
			objects = hangingBucket{objects, &hasHung, t.Context().Done()}
		}
		return objects, err
	}})
	submitClaims(t, c.Cluster, 0, 1)
	require.Eventually(t, hasHung.Load, time.Minute, 50*time.Millisecond)
	_, err := openAdmin(t, c.Cluster).SetArchive(t.Context(), c.Config.Archives[:1], true)
	require.NoError(t, err)
	// The archiver reads the list every 2 s.
	time.Sleep(3 * time.Second)
	submitClaims(t, c.Cluster, 1, claimCount-1)
	waitUntilComplete(t, c.Cluster, c.buckets[0], allIntact)
}

func TestCorruptCursorFailsTheVerificationAndIsRepaired(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	submitClaims(t, c.Cluster, 0, 1)
	c.runArchiver(c.NewClient(), archive.EvidenceSummary{IntactCount: 1})
	for position, name := range []string{archive.RecentCursor, archive.CompleteCursor, archive.RetentionCursor} {
		key := archive.GetCursorKey(0, 0, name)
		_, version, _ := c.buckets[0].Get(t.Context(), key, archive.MaxMetadataBytes)
		require.NoError(t, c.buckets[0].Put(t.Context(), key, []byte("{"), version))
		_, err := c.openView(0).VerifyEvidence(t.Context())
		require.ErrorContains(t, err, key)
		submitClaims(t, c.Cluster, position+1, 1)
		c.runArchiver(c.NewClient(), archive.EvidenceSummary{IntactCount: uint64(position + 2)})
	}
}
