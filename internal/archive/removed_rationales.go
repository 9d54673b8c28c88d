package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/record"
)

// ErrRationaleRemoved means that an earlier version of an index has a rationale that the current one lacks.
var ErrRationaleRemoved = errors.New("a rationale was removed")

// CheckEarlierVersions fails with ErrRationaleRemoved if an earlier version of the index lists a rationale that one of slots, which
// describe the pack's current content, lacks. The current objects cannot tell such a rationale from one that its author has withheld.
// It sends no request unless a slot lacks a rationale.
func (p *Pack) CheckEarlierVersions(ctx context.Context, slots map[uint64]*Slot) (removalErr error) {
	missing := map[uint64]record.BallotSet{}
	for recordIndex, slot := range slots {
		// A damaged slot already counts as lost.
		if stored := p.Slots[recordIndex]; slot != nil && slot.getMissingRationales() != (record.BallotSet{}) && stored.HasExtents() && len(stored.UnreadableExtents) == 0 {
			missing[recordIndex] = slot.getMissingRationales()
		}
	}
	if len(missing) == 0 {
		return nil
	}
	err := p.reader.objects.VisitEarlierVersions(ctx, p.GetIndexKey(), MaxMetadataBytes, func(versionID string, content []byte) {
		var earlier Index
		if removalErr != nil || json.Unmarshal(content, &earlier) != nil {
			return
		}
		for recordIndex, ballots := range missing {
			// An open slot can hold a late vote that a faulty replica has signed and never ordered.
			slot := earlier.Slots[recordIndex]
			if slot.HasExtents() && !slot.IsOpen && slot.MissingRationales != nil && bytes.Equal(slot.RecordHash, p.Slots[recordIndex].RecordHash) &&
				ballots.Subtract(slot.ListRationales()) != ballots {
				removalErr = fmt.Errorf("%s: %w from record %d; restore version %s of that object", p.GetIndexKey(), ErrRationaleRemoved, recordIndex, versionID)
			}
		}
	})
	return cmp.Or(removalErr, err)
}
