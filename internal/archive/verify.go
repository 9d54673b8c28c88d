package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
)

const maxConcurrentBundles = 16

// ErrStale means that the archive lacks records that a checkpoint from another source proves.
var ErrStale = errors.New("the archive is stale")

// VerifyRecords reads every bundle and tile of the checkpoint, and fails at the first that is missing or corrupt.
func (v *View) VerifyRecords(ctx context.Context) error {
	err := v.visitBundles(ctx, 0, maxConcurrentBundles, func(context.Context, *Bundle) error { return nil })
	if errors.Is(err, bucket.ErrNotFound) {
		if gap, _, _ := ReadJSON[Backfill](ctx, v.objects, v.GetKey(BackfillName)); gap.NextIndex < gap.EndIndex {
			return fmt.Errorf("%w; the archiver has yet to backfill the records [%d, %d)", err, gap.NextIndex, gap.EndIndex)
		}
	}
	return err
}

// visitBundles calls visit with every verified bundle from the one that holds firstIndex on, in any order.
func (v *View) visitBundles(ctx context.Context, firstIndex uint64, concurrency int, visit func(context.Context, *Bundle) error) error {
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(concurrency)
	for index := GetBundleStart(firstIndex); index < v.Checkpoint.Size && readContext.Err() == nil; index += BundleSize {
		reads.Go(func() error {
			bundle, err := v.ReadBundle(readContext, index)
			if err != nil {
				return err
			}
			return visit(readContext, bundle)
		})
	}
	return errors.Join(reads.Wait(), ctx.Err())
}

// VerifySnapshots reads every snapshot that the bucket's current checkpoint covers, and returns their number.
// It requires one after an accepted loss, because a restore cannot start that generation from genesis.
func (v *View) VerifySnapshots(ctx context.Context) (intactCount int, _ error) {
	names, err := v.ListSnapshots(ctx)
	if err != nil {
		return 0, err
	}
	current, err := v.ReadView(ctx)
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		if name.LogSize > current.Checkpoint.Size {
			continue
		}
		// An archiver deletes a snapshot only after it has written a newer one.
		if _, err := current.readNamedSnapshot(ctx, name); errors.Is(err, bucket.ErrNotFound) {
			if listed, listErr := v.ListSnapshots(ctx); listErr != nil || slices.Contains(listed, name) {
				return 0, errors.Join(err, listErr)
			}
			return v.VerifySnapshots(ctx)
		} else if err != nil {
			return 0, err
		}
		intactCount++
	}
	if intactCount == 0 && v.Generation > 0 {
		return 0, fmt.Errorf("%s: %w: a restore of generation %d needs a snapshot that the checkpoint covers", v.GetKey("snapshots"), ErrIncomplete, v.Generation)
	}
	return intactCount, nil
}

// CheckExtends fails unless the archived log extends the checkpoint in signedNote, which must be of the same committee.
func (v *View) CheckExtends(ctx context.Context, signedNote string) error {
	key := v.GetKey(CheckpointName)
	chain, err := v.ReadFinalChain(ctx)
	if err != nil {
		return err
	}
	known, err := chain.VerifyNote([]byte(signedNote))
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

// ReadFinalChain includes an epoch that begins with the end of the log. No archived checkpoint has needed its keys yet.
func (v *View) ReadFinalChain(ctx context.Context) (*epochchain.Chain, error) {
	last, err := v.ReadRecord(ctx, v.Checkpoint.Size-1)
	if err != nil || last.Record.Epoch == nil {
		return v.GetChain(), err
	}
	last.Certificate.Epochs = nil
	encoded, err := json.Marshal(last.Certificate)
	if err != nil {
		return nil, err
	}
	return v.GetChain().Extend(last.Record.Epoch.Epoch-1, [][]byte{encoded})
}

// HasOrigin reports whether signedNote asserts a checkpoint of the view's committee.
func (v *View) HasOrigin(signedNote string) bool {
	return strings.HasPrefix(signedNote, v.Checkpoint.Origin+"\n")
}
