package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

// CheckBackfill returns nil if the archiver has uploaded every record under the checkpoint, in this generation or in one that
// readers inherit tiles from. It fails with bucket.ErrNotFound if it has not. The number of its reads does not grow with the log.
func (v *View) CheckBackfill(ctx context.Context) error {
	gap, _, err := ReadJSON[Backfill](ctx, v.objects, v.GetKey(BackfillName))
	if acceptance := v.GetChain().Acceptance; err == nil && acceptance != nil {
		for generation := int(acceptance.GetInheritedGeneration()); generation >= 0 && err == nil && gap.NextIndex < gap.EndIndex; generation-- {
			gap, err = v.subtractInherited(ctx, gap, v.GetEarlierLog(uint32(generation)))
		}
	}
	if err == nil && gap.NextIndex < gap.EndIndex {
		return fmt.Errorf("the archiver has yet to backfill the records [%d, %d), so %w", gap.NextIndex, gap.EndIndex, bucket.ErrNotFound)
	}
	return err
}

// subtractInherited returns a part of gap outside of which earlier has the tiles.
func (v *View) subtractInherited(ctx context.Context, gap Backfill, earlier *Log) (Backfill, error) {
	note, _, err := v.objects.Get(ctx, earlier.GetKey(CheckpointName), MaxMetadataBytes)
	var earlierGap Backfill
	if err == nil {
		earlierGap, _, err = ReadJSON[Backfill](ctx, v.objects, earlier.GetKey(BackfillName))
	}
	if errors.Is(err, bucket.ErrNotFound) {
		return gap, nil
	} else if err != nil {
		return gap, err
	}
	if ended, err := checkpoint.ParseUnverified(note); err != nil || ended.Size < gap.EndIndex {
		return gap, err
	}
	// The earlier generation may have archived the other side of a fork.
	if _, err := v.ReadBundle(ctx, gap.EndIndex-1); err != nil {
		return gap, err
	}
	return Backfill{NextIndex: max(gap.NextIndex, earlierGap.NextIndex), EndIndex: min(gap.EndIndex, earlierGap.EndIndex)}, nil
}
