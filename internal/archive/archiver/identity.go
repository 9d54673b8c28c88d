package archiver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

const identityInterval = 5 * time.Second

// identityTask gives a bucket an archive.Identity of its own.
type identityTask struct {
	*writer
	// hasReplacedID holds from the replacement of a shared ID until the other bucket shows a different one.
	hasReplacedID bool
}

// ensureIdentity writes a missing ID. If the other bucket has the same ID, it replaces this one, which the other URL follows only if it is an alias.
func (t *identityTask) ensureIdentity(ctx context.Context) error {
	id, version, err := archive.ReadBucketID(ctx, t.objects, t.committee)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, archive.ErrCorrupt) {
		return t.writeRandomID(ctx, version)
	}
	// One of the two writers suffices.
	if err != nil || len(t.otherBuckets) == 0 || t.otherBuckets[0].url > t.bucketName {
		return err
	}
	other, err := t.otherBuckets[0].openObjects(t.OpenBucket)
	if err != nil {
		return err
	}
	// The writer of the other bucket reports its failures.
	if otherID, _, _ := archive.ReadBucketID(ctx, other, t.committee); otherID != id {
		t.hasReplacedID = t.hasReplacedID && otherID == ""
		return nil
	}
	if t.hasReplacedID {
		return fmt.Errorf("%s: %w", t.otherBuckets[0].url, archive.ErrSameBucket)
	}
	err = t.writeRandomID(ctx, version)
	t.hasReplacedID = err == nil
	return err
}

func (t *identityTask) writeRandomID(ctx context.Context, version bucket.Version) error {
	return putJSON(ctx, t.objects, archive.GetIdentityKey(t.committee), archive.Identity{ID: rand.Text()}, version)
}
