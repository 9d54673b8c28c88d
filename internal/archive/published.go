package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// FindPublishedView returns the newest checkpoint that a bucket has published in any generation, or nil if it
// provably has none. A bucket without a manifest is an error, because it may be an empty mount point or a wrong prefix.
func FindPublishedView(ctx context.Context, objects bucket.Reader, config *cluster.Config, committee int) (*View, error) {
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
		view, viewErr := log.ReadView(ctx)
		if !errors.Is(viewErr, bucket.ErrNotFound) {
			return view, viewErr
		}
		if isUnpublished, err := log.isUnpublished(ctx, generations[:position]); !isUnpublished {
			return nil, errors.Join(viewErr, err)
		}
	}
	return nil, nil
}

// isUnpublished tells a generation whose archiver has stopped before its first checkpoint from one that has lost it.
// The archiver writes BackfillName before that checkpoint, and deletes the snapshots of earlierGenerations after it.
func (l *Log) isUnpublished(ctx context.Context, earlierGenerations []uint32) (bool, error) {
	if hasCheckpoint, err := l.objects.HasObject(ctx, l.GetKey(CheckpointName)); hasCheckpoint || err != nil {
		return false, err
	}
	if hasBackfill, err := l.objects.HasObject(ctx, l.GetKey(BackfillName)); !hasBackfill || len(earlierGenerations) == 0 {
		return !hasBackfill && err == nil, err
	}
	names, err := l.GetEarlierLog(slices.Max(earlierGenerations)).ListSnapshots(ctx)
	return len(names) > 0 && err == nil, err
}
