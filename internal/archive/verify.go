package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

const maxConcurrentBundles = 16

// ErrStale means that the archive lacks records that a checkpoint from another source proves.
var ErrStale = errors.New("the archive is stale")

// VerifyRecords reads every bundle and tile of the checkpoint, and fails at the first that is missing or corrupt.
func (v *View) VerifyRecords(ctx context.Context) error {
	err := v.visitBundles(ctx, maxConcurrentBundles, func(context.Context, *Bundle) error { return nil })
	if errors.Is(err, bucket.ErrNotFound) {
		if gap, _, _ := ReadJSON[Backfill](ctx, v.objects, v.GetKey(BackfillName)); gap.NextIndex < gap.EndIndex {
			return fmt.Errorf("%w; the archiver has yet to backfill the records [%d, %d)", err, gap.NextIndex, gap.EndIndex)
		}
	}
	return err
}

// CheckExtends fails unless the archived log extends the checkpoint in signedNote, which must be of the same committee.
func (v *View) CheckExtends(ctx context.Context, signedNote string) error {
	key := v.GetKey(CheckpointName)
	known, err := v.chain.Load().VerifyNote([]byte(signedNote))
	switch {
	case err != nil:
		return fmt.Errorf("the given checkpoint is invalid, or %s is stale: %w", key, err)
	case known.Size > v.Checkpoint.Size:
		return fmt.Errorf("%s: %w: it covers %d of at least %d records", key, ErrStale, v.Checkpoint.Size, known.Size)
	case known.Size == 0:
		return nil
	}
	root, err := v.ComputeRoot(ctx, known.Size)
	if err == nil && root != known.Root {
		return fmt.Errorf("%s: the first %d records differ from those of the given checkpoint, which proves a fork", key, known.Size)
	}
	return err
}

// HasOrigin reports whether signedNote asserts a checkpoint of the view's committee.
func (v *View) HasOrigin(signedNote string) bool {
	return strings.HasPrefix(signedNote, v.Checkpoint.Origin+"\n")
}
