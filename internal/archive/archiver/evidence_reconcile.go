package archiver

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// followUps holds the records that change the evidence of earlier ones.
type followUps []*verify.Event

func listFollowUps(events []*verify.Event) followUps {
	return slices.DeleteFunc(slices.Clone(events), func(event *verify.Event) bool {
		admin := event.Record.Admin
		return event.Record.LateBallots == nil && (admin == nil || !admin.Applied || admin.Command.Action != record.ActionEraseHistory)
	})
}

// listChangedIndexes returns the records whose evidence an element of followUps changes.
func (w *writer) listChangedIndexes(ctx context.Context, event *verify.Event) (indexes []uint64, err error) {
	if late := event.Record.LateBallots; late != nil {
		for _, ballot := range late.Ballots {
			indexes = append(indexes, ballot.DecisionIndex)
		}
		return indexes, nil
	}
	history, err := w.Source.GetFullHistory(ctx, event.Record.Admin.Command.ClaimID)
	if err != nil {
		return nil, err
	}
	for _, result := range history.Results {
		indexes = append(indexes, result.Certificate.Index)
	}
	for _, resolution := range history.Resolutions {
		indexes = append(indexes, resolution.Certificate.Index)
	}
	return indexes, nil
}

// reconcileFollowUps adds late ballots to the slots of their decisions, and deletes the keys of erased histories.
func (w *writer) reconcileFollowUps(ctx context.Context, later followUps, concurrency int) error {
	indexesByPack, lateVoters := map[uint64][]uint64{}, map[uint64]uint64{}
	for _, event := range later {
		if late := event.Record.LateBallots; late != nil {
			for _, ballot := range late.Ballots {
				lateVoters[ballot.DecisionIndex] |= 1 << ballot.Replica
			}
		}
		indexes, err := w.listChangedIndexes(ctx, event)
		if err != nil {
			return err
		}
		for _, index := range indexes {
			indexesByPack[archive.GetBundleStart(index)] = append(indexesByPack[archive.GetBundleStart(index)], index)
		}
	}
	return runLimited(ctx, concurrency, slices.Collect(maps.Values(indexesByPack)), func(ctx context.Context, indexes []uint64) error {
		_, _, err := w.editRange(ctx, slices.Min(indexes), slices.Max(indexes)+1, func(edit *packEdit, events []*verify.Event) error {
			events = slices.DeleteFunc(events, func(event *verify.Event) bool { return !slices.Contains(indexes, event.Certificate.Index) })
			err := edit.updateSlots(ctx, slices.Clone(events))
			for _, event := range events {
				if slot := edit.findReadableSlot(event); slot != nil && !slot.IsOpen {
					lost := lateVoters[event.Certificate.Index] &^ (slot.Ballots.First | slot.Ballots.AfterClose | slot.LostVoters)
					slot.LostVoters, edit.isChanged = slot.LostVoters|lost, edit.isChanged || lost != 0
				}
			}
			return err
		})
		return err
	})
}

// editRange passes change a copy of the records [first, end) of one pack, and stores the result.
func (w *writer) editRange(ctx context.Context, first, end uint64, change func(*packEdit, []*verify.Event) error) (*packEdit, []*verify.Event, error) {
	var events []*verify.Event
	for next := first; next < end; next = first + uint64(len(events)) {
		page, _, err := w.readRecords(ctx, next, int(end-next))
		if err != nil {
			return nil, nil, err
		}
		for position := range page {
			events = append(events, &page[position])
		}
	}
	lock := &w.packLocks[first/archive.BundleSize%uint64(len(w.packLocks))]
	lock.Lock()
	defer lock.Unlock()
	edit, err := w.startEdit(ctx, first)
	if err == nil {
		err = change(edit, slices.Clone(events))
	}
	if err == nil {
		err = edit.commitIndex(ctx)
	}
	return edit, events, err
}

// reconcileRecent archives the records that have no slot, with the votes that they have so far.
func (w *writer) reconcileRecent(ctx context.Context, first, end uint64) (uint64, followUps, error) {
	_, events, err := w.editRange(ctx, first, end, func(edit *packEdit, events []*verify.Event) error {
		return edit.updateSlots(ctx, slices.DeleteFunc(events, func(event *verify.Event) bool { return edit.findSlot(event) != nil }))
	})
	return end, listFollowUps(events), err
}

// reconcileComplete archives what the recent cursor has left, and stops at the first open tally.
func (w *writer) reconcileComplete(ctx context.Context, first, end uint64) (uint64, followUps, error) {
	edit, events, err := w.editRange(ctx, first, end, func(edit *packEdit, events []*verify.Event) error {
		edit.prefersOtherBuckets = true
		return edit.updateSlots(ctx, slices.DeleteFunc(events, func(event *verify.Event) bool {
			slot := edit.findSlot(event)
			return slot != nil && !slot.IsOpen
		}))
	})
	if err != nil {
		return first, nil, err
	}
	if position := slices.IndexFunc(events, func(event *verify.Event) bool { return edit.findSlot(event).IsOpen }); position >= 0 {
		events = events[:position]
	}
	return first + uint64(len(events)), listFollowUps(events), nil
}

// reconcileRetention deletes the evidence before the retention horizon, and stops at the first record that keeps its own.
func (w *writer) reconcileRetention(ctx context.Context, first, end uint64) (next uint64, _ followUps, err error) {
	// An idle step must be cheap, because the horizon rarely moves.
	if states, err := w.Source.ListAuditStates(ctx, w.committee, []uint64{first}, first+1); err != nil || states[0].Status != client.AuditDropped && states[0].Status != client.AuditErased {
		return first, nil, err
	}
	_, _, err = w.editRange(ctx, first, end, func(edit *packEdit, events []*verify.Event) error {
		states, err := edit.listStates(ctx, events)
		for next = first; next < end && err == nil; next++ {
			event, status := events[next-first], states[next-first].Status
			if status != client.AuditDropped && status != client.AuditErased {
				break
			}
			edit.deleteSlot(event, status)
		}
		return err
	})
	return next, nil, err
}

// repairPack reads the records [first, end) from the cluster only if their index or its objects lack anything.
func (w *writer) repairPack(ctx context.Context, first, end uint64) (wasDamaged bool, _ error) {
	pack, err := w.evidence.OpenPack(ctx, first)
	if err != nil {
		return false, err
	}
	missingParts, missingPolicies := map[string]bool{}, map[claim.Digest]bool{}
	for _, name := range pack.ListParts() {
		if exists, err := w.objects.HasObject(ctx, pack.GetPartKey(name)); err != nil {
			return false, err
		} else if !exists {
			missingParts[name] = true
		}
	}
	for _, digest := range pack.Policies {
		if exists, err := w.objects.HasObject(ctx, archive.GetPolicyKey(w.committee, digest)); err != nil {
			return false, err
		} else if !exists {
			missingPolicies[digest] = true
		}
	}
	isIncomplete := func(slot *archive.Slot) bool {
		return slot == nil || slot.IsOpen || slot.Absence == archive.Lost || slot.UnreachableVoters != 0
	}
	wasDamaged = len(missingParts)+len(missingPolicies) > 0
	for index := first; index < end; index++ {
		wasDamaged = wasDamaged || isIncomplete(pack.Slots[index])
	}
	if !wasDamaged {
		return false, nil
	}
	edit, _, err := w.editRange(ctx, first, end, func(edit *packEdit, events []*verify.Event) error {
		edit.prefersOtherBuckets, edit.missingParts = true, missingParts
		return edit.updateSlots(ctx, slices.DeleteFunc(events, func(event *verify.Event) bool {
			slot, decided := edit.findSlot(event), event.Record.Decision
			if slot != nil && slices.ContainsFunc(slot.Extents, func(extent archive.Extent) bool {
				return missingParts[extent.Part] || missingParts[extent.Dictionary] || decided != nil && missingPolicies[decided.PolicyDigest]
			}) {
				edit.unreadable[event.Certificate.Index] = true
				return false
			}
			return !isIncomplete(slot)
		}))
	})
	if err == nil && len(edit.unreadable) > 0 {
		err = fmt.Errorf("%s: an object with the evidence of %d records is missing, and neither the nodes nor another bucket have them", pack.GetIndexKey(), len(edit.unreadable))
	}
	return true, err
}
