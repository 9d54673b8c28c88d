package archiver

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/record"
)

// extentChain holds the extents that one update appends. Each is for the slot that its predecessors leave, so a bucket repeats
// the steps of the other one, whatever the states at the times of its own edits.
type extentChain struct {
	update  *slotUpdate
	extents []*borrowedExtent
	// next is update with the slot that has the extents.
	next slotUpdate
}

// addExtent reports whether the slot has gained a ballot.
func (c *extentChain) addExtent(extent *borrowedExtent) bool {
	slot, stored := *extent.slot, c.next.slot
	if stored != nil {
		slot.Extents = slices.Clone(stored.Extents)
	}
	if extent.part != nil {
		slot.Extents = append(slot.Extents, extent.location)
	}
	c.extents, c.next.slot = append(c.extents, extent), &slot
	return stored == nil || slot.Ballots.Subtract(stored.Ballots) != record.BallotSet{}
}

// applySharedUpdates applies the updates of a cursor or a follow-up that need only the nodes, and returns the others. Their
// extents are built once for all buckets, and no stored extent is read.
func (e *packEdit) applySharedUpdates(ctx context.Context, updates []*slotUpdate) (remaining []*slotUpdate, _ error) {
	var pending, finished []*extentChain
	for _, update := range updates {
		if (e.depth <= depthComplete || e.isFollowUp && update.slot != nil) && update.needsOnlyNodes() && !e.prefersOtherBucket(ctx, update) {
			pending = append(pending, &extentChain{update: update, next: *update})
		} else {
			remaining = append(remaining, update)
		}
	}
	for len(pending) > 0 {
		var nextUpdates []*slotUpdate
		for _, chain := range pending {
			nextUpdates = append(nextUpdates, &chain.next)
		}
		extents, err := e.extents.getExtents(ctx, e, nextUpdates)
		if err != nil {
			return nil, err
		}
		var unfinished []*extentChain
		for position, chain := range pending {
			switch extent := extents[position]; {
			case extent.err != nil:
				e.postponeUpdate(extent.err)
			case e.acceptsSlot(ctx, chain.update, extent.slot):
				chain.addExtent(extent)
				finished = append(finished, chain)
			case extent.slot != nil && chain.addExtent(extent) && chain.next.needsOnlyNodes():
				unfinished = append(unfinished, chain)
			default:
				remaining = append(remaining, chain.update)
			}
		}
		pending = unfinished
	}
	return remaining, e.applyChains(ctx, finished)
}

// applyChains stores the slots of chains, and a range of each shared part that has their extents.
func (e *packEdit) applyChains(ctx context.Context, chains []*extentChain) error {
	type addedExtent struct {
		*borrowedExtent
		inSlot *archive.Extent
	}
	// added holds, for each shared part, the new extents that are in it.
	added := map[*[]byte][]addedExtent{}
	for _, chain := range chains {
		event, slot := chain.update.event, chain.next.slot
		position := len(slot.Extents)
		for _, extent := range slices.Backward(chain.extents) {
			if extent.part != nil {
				position--
				location := &slot.Extents[position]
				location.Dictionary, added[extent.part] = e.createDictionary(extent.dictionary), append(added[extent.part], addedExtent{extent, location})
			}
			if err := e.createPolicy(ctx, event, extent.policy); err != nil {
				return err
			}
		}
		e.pack.Slots[event.Certificate.Index], e.isChanged, e.sharedExtents = slot, true, append(e.sharedExtents, chain.extents...)
	}
	for part, extents := range added {
		slices.SortFunc(extents, func(left, right addedExtent) int { return cmp.Compare(left.location.Offset, right.location.Offset) })
		// An extent between two of extents is harmless, because only an index can hold its key.
		name, first, last := rand.Text(), extents[0].location, extents[len(extents)-1].location
		e.addPart(name, (*part)[first.Offset:last.Offset+last.Length])
		stored := storedExtent{bucketName: e.bucketName, partKey: e.pack.GetPartKey(name)}
		for _, extent := range extents {
			stored.offset = extent.location.Offset - first.Offset
			extent.stored, extent.inSlot.Part, extent.inSlot.Offset = stored, name, stored.offset
		}
	}
	return nil
}

// prefersOtherBucket reports whether the complete cursor can spare the nodes by filling an absent slot from another bucket.
func (e *packEdit) prefersOtherBucket(ctx context.Context, update *slotUpdate) bool {
	return e.depth == depthComplete && update.slot == nil && !e.extents.hasExtent(e.getExtentKey(update)) &&
		slices.ContainsFunc(e.others.listPacks(ctx), func(pack *archive.Pack) bool {
			return pack.FindSlot(update.event.Certificate.Index, update.event.Certificate.Record).HasExtents()
		})
}

// acceptsSlot reports whether built, which may be nil or describe another state, has all that the edit's sources list.
// An open slot need not, because the complete cursor does not pass it.
func (e *packEdit) acceptsSlot(ctx context.Context, update *slotUpdate, built *archive.Slot) bool {
	if built == nil || built.IsOpen {
		return built != nil
	}
	expected := update.expected
	if built.LateVotesDigest != (claim.Digest{}) && built.Ballots.Subtract(expected.Ballots) != (record.BallotSet{}) {
		// A closed tally only gains ballots, so built has the digest of a later state.
		expected.LateVotesDigest = built.LateVotesDigest
	}
	return built.CheckComplete(expected) == nil &&
		(e.depth == depthRecent || !built.HasGaps() || !e.others.listsMoreEvidence(ctx, update.event.Certificate.Index, built))
}
