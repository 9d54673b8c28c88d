package archiver_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestArchiverCreatesOnlyTheRootOfABucketThatItHasNotHad(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	root := c.directories[0]
	require.NoError(t, os.Remove(root))
	submitClaims(t, c.Cluster, 0, claimCount)
	var openCount atomic.Int32
	startArchiverWith(t, archiver.Options{Config: c.Config, Source: c.NewClient(), OpenBucket: func(url string) (bucket.Bucket, error) {
		openCount.Add(1)
		return bucket.Open(url)
	}})
	waitUntilComplete(t, c.Cluster, c.buckets[0], allIntact)

	require.NoError(t, os.Rename(root, root+".unmounted"))
	// The second opening follows a complete attempt to take the bucket again.
	expectedCount := openCount.Load() + 2
	require.Eventually(t, func() bool { return openCount.Load() >= expectedCount }, 2*time.Minute, 50*time.Millisecond)
	require.NoDirExists(t, root)

	require.NoError(t, os.Mkdir(root, 0o750))
	waitUntilComplete(t, c.Cluster, c.buckets[0], allIntact)
}
