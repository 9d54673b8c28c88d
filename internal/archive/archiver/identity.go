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
	// hasHandledSharedID holds from the probe or the replacement of a shared ID until the other bucket shows a different one.
	hasHandledSharedID bool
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
		t.hasHandledSharedID = t.hasHandledSharedID && otherID == ""
		return nil
	}
	if t.hasHandledSharedID {
		return fmt.Errorf("%s: %w", t.otherBuckets[0].url, archive.ErrSameBucket)
	}
	isAlias, err := t.probeAlias(ctx, other)
	if err == nil && !isAlias {
		err = t.writeRandomID(ctx, version)
	}
	t.hasHandledSharedID = err == nil
	return err
}

// probeAlias reports whether other shows an object with a new name. A second mount of one directory can show a replaced ID from
// its cache, and so pass for a second bucket, but it has no cached copy of that object.
func (t *identityTask) probeAlias(ctx context.Context, other bucket.Reader) (bool, error) {
	key := fmt.Sprintf("committee-%d/probe-%s", t.committee, rand.Text())
	if err := t.objects.Put(ctx, key, []byte("{}"), bucket.Absent); err != nil {
		return false, err
	}
	isAlias, err := other.HasObject(ctx, key)
	return isAlias, errors.Join(err, t.objects.Delete(ctx, key))
}

func (t *identityTask) writeRandomID(ctx context.Context, version bucket.Version) error {
	return putJSON(ctx, t.objects, archive.GetIdentityKey(t.committee), archive.Identity{ID: rand.Text()}, version)
}
