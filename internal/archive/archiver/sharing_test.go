package archiver_test

import (
	"bytes"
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
	"github.com/lorvane/quorate/verify"
)

// countingSource counts the bundles that the archiver requests.
type countingSource struct {
	*client.Client
	bundleCount atomic.Int64
}

func (s *countingSource) FetchAudits(ctx context.Context, committee int, requests []client.AuditRequest) ([]*verify.AuditBundle, error) {
	s.bundleCount.Add(int64(len(requests)))
	return s.Client.FetchAudits(ctx, committee, requests)
}

// interceptedBucket fails each request for which intercept does.
type interceptedBucket struct {
	bucket.Bucket
	intercept func(ctx context.Context, method, key string) error
}

func (b interceptedBucket) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if err := b.intercept(ctx, "Put", key); err != nil {
		return err
	}
	return b.Bucket.Put(ctx, key, content, expected)
}

func (b interceptedBucket) Get(ctx context.Context, key string, maxBytes int64) ([]byte, bucket.Version, error) {
	if err := b.intercept(ctx, "Get", key); err != nil {
		return nil, bucket.Absent, err
	}
	return b.Bucket.Get(ctx, key, maxBytes)
}

func (b interceptedBucket) GetRange(ctx context.Context, key string, offset int64, content []byte) error {
	if err := b.intercept(ctx, "GetRange", key); err != nil {
		return err
	}
	return b.Bucket.GetRange(ctx, key, offset, content)
}

// startInterceptedArchiver intercepts the requests to the last bucket, and returns once each bucket has its cursors.
func (c *directoryCluster) startInterceptedArchiver(options archiver.Options, intercept func(ctx context.Context, method, key string) error) (stop func()) {
	options.Config, options.OpenBucket = c.Config, func(url string) (bucket.Bucket, error) {
		objects, err := bucket.Open(url)
		if url == c.Config.Archives[len(c.buckets)-1] {
			objects = interceptedBucket{objects, intercept}
		}
		return objects, err
	}
	stop = startArchiverWith(c.t, options)
	for _, objects := range c.buckets {
		require.Eventually(c.t, func() bool {
			exists, _ := objects.HasObject(c.t.Context(), archive.GetCursorKey(0, 0, archive.RecentCursor))
			return exists
		}, time.Minute, 50*time.Millisecond)
	}
	return stop
}

func isPartKey(key string) bool { return strings.Contains(key, "/evidence/000/") }

func TestBothBucketsGetTheSameExtentsFromOneFetchAlthoughOneHangsAndFails(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	c := startDirectoryCluster(t, 2, 4)
	source, isFirstComplete := &countingSource{Client: c.NewClient()}, make(chan struct{})
	var hasFailed atomic.Bool
	stop := c.startInterceptedArchiver(archiver.Options{Source: source}, func(ctx context.Context, method, key string) error {
		if method != "Put" || !isPartKey(key) {
			return nil
		}
		select {
		case <-isFirstComplete:
		case <-ctx.Done():
		}
		if !hasFailed.Swap(true) {
			return errors.New("the connection was reset")
		}
		return nil
	})
	submitClaims(t, c.Cluster, 0, claimCount)
	waitUntilComplete(t, c.Cluster, c.buckets[0], allIntact)
	bundleCount := source.bundleCount.Load()
	close(isFirstComplete)
	waitUntilComplete(t, c.Cluster, c.buckets[1], allIntact)
	stop()
	require.Equal(t, bundleCount, source.bundleCount.Load())
	first, second := c.openPack(0), c.openPack(1)
	for position := range claimCount {
		require.Equal(t, getClaimSlot(first.Slots, position).Extents[0].Key, getClaimSlot(second.Slots, position).Extents[0].Key)
	}
}

func TestLateBallotsAreAppendedWithoutReadingTheStoredExtents(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 13)
	c.StopNode(0)
	c.StopNode(12)
	submitClaims(t, c.Cluster, 0, claimCount)
	c.runArchiver(c.NewClient(), allIntact)
	c.startInterceptedArchiver(archiver.Options{Source: c.NewClient()}, func(_ context.Context, method, key string) error {
		if method == "GetRange" && isPartKey(key) {
			return errors.New("the stored extents are unreadable")
		}
		return nil
	})
	c.StartNode(0)
	require.Eventually(t, func() bool { return countArchivedVotes(t, c.Cluster, c.buckets[0]) == 12*claimCount }, time.Minute, 100*time.Millisecond)
	waitUntilComplete(t, c.Cluster, c.buckets[0], allIntact)
}

func TestALaggingBucketCopiesTheExtentsOfTheOtherUnlessTheyAreAltered(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	c := startDirectoryCluster(t, 2, 4)
	isReachable := make(chan struct{})
	stop := c.startInterceptedArchiver(archiver.WithoutSharedMemory(archiver.Options{Source: c.NewClient()}), func(ctx context.Context, method, key string) error {
		if method == "Get" && key == firstIndexKey {
			select {
			case <-isReachable:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	submitClaims(t, c.Cluster, 0, claimCount)
	waitUntilComplete(t, c.Cluster, c.buckets[0], allIntact)
	first := c.openPack(0)
	altered := getClaimSlot(first.Slots, 2).Extents[0]
	replaceObject(t, c.buckets[0], first.GetPartKey(altered.Part), func(part []byte) []byte {
		part[altered.Offset] ^= 1
		return part
	})
	close(isReachable)
	waitUntilComplete(t, c.Cluster, c.buckets[1], allIntact)
	stop()
	for position := range claimCount {
		require.Equal(t, position != 2, bytes.Equal(getClaimSlot(first.Slots, position).Extents[0].Key, getClaimSlot(c.openPack(1).Slots, position).Extents[0].Key), "claim %d", position)
	}
}

func TestALaggingBucketAppendsTheLateBallotsOfTheOtherWithoutAFetch(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 2, 13)
	for _, index := range []int{0, 4, 7, 10} {
		c.StopNode(index)
	}
	submitClaims(t, c.Cluster, 0, claimCount)
	c.runArchiver(c.NewClient(), allIntact)
	source, isReachable := &countingSource{Client: c.NewClient()}, make(chan struct{})
	stop := startArchiverWith(t, archiver.Options{Config: c.Config, Source: source, OpenBucket: func(url string) (bucket.Bucket, error) {
		objects, err := bucket.Open(url)
		return interceptedBucket{objects, func(ctx context.Context, _, key string) error {
			switch {
			case key == archive.GetCursorKey(0, 0, archive.ScrubCursor):
				// A scrub shares no fetch.
				<-ctx.Done()
			case key == firstIndexKey && url == c.Config.Archives[1]:
				select {
				case <-isReachable:
				case <-ctx.Done():
				}
			}
			return ctx.Err()
		}}, err
	}})
	waitForVotes := func(bucketIndex, voteCount int) {
		waitUntilComplete(t, c.Cluster, c.buckets[bucketIndex], allIntact)
		require.Eventually(t, func() bool { return countArchivedVotes(t, c.Cluster, c.buckets[bucketIndex]) == voteCount*claimCount }, time.Minute, 100*time.Millisecond)
	}
	c.StartNode(0)
	waitForVotes(0, 10)
	c.StartNode(4)
	waitForVotes(0, 11)
	require.EqualValues(t, 2*claimCount, source.bundleCount.Load())
	close(isReachable)
	waitForVotes(1, 11)
	stop()
	require.EqualValues(t, 2*claimCount, source.bundleCount.Load())
}
