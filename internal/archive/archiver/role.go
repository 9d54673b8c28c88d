package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// role keeps several archivers from doing the work of one task twice. Only their efficiency depends on it.
type role struct {
	// isStandby holds from a write that has lost against another archiver until one that succeeds.
	isStandby bool
}

// waitForFailover is called when the task has work. It returns bucket.ErrConflict if the archiver is the
// standby, and another one changes the object at key, which has version, within timeout.
func (r *role) waitForFailover(ctx context.Context, objects bucket.Reader, key string, version bucket.Version, timeout time.Duration) error {
	if !r.isStandby {
		return nil
	}
	if !delay.Sleep(ctx, timeout) {
		return ctx.Err()
	}
	_, current, err := objects.Get(ctx, key, archive.MaxMetadataBytes)
	if err = ignoreError(err, bucket.ErrNotFound); err == nil && current != version {
		return bucket.ErrConflict
	}
	return err
}

// recordOutcome takes the result of the task's work, and returns it.
func (r *role) recordOutcome(err error) error {
	if err == nil || errors.Is(err, bucket.ErrConflict) {
		r.isStandby = err != nil
	}
	return err
}
