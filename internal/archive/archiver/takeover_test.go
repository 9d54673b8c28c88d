package archiver_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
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

// copiedSource is a copy of a cluster with the same log. Its faulty replica 0 reports the store of the original.
type copiedSource struct{ *client.Client }

func (s copiedSource) ListNodeHealth() [][]client.NodeHealth {
	health := s.Client.ListNodeHealth()
	for position := 1; position < len(health[0]); position++ {
		health[0][position].StoreID /= 2
	}
	return health
}

func TestTakeoverFailsWhileAnArchiverOfTheOwnerRuns(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{})
	stop := startArchiver(t, c)
	submitClaims(t, c, 0, 5)
	waitUntilArchived(t, c, objects, 5)
	copied := archiver.Options{Config: c.Config, Source: copiedSource{c.NewClient()}}
	_, err := archiver.TakeOver(t.Context(), copied, archiver.TakeoverOptions{ChallengeTimeout: archiver.ChallengeTimeout})
	require.ErrorIs(t, err, archiver.ErrOwnerRunning)
	submitClaims(t, c, 5, 5)
	waitUntilArchived(t, c, objects, 10)

	stop()
	for _, expectedCount := range []int{1, 0} {
		replacedCount, err := archiver.TakeOver(t.Context(), copied, archiver.TakeoverOptions{ChallengeTimeout: time.Second})
		require.NoError(t, err)
		require.Equal(t, expectedCount, replacedCount)
	}
}

// partitionedBucket fails while isCutOff holds. Afterwards, the periodic read of the owner is still waiting for its timeout.
type partitionedBucket struct {
	bucket.Bucket
	isCutOff, hasStalledRead *atomic.Bool
	// outcomes then gets true for each write, and false for each read of the owner.
	outcomes chan bool
}

func (b partitionedBucket) reportOutcome(isWrite bool) {
	if b.hasStalledRead.Load() {
		select {
		case b.outcomes <- isWrite:
		default:
		}
	}
}

func (b partitionedBucket) Get(ctx context.Context, key string, maxBytes int64) ([]byte, bucket.Version, error) {
	isOwner := strings.HasSuffix(key, "owner.json")
	if b.isCutOff.Load() {
		if isOwner && b.hasStalledRead.CompareAndSwap(false, true) {
			<-ctx.Done()
		}
		return nil, bucket.Absent, context.DeadlineExceeded
	}
	if isOwner {
		b.reportOutcome(false)
	}
	return b.Bucket.Get(ctx, key, maxBytes)
}

func (b partitionedBucket) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if b.isCutOff.Load() {
		return context.DeadlineExceeded
	}
	b.reportOutcome(true)
	return b.Bucket.Put(ctx, key, content, expected)
}

func TestArchiverThatWasCutOffDuringATakeoverWritesNothing(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{})
	partitioned := partitionedBucket{objects, new(atomic.Bool), new(atomic.Bool), make(chan bool, 256)}
	startArchiverWith(t, archiver.Options{Config: c.Config, Source: c.NewClient(), OpenBucket: func(string) (bucket.Bucket, error) { return partitioned, nil }})
	submitClaims(t, c, 0, 5)
	waitUntilArchived(t, c, objects, 5)

	partitioned.isCutOff.Store(true)
	require.Eventually(t, partitioned.hasStalledRead.Load, time.Minute, 50*time.Millisecond)
	submitClaims(t, c, 5, 5)
	copied := archiver.Options{Config: c.Config, Source: copiedSource{c.NewClient()}}
	_, err := archiver.TakeOver(t.Context(), copied, archiver.TakeoverOptions{ChallengeTimeout: archiver.ChallengeTimeout})
	require.NoError(t, err)

	partitioned.isCutOff.Store(false)
	// The later reads of the owner are the attempts to open the bucket again.
	for range 10 {
		require.False(t, <-partitioned.outcomes, "a checkpoint would release payments that the new owner makes again")
	}
}

func TestCheckpointThatWasInFlightDuringATakeoverIsRefused(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{})
	stop := startArchiver(t, c)
	submitClaims(t, c, 0, 5)
	waitUntilArchived(t, c, objects, 5)
	stop()
	before, err := archive.OpenNewestView(t.Context(), objects, c.Config, 0)
	require.NoError(t, err)

	_, err = archiver.TakeOver(t.Context(), archiver.Options{Config: c.Config, Source: copiedSource{c.NewClient()}}, archiver.TakeoverOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, objects.Put(t.Context(), before.GetKey(archive.CheckpointName), []byte("a later checkpoint"), before.Version), bucket.ErrConflict)
	after, err := archive.OpenNewestView(t.Context(), objects, c.Config, 0)
	require.NoError(t, err)
	require.Equal(t, before.Checkpoint, after.Checkpoint)
	_, err = after.ReadRecord(t.Context(), 0)
	require.NoError(t, err)
}

// clonedSource has the stores of the original, in other processes.
type clonedSource struct{ *client.Client }

func (s clonedSource) ListNodeHealth() [][]client.NodeHealth {
	health := s.Client.ListNodeHealth()
	for position := range health[0] {
		health[0][position].StartTimeNs /= 2
	}
	return health
}

// observedBucket sends the key of each write.
type observedBucket struct {
	bucket.Bucket
	keys chan<- string
}

func (b observedBucket) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	select {
	case b.keys <- key:
	default:
	}
	return b.Bucket.Put(ctx, key, content, expected)
}

// refusalLog sends a value whenever the archiver logs that it is not the owner.
type refusalLog chan struct{}

func (l refusalLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "belongs to another instance") {
		select {
		case l <- struct{}{}:
		default:
		}
	}
	return len(line), nil
}

func TestCloneOfAllMachinesWritesOnlyAChallengeBesideTheOriginal(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{})
	stopOriginal := startArchiver(t, c)
	submitClaims(t, c, 0, 5)
	waitUntilArchived(t, c, objects, 5)

	keys, refusals := make(chan string, 256), make(refusalLog, 1)
	ctx, stopClone := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	source := clonedSource{c.NewClient()}
	running.Go(func() {
		archiver.Run(ctx, archiver.Options{
			Config: c.Config, Source: source, Logger: slog.New(slog.NewTextHandler(refusals, nil)),
			OpenBucket: func(string) (bucket.Bucket, error) { return observedBucket{objects, keys}, nil },
		})
	})
	select {
	case <-refusals:
	case <-ctx.Done():
		t.Error("the clone's archiver has not refused")
	}
	stopClone()
	running.Wait()
	require.Len(t, keys, 1)
	require.Equal(t, "committee-0/owner.json", <-keys)

	// Without an answer, the processes are those of a restart.
	stopOriginal()
	submitClaims(t, c, 5, 5)
	startArchiverWith(t, archiver.Options{Config: c.Config, Source: source})
	waitUntilArchived(t, c, objects, 10)
}
