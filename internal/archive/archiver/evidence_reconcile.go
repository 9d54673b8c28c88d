package archiver

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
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
// The failure of one pack does not stop the others. At depthRecent, it omits the late ballots on the records before delegatedEnd.
func (w *writer) reconcileFollowUps(ctx context.Context, later followUps, depth editDepth, concurrency int) error {
	delegatedEnd := w.delegatedEnd.Load()
	indexesByPack, lateBallots := map[uint64][]uint64{}, map[uint64][]record.LateBallot{}
	for _, event := range later {
		if late := event.Record.LateBallots; late != nil {
			for _, ballot := range late.Ballots {
				lateBallots[ballot.DecisionIndex] = append(lateBallots[ballot.DecisionIndex], ballot)
			}
		}
		indexes, err := w.listChangedIndexes(ctx, event)
		if err != nil {
			return err
		}
		for _, index := range indexes {
			if depth > depthRecent || event.Record.LateBallots == nil || index >= delegatedEnd {
				indexesByPack[archive.GetBundleStart(index)] = append(indexesByPack[archive.GetBundleStart(index)], index)
			}
		}
	}
	var failure stepFailure
	// An author casts its late ballots oldest first, so neighboring packs share their segments.
	err := runLimited(ctx, concurrency, slices.Sorted(maps.Keys(indexesByPack)), func(ctx context.Context, packStart uint64) error {
		indexes := indexesByPack[packStart]
		_, _, err := w.editRange(ctx, slices.Min(indexes), slices.Max(indexes)+1, depth, func(edit *packEdit, events []*verify.Event) error {
			edit.lateBallots, edit.isFollowUp = lateBallots, true
			return edit.updateSlots(ctx, slices.DeleteFunc(events, func(event *verify.Event) bool { return !slices.Contains(indexes, event.Certificate.Index) }))
		})
		failure.addError(w.skipCorruptIndex(err))
		return nil
	})
	return cmp.Or(failure.err, err)
}

// stepFailure keeps the first error of concurrent edits, and prefers any other to a conflict.
type stepFailure struct {
	mutex sync.Mutex
	err   error
}

func (f *stepFailure) addError(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.err == nil || errors.Is(f.err, bucket.ErrConflict) && err != nil {
		f.err = err
	}
}

// readEvents returns the records [first, end).
func (w *writer) readEvents(ctx context.Context, first, end uint64) (events []*verify.Event, _ error) {
	for next := first; next < end; next = first + uint64(len(events)) {
		page, _, err := w.readRecords(ctx, next, int(end-next))
		if err != nil {
			return nil, err
		}
		for position := range page {
			events = append(events, &page[position])
		}
	}
	return events, nil
}

// editRange passes change a copy of the records [first, end) of one pack, and stores the result.
func (w *writer) editRange(ctx context.Context, first, end uint64, depth editDepth, change func(*packEdit, []*verify.Event) error) (*packEdit, []*verify.Event, error) {
	events, err := w.readEvents(ctx, first, end)
	if err != nil {
		return nil, nil, err
	}
	others := &otherPacks{writer: w, recordIndex: first}
	if depth >= depthScrub {
		// A bucket that hangs must not keep the lock from the recent cursor.
		others.listPacks(ctx)
	}
	lock := &w.packLocks[first/archive.BundleSize%uint64(len(w.packLocks))]
	lock.Lock()
	defer lock.Unlock()
	edit, err := w.startEdit(ctx, first, depth, others)
	if errors.Is(err, archive.ErrCorrupt) {
		// change may read the rebuilt slots, whose parts must then exist.
		if err = edit.rebuildIndex(ctx, err); err == nil {
			err = edit.commitIndex(ctx)
		}
		if err == nil {
			edit, err = w.startEdit(ctx, first, depth, others)
		}
	}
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
	_, events, err := w.editRange(ctx, first, end, depthRecent, func(edit *packEdit, events []*verify.Event) error {
		return edit.updateSlots(ctx, slices.DeleteFunc(events, func(event *verify.Event) bool { return edit.findSlot(event) != nil }))
	})
	return end, listFollowUps(events), w.skipCorruptIndex(err)
}

// reconcileComplete archives what the recent cursor has left, and stops at the first open tally.
func (w *writer) reconcileComplete(ctx context.Context, first, end uint64) (uint64, followUps, error) {
	edit, events, err := w.editRange(ctx, first, end, depthComplete, func(edit *packEdit, events []*verify.Event) error {
		events, err := edit.cutAtOpenTally(ctx, events)
		if err != nil {
			return err
		}
		return edit.updateSlots(ctx, slices.DeleteFunc(events, func(event *verify.Event) bool { return !edit.findSlot(event).HasGaps() }))
	})
	if err != nil {
		if err = w.skipCorruptIndex(err); err != nil {
			return first, nil, err
		}
	} else if position := slices.IndexFunc(events, func(event *verify.Event) bool { return edit.findSlot(event).IsOpen }); position >= 0 {
		events = events[:position]
	}
	return first + uint64(len(events)), listFollowUps(events), nil
}

// cutAtOpenTally returns the events before the first open slot if its tally is still open, and otherwise all. While a replica is
// down, every tally stays open until its expiry, and each step would list those of a whole window again.
func (e *packEdit) cutAtOpenTally(ctx context.Context, events []*verify.Event) ([]*verify.Event, error) {
	position := slices.IndexFunc(events, func(event *verify.Event) bool {
		slot := e.findSlot(event)
		return slot != nil && slot.IsOpen
	})
	if position < 0 {
		return events, nil
	}
	states, err := e.listStates(ctx, events[position:position+1])
	if err == nil && states[0].Status == client.AuditOpen {
		events = events[:position]
	}
	return events, err
}

// reconcileRetention deletes the evidence before the retention horizon, and stops at the first record that keeps its own.
func (w *writer) reconcileRetention(ctx context.Context, first, end uint64) (next uint64, _ followUps, err error) {
	// An idle step must be cheap, because the horizon rarely moves.
	if states, err := w.Source.ListAuditStates(ctx, w.committee, []uint64{first}, first+1); err != nil || states[0].Status != client.AuditDropped && states[0].Status != client.AuditErased {
		return first, nil, err
	}
	_, _, err = w.editRange(ctx, first, end, depthComplete, func(edit *packEdit, events []*verify.Event) error {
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
