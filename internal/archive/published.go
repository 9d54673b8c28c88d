package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
)

// FindPublishedView returns the newest checkpoint that a bucket has published in any generation, or nil if it
// provably has none. A bucket without a manifest is an error, because it may be an empty mount point or a wrong prefix.
func FindPublishedView(ctx context.Context, objects bucket.Reader, config *cluster.Config, committee int) (*View, error) {
	return findPublishedView(ctx, objects, config, committee, func(log *Log) (*View, error) { return log.ReadView(ctx) })
}

// AwaitsFirstRecord reports whether the bucket proves that an archiver has opened generation 0 of the committee, and has written no record.
func AwaitsFirstRecord(ctx context.Context, objects bucket.Reader, config *cluster.Config, committee int) bool {
	generations, listErr := ListGenerations(ctx, objects, committee)
	view, err := FindPublishedView(ctx, objects, config, committee)
	// The evidence lies outside the generation's directory, so it shows the deletion of that.
	packs, packsErr := objects.List(ctx, path.Dir(getPackDirectory(committee, 0)), "", 1)
	return errors.Join(listErr, err, packsErr) == nil && view == nil && len(packs) == 0 && slices.Equal(generations, []uint32{0})
}

// FindPublishedCheckpoint is FindPublishedView that reads no epoch certificate which known has, if the keys of known verify
// the checkpoint. Its result therefore does not show that the bucket holds those certificates.
func FindPublishedCheckpoint(ctx context.Context, objects bucket.Reader, config *cluster.Config, committee int, known *epochchain.Chain) (*View, error) {
	return findPublishedView(ctx, objects, config, committee, func(log *Log) (*View, error) {
		if initial := log.chain.Load(); bytes.Equal(initial.EncodedAcceptance, known.EncodedAcceptance) {
			log.chain.Store(known)
			if view, err := log.ReadView(ctx); !errors.Is(err, ErrCorrupt) {
				return view, err
			}
			log.chain.Store(initial)
		}
		return log.ReadView(ctx)
	})
}

func findPublishedView(ctx context.Context, objects bucket.Reader, config *cluster.Config, committee int, readView func(*Log) (*View, error)) (*View, error) {
	generations, err := ListGenerations(ctx, objects, committee)
	if err != nil {
		return nil, err
	} else if len(generations) == 0 {
		return nil, fmt.Errorf("%s: %w, so the bucket holds no archive", GetManifestKey(committee, 0), bucket.ErrNotFound)
	}
	for position, generation := range slices.Backward(generations) {
		log, err := OpenLog(ctx, objects, config, committee, generation)
		if err != nil {
			return nil, err
		}
		view, viewErr := readView(log)
		if !errors.Is(viewErr, bucket.ErrNotFound) {
			return view, viewErr
		}
		if err := log.checkUnpublished(ctx, generations[:position], viewErr); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// checkUnpublished returns nil if the generation's archiver has provably stopped before its first checkpoint, and otherwise
// viewErr. The archiver writes BackfillName before that checkpoint, and deletes the snapshots of earlierGenerations after it.
func (l *Log) checkUnpublished(ctx context.Context, earlierGenerations []uint32, viewErr error) error {
	if hasCheckpoint, err := l.objects.HasObject(ctx, l.GetKey(CheckpointName)); hasCheckpoint || err != nil {
		return errors.Join(viewErr, err)
	}
	if hasBackfill, err := l.objects.HasObject(ctx, l.GetKey(BackfillName)); !hasBackfill {
		return err
	}
	if len(earlierGenerations) > 0 {
		if names, err := l.GetEarlierLog(slices.Max(earlierGenerations)).ListSnapshots(ctx); len(names) > 0 || err != nil {
			return err
		}
	}
	return fmt.Errorf("%w; restore an earlier version of it, or, if it was never written, delete %s", viewErr, l.GetKey(BackfillName))
}
