package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/verify"
)

// corruptIndexTask labels the error counter of the packs that a cursor has passed because their index is corrupt.
const corruptIndexTask = "corrupt_index"

// errCorruptIndex means that an edit has left a corrupt index as it is.
var errCorruptIndex = errors.New("restore the index, or delete it to accept the loss")

// rebuildIndex fills the empty pack of an edit whose stored index is corrupt. That index may hold the only keys of some
// evidence, so it fails unless every slot is without gaps, or a copy of one in another bucket.
func (e *packEdit) rebuildIndex(ctx context.Context, corruption error) error {
	if e.depth == depthRecent {
		return fmt.Errorf("%w; %w unless the archiver rebuilds it", corruption, errCorruptIndex)
	}
	first := archive.GetBundleStart(e.firstIndex)
	events, err := e.readEvents(ctx, first, min(first+archive.BundleSize, e.logSize))
	if err == nil {
		err = e.updateSlots(ctx, slices.Clone(events))
		err = cmp.Or(err, e.postponement)
	}
	if err == nil && slices.ContainsFunc(events, func(event *verify.Event) bool { return e.mayLackStoredEvidence(ctx, event) }) {
		err = fmt.Errorf("%w; neither the nodes nor another bucket have all of its evidence, so %w", corruption, errCorruptIndex)
	}
	if err != nil {
		_ = e.deleteUnusedParts(ctx, e.writtenParts, nil) // A remaining part is only a waste of space.
	}
	return err
}

func (e *packEdit) mayLackStoredEvidence(ctx context.Context, event *verify.Event) bool {
	slot := *e.findSlot(event)
	slot.IsOpen = false
	return slot.HasGaps() && !slices.ContainsFunc(e.others.listPacks(ctx), func(pack *archive.Pack) bool {
		other := pack.FindSlot(event.Certificate.Index, event.Certificate.Record)
		return other.HasExtents() && !slot.LacksEvidenceOf(other)
	})
}

// skipCorruptIndex reports errCorruptIndex and returns nil for it, so that one pack stops no cursor. The scrub repeats the report.
func (w *writer) skipCorruptIndex(err error) error {
	if !errors.Is(err, errCorruptIndex) {
		return err
	}
	w.reportFailure(corruptIndexTask, err)
	return nil
}
