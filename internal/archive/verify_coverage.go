package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

// ErrListsLosses means that a bucket covers the dropped ones, but lacks evidence. A dropped bucket that lacks it too proves nothing:
// the archiver may have filled an empty mount point in its place.
var ErrListsLosses = errors.New("the bucket lists claims, votes or rationales as lost")

// VerifyCovers reads the whole bucket back, and returns nil only if the deletion of the dropped buckets would lose nothing of
// the first recordCount records. It fails with ErrIncomplete if a running archiver may yet change that, and with ErrListsLosses only if nothing else fails.
func (v *View) VerifyCovers(ctx context.Context, recordCount uint64, dropped ...bucket.Reader) error {
	completeCount, err := ReadCursor(ctx, v.objects, v.Committee, v.Generation, CompleteCursor)
	if err != nil {
		return err
	}
	gap, _, err := ReadJSON[Backfill](ctx, v.objects, v.GetKey(BackfillName))
	if err != nil && !IsDamage(err) {
		return err
	}
	if gap.NextIndex < gap.EndIndex {
		completeCount = min(completeCount, gap.NextIndex)
	}
	if completeCount = min(completeCount, v.Checkpoint.Size); completeCount < recordCount {
		return fmt.Errorf("%w: the bucket has %d of %d records with their claims", ErrIncomplete, completeCount, recordCount)
	}
	if _, err := v.VerifySnapshots(ctx); err != nil {
		return err
	}
	summary, err := v.verifyEvidence(ctx, func(ctx context.Context, records []checkedRecord) error {
		records = slices.DeleteFunc(records, func(checked checkedRecord) bool { return checked.event.Certificate.Index >= recordCount })
		for _, objects := range dropped {
			if err := v.comparePack(ctx, records, objects); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && summary.LostCount > 0 {
		return fmt.Errorf("%w in %d records", ErrListsLosses, summary.LostCount)
	}
	return err
}

// comparePack fails if dropped has evidence that the records of one pack lack. A failure of dropped matters only if they have gaps.
func (v *View) comparePack(ctx context.Context, records []checkedRecord, dropped bucket.Reader) error {
	if len(records) == 0 {
		return nil
	}
	pack, err := NewEvidenceReader(dropped, v.Committee).OpenPack(ctx, records[0].event.Certificate.Index)
	if err == nil && pack.Version == bucket.Absent && slices.ContainsFunc(records, func(checked checkedRecord) bool { return checked.isLost }) {
		// An empty mount point does not prove that the bucket has nothing.
		if generations, listErr := ListGenerations(ctx, dropped, v.Committee); listErr != nil {
			err = listErr
		} else if len(generations) == 0 {
			err = fmt.Errorf("%s: %w", GetManifestKey(v.Committee, v.Generation), bucket.ErrNotFound)
		}
	}
	for _, checked := range records {
		index := checked.event.Certificate.Index
		if err != nil {
			if checked.isLost || checked.Slot.HasGaps() {
				return fmt.Errorf("the bucket lacks evidence of record %d, which the dropped one may have: %w", index, err)
			}
			continue
		}
		slot := pack.FindSlot(index, checked.event.Certificate.Record)
		if !checked.Slot.LacksEvidenceOf(slot) {
			continue
		}
		other, err := pack.SalvageExtents(ctx, v.verifier, checked.event, slot.Extents)
		if err != nil {
			return fmt.Errorf("the bucket lacks evidence of record %d that the dropped one lists: %w", index, err)
		}
		if v.addsEvidence(checked, other) {
			return fmt.Errorf("%w: only the dropped bucket has a claim, a vote or a rationale of record %d", ErrIncomplete, index)
		}
	}
	return nil
}

func (v *View) addsEvidence(checked checkedRecord, other Salvage) bool {
	if checked.Bundle == nil || other.Bundle == nil {
		return other.Bundle != nil
	}
	added, _ := SubtractBundle(MergeCopies(v.verifier, checked.event, ExpectedEvidence{}, checked.Copy, other.Copy).Bundle, checked.Bundle)
	return added != nil
}
