package eviction_test

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// partDamager stores zeros instead of each part.
type partDamager struct{ bucket.Bucket }

func (b partDamager) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if strings.Contains(key, "/evidence/") && !strings.HasSuffix(key, ".json") {
		content = make([]byte, len(content))
	}
	return b.Bucket.Put(ctx, key, content, expected)
}

// startDamagingArchiver fills the buckets with indexes and cursors, but with no readable claim.
func (c *evictingCluster) startDamagingArchiver() (stop func()) {
	return c.startArchiverWith(archiver.Options{Source: c.NewClient(), OpenBucket: func(url string) (bucket.Bucket, error) {
		objects, err := bucket.Open(url)
		return partDamager{objects}, err
	}})
}

func (c *evictingCluster) openSession() *admin.Session {
	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = session.Close() })
	return session
}

// More than f honest nodes report such ranges once they have given up a gap.
func TestHolderKeepsTheClaimsThatItsPeersHavePassedWithoutReading(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	c.editRanges.Store(new(func(verified *replica.VerifiedRange) { verified.FirstIndex, verified.Size = 1, math.MaxUint64 }))
	c.startDamagingArchiver()
	c.decideClaims(5)
	c.waitUntilArchived()
	c.requireNoEviction(2, 3)
	c.waitForMetric("quorate_eviction_blocked", 1, 2, 3)
}

// More than f honest nodes have such reports outstanding just after a change of the buckets.
func TestReportsOnDroppedBucketsAllowNoEviction(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	var droppedDigest atomic.Pointer[[32]byte]
	c.editRanges.Store(new(func(verified *replica.VerifiedRange) {
		if verified.BucketDigest != [32]byte{} {
			droppedDigest.CompareAndSwap(nil, new(verified.BucketDigest))
		}
	}))
	c.startDamagingArchiver()
	c.decideClaims(5)
	require.Eventually(t, func() bool { return droppedDigest.Load() != nil }, testTimeout, 50*time.Millisecond)

	c.directories = []string{t.TempDir(), t.TempDir()}
	_, err := c.openSession().SetArchive(t.Context(), []string{"file://" + c.directories[0], "file://" + c.directories[1]}, true)
	require.NoError(t, err)
	c.waitUntilArchived()
	c.editRanges.Store(new(func(verified *replica.VerifiedRange) {
		*verified = replica.VerifiedRange{BucketDigest: *droppedDigest.Load(), Size: math.MaxUint64}
	}))
	c.requireNoEviction(2, 3)
}

func TestTwoURLsOfOneBucketAllowNoEviction(t *testing.T) {
	selection.SkipUnlessSelected(t)
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(directory, link))
	c := startClusterWithBuckets(t, []string{"file://" + directory, "file://" + link}, time.Second, testcluster.Options{})
	c.directories = []string{directory}
	c.startArchiver()
	c.decideClaims(5)
	c.waitUntilArchived()
	c.requireNoEviction(1, 2, 3)
	c.waitForMetric("quorate_eviction_blocked", 1, 1)
}

func TestBucketsWithACopiedIDAllowEviction(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	for _, url := range c.Config.Archives {
		objects, err := bucket.Open(url)
		require.NoError(t, err)
		require.NoError(t, objects.Put(t.Context(), archive.GetIdentityKey(0), []byte(`{"id":"copied"}`), bucket.Absent))
	}
	c.startArchiver()
	c.decideClaims(5)
	c.waitUntilEvicted()
}

func TestSetArchiveAndApplyDropABucketOnlyAfterReadingTheOtherBack(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	stopArchiver := c.startArchiver()
	c.decideClaims(5)
	c.waitUntilEvicted()
	c.waitUntilArchived()
	keptURLs, proposalPath := slices.Clone(c.Config.Archives[:1]), filepath.Join(t.TempDir(), "proposal.json")
	session, proposer := c.openSession(), c.openSession()
	_, err := session.SetArchive(t.Context(), keptURLs, false)
	require.ErrorContains(t, err, "--allow-single-copy")
	session.AllowSingleCopy()
	proposer.AllowSingleCopy()
	proposer.StartProposal()
	_, err = proposer.SetArchive(t.Context(), keptURLs, false)
	require.NoError(t, err)
	require.NoError(t, proposer.WriteProposal(proposalPath))

	stopArchiver()
	c.flipParts(0)
	for _, dropBucket := range []func(context.Context) ([]admin.Outcome, error){
		func(ctx context.Context) ([]admin.Outcome, error) { return session.SetArchive(ctx, keptURLs, false) },
		func(ctx context.Context) ([]admin.Outcome, error) {
			return c.openSession().ApplyProposal(ctx, proposalPath)
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		_, err = dropBucket(ctx)
		cancel()
		require.ErrorContains(t, err, "is not known to be full")
	}

	c.flipParts(0)
	c.startArchiver()
	_, err = c.openSession().ApplyProposal(t.Context(), proposalPath)
	require.NoError(t, err)
	c.requireAudits(5, 0)
}

func TestSetArchiveKeepsABucketWhoseMountPointTheArchiverHasRefilled(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	stopArchiver := c.startArchiver()
	c.decideClaims(5)
	c.waitUntilEvicted()
	stopArchiver()
	for _, directory := range c.directories {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "committee-0")))
	}
	c.startArchiver()
	c.waitUntilArchived()
	session := c.openSession()
	session.AllowSingleCopy()
	// If the nodes have evicted a claim after only the second bucket got it, the refusal names that claim until the next scrub.
	err := archive.ErrIncomplete
	for deadline := time.Now().Add(testTimeout); err != nil && !errors.Is(err, archive.ErrListsLosses) && time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		_, err = session.SetArchive(ctx, c.Config.Archives[:1], false)
		cancel()
	}
	require.ErrorContains(t, err, "--allow-lost")
	session.AllowLostEvidence()
	_, err = session.SetArchive(t.Context(), c.Config.Archives[:1], false)
	require.NoError(t, err)
}

func TestEvictionWaitsForASilentHolderOfARationale(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	c.StopNode(2)
	c.decideClaims(3)
	decisionTime := float64(time.Now().Unix())
	c.StopNode(1)
	c.StopNode(3)
	require.NoError(t, os.RemoveAll(filepath.Join(c.GetDataDirectory(3), "rationales")))
	c.StartNode(2)
	c.StartNode(3)
	c.WaitUntilNodeReady(2)
	c.WaitUntilNodeReady(3)
	c.startArchiver()
	c.waitForMetric("quorate_eviction_blocked", 1, 2, 3)
	c.requireNoEviction(2, 3)
	knownissue.ExpectFailure(t, "silent-holder-stops-eviction.md", func(t testing.TB) {
		require.Greater(t, c.readMetric(2, "quorate_evicted_time_seconds"), decisionTime, "later claims need no silent holder")
	})

	c.StartNode(1)
	c.waitUntilEvicted()
	bundle, err := c.client.GetAudit(t.Context(), c.results[0].Decision.ClaimID)
	require.NoError(t, err)
	require.Empty(t, bundle.ListMissingRationales())
}

// cursorRefuser stops the cyclic scrubs, which a long history would keep from the newest records for days.
type cursorRefuser struct{ bucket.Bucket }

func (b cursorRefuser) Get(ctx context.Context, key string, maxBytes int64) ([]byte, bucket.Version, error) {
	if slices.Contains([]string{archive.GetCursorKey(0, 0, archive.ScrubCursor), archive.GetCursorKey(0, 0, archive.ReadBackCursor)}, key) {
		return nil, bucket.Absent, errors.New("the cursor is unreadable")
	}
	return b.Bucket.Get(ctx, key, maxBytes)
}

func TestArchiverRepairsTheRecordThatBlocksEvictionAheadOfItsScrubs(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	stopArchiver := c.startDamagingArchiver()
	c.decideClaims(5)
	c.waitUntilArchived()
	stopArchiver()
	c.startArchiverWith(archiver.Options{Source: c.NewClient(), OpenBucket: func(url string) (bucket.Bucket, error) {
		objects, err := bucket.Open(url)
		return cursorRefuser{objects}, err
	}})
	c.waitUntilEvicted()
	c.requireAudits(5, 0)
}
