package archiver

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/lorvane/quorate/internal/archive"
)

// applySharedUpdates applies the updates of a cursor that need only the nodes, and returns the others. Their extents are
// built once for all buckets, and no stored extent is read.
func (e *packEdit) applySharedUpdates(ctx context.Context, updates []*slotUpdate) (remaining []*slotUpdate, _ error) {
	var selected []*slotUpdate
	for _, update := range updates {
		if e.depth <= depthComplete && update.needsOnlyNodes() && !e.prefersOtherBucket(ctx, update) {
			selected = append(selected, update)
		} else {
			remaining = append(remaining, update)
		}
	}
	if len(selected) == 0 {
		return remaining, nil
	}
	extents, err := e.extents.getExtents(ctx, e, selected)
	if err != nil {
		return nil, err
	}
	type addedExtent struct {
		*borrowedExtent
		inSlot *archive.Extent
	}
	// added holds, for each shared part, the new extents that are in it.
	added := map[*[]byte][]addedExtent{}
	for position, update := range selected {
		switch extent := extents[position]; {
		case extent.err != nil:
			e.postponeUpdate(extent.err)
		case !e.acceptsSlot(ctx, update, extent.slot):
			remaining = append(remaining, update)
		default:
			slot := *extent.slot
			if update.slot != nil {
				slot.Extents = slices.Clone(update.slot.Extents)
			}
			if extent.part != nil {
				slot.Extents = append(slot.Extents, extent.location)
				location := &slot.Extents[len(slot.Extents)-1]
				location.Dictionary, added[extent.part] = e.createDictionary(extent.dictionary), append(added[extent.part], addedExtent{extent, location})
			}
			if err := e.createPolicy(ctx, update.event, extent.policy); err != nil {
				return nil, err
			}
			e.pack.Slots[update.event.Certificate.Index], e.isChanged, e.sharedExtents = &slot, true, append(e.sharedExtents, extent)
		}
	}
	for part, extents := range added {
		// An extent between two of extents is harmless, because only an index can hold its key.
		name, first, last := rand.Text(), extents[0].location, extents[len(extents)-1].location
		e.addPart(name, (*part)[first.Offset:last.Offset+last.Length])
		stored := storedExtent{bucketName: e.bucketName, partKey: e.pack.GetPartKey(name)}
		for _, extent := range extents {
			stored.offset = extent.location.Offset - first.Offset
			extent.stored, extent.inSlot.Part, extent.inSlot.Offset = stored, name, stored.offset
		}
	}
	return remaining, nil
}

// prefersOtherBucket reports whether the complete cursor can spare the nodes by filling an absent slot from another bucket.
func (e *packEdit) prefersOtherBucket(ctx context.Context, update *slotUpdate) bool {
	return e.depth == depthComplete && update.slot == nil && !e.extents.hasExtent(e.getExtentKey(update)) &&
		slices.ContainsFunc(e.others.listPacks(ctx), func(pack *archive.Pack) bool {
			return pack.FindSlot(update.event.Certificate.Index, update.event.Certificate.Record).HasExtents()
		})
}

// acceptsSlot reports whether built, which may be nil or describe an earlier state, has all that the edit's sources list.
// An open slot need not, because the complete cursor does not pass it.
func (e *packEdit) acceptsSlot(ctx context.Context, update *slotUpdate, built *archive.Slot) bool {
	if built == nil || built.IsOpen {
		return built != nil
	}
	return built.CheckComplete(update.expected) == nil &&
		(e.depth == depthRecent || !built.HasGaps() || !e.others.listsMoreEvidence(ctx, update.event.Certificate.Index, built))
}
