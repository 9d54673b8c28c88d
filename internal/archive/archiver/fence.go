package archiver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

// writeLease is the time for which a confirmed ownership permits writes. No takeover finishes within ChallengeTimeout
// of a confirmation, and the rest of that time is for the writes in flight.
const writeLease = ChallengeTimeout / 2

// fencedBucket starts a write only within writeLease of a confirmation. An archiver that was paused, or cut off from
// the bucket, during a takeover would otherwise release its cluster's payments before it reads the new owner.
type fencedBucket struct {
	bucket.Bucket
	writer   *writer
	leaseEnd atomic.Pointer[time.Time]
}

func (b *fencedBucket) renewLease(ctx context.Context) error {
	leaseEnd := time.Now().Add(writeLease)
	err := b.writer.confirmOwnership(ctx)
	if err == nil {
		b.leaseEnd.Store(&leaseEnd)
	}
	return err
}

// runWrite renews an expired lease first, so a slow bucket only delays write.
func (b *fencedBucket) runWrite(ctx context.Context, write func() error) error {
	if leaseEnd := b.leaseEnd.Load(); leaseEnd == nil || time.Now().After(*leaseEnd) {
		// The caller would take a wrapped bucket.ErrConflict for the outcome of its own write.
		if err := b.renewLease(ctx); errors.Is(err, errLogChanged) {
			return err
		} else if err != nil {
			return fmt.Errorf("confirm the owner of the bucket: %s", err.Error())
		}
	}
	return write()
}

func (b *fencedBucket) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if key == b.writer.getOwnerKey() {
		return b.Bucket.Put(ctx, key, content, expected)
	}
	return b.runWrite(ctx, func() error { return b.Bucket.Put(ctx, key, content, expected) })
}

func (b *fencedBucket) Delete(ctx context.Context, key string) error {
	return b.runWrite(ctx, func() error { return b.Bucket.Delete(ctx, key) })
}

func (b *fencedBucket) DeleteAllVersions(ctx context.Context, key string) error {
	return b.runWrite(ctx, func() error { return b.Bucket.DeleteAllVersions(ctx, key) })
}

func (b *fencedBucket) DeleteEarlierVersions(ctx context.Context, key string, maxBytes int64, isNeeded func(string, []byte) bool) error {
	return b.runWrite(ctx, func() error { return b.Bucket.DeleteEarlierVersions(ctx, key, maxBytes, isNeeded) })
}
