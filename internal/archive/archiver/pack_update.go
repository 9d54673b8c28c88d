package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// slotUpdate is a record for which the nodes may have something that its slot lacks.
type slotUpdate struct {
	event  *verify.Event
	state  client.AuditState
	bundle *verify.AuditBundle
}

func (e *packEdit) listStates(ctx context.Context, events []*verify.Event) ([]client.AuditState, error) {
	if len(events) == 0 {
		return nil, nil
	}
	indexes := make([]uint64, len(events))
	for position, event := range events {
		indexes[position] = event.Certificate.Index
	}
	states, err := e.Source.ListAuditStates(ctx, e.committee, indexes, e.logSize)
	if err != nil {
		return nil, fmt.Errorf("list the ballots from record %d on: %w", indexes[0], err)
	}
	return states, nil
}

// findReadableSlot returns nil unless event has a slot with evidence.
func (e *packEdit) findReadableSlot(event *verify.Event) *archive.Slot {
	if slot := e.findSlot(event); slot != nil && slot.Absence == "" && !e.unreadable[event.Certificate.Index] {
		return slot
	}
	return nil
}

// updateSlots gives each of events a slot with everything that the nodes or the other buckets have. It is idempotent.
func (e *packEdit) updateSlots(ctx context.Context, events []*verify.Event) error {
	events = slices.DeleteFunc(events, func(event *verify.Event) bool {
		if !archive.HasEvidence(event.Record) {
			e.resetSlot(event, archive.NotApplicable)
			return true
		}
		// An earlier edit may have stopped between the deletion of the keys and that of the index's earlier versions.
		e.deletesKeys = e.deletesKeys || e.findSlot(event).IsDeleted()
		return e.findSlot(event).IsDeleted()
	})
	states, err := e.listStates(ctx, events)
	if err != nil {
		return err
	}
	var (
		updates []*slotUpdate
		others  = otherPacks{edit: e}
	)
	for position, event := range events {
		state := states[position]
		if state.Status == client.AuditDropped || state.Status == client.AuditErased {
			e.deleteSlot(event, state.Status)
			continue
		}
		if isMissing := state.Status == client.AuditMissing; e.findReadableSlot(event) == nil && (isMissing || e.prefersOtherBuckets) {
			// A failure of another bucket matters only if the evidence would otherwise count as lost.
			if err := others.copyEvidence(ctx, event); err != nil && (isMissing || !errors.Is(err, errOtherBucket)) {
				return err
			}
		}
		slot := e.findReadableSlot(event)
		if slot == nil || slot.UnreachableVoters != 0 || state.Ballots.Subtract(slot.Ballots) != (record.BallotSet{}) {
			updates = append(updates, &slotUpdate{event: event, state: state})
		} else if slot.IsOpen && state.Status != client.AuditOpen {
			slot.IsOpen, e.isChanged = false, true
		}
	}
	if len(updates) == 0 {
		return nil
	}
	if err := e.fetchBundles(ctx, updates); err != nil {
		return err
	}
	e.part = slices.Grow(e.part, len(updates)*typicalExtentBytes)
	for _, update := range updates {
		if err := e.applyUpdate(ctx, update); err != nil {
			return err
		}
		update.bundle = nil
	}
	return nil
}

// fetchBundles sets the bundle of each update that the nodes have. It leaves out what the slot already holds.
func (e *packEdit) fetchBundles(ctx context.Context, updates []*slotUpdate) error {
	requests := make([]client.AuditRequest, len(updates))
	for position, update := range updates {
		requests[position] = client.AuditRequest{Event: update.event, Ballots: update.state.Ballots}
	}
	bundles, err := e.Source.FetchAudits(ctx, e.committee, requests)
	if err != nil {
		return fmt.Errorf("fetch the votes from record %d on: %w", updates[0].event.Certificate.Index, err)
	}
	var votes []*verify.AuditVote
	for position, bundle := range bundles {
		update := updates[position]
		if bundle == nil {
			continue
		}
		if slot := e.findReadableSlot(update.event); slot != nil {
			replaced := update.state.Ballots.Subtract(slot.Ballots).AfterClose | slot.UnreachableVoters
			bundle = &verify.AuditBundle{
				Votes: removeVotes(bundle.Votes, (slot.Ballots.First|slot.Ballots.AfterClose)&^replaced), SecondVotes: removeVotes(bundle.SecondVotes, slot.Ballots.Second&^slot.UnreachableVoters),
			}
		}
		update.bundle, votes = bundle, append(votes, bundle.ListBallots()...)
	}
	if err := e.rationales.FillRationales(ctx, votes); err != nil {
		return fmt.Errorf("fetch the rationales from record %d on: %w", updates[0].event.Certificate.Index, err)
	}
	return nil
}

func removeVotes(votes []verify.AuditVote, replicaMask uint64) []verify.AuditVote {
	return slices.DeleteFunc(votes, func(vote verify.AuditVote) bool { return replicaMask>>vote.Replica&1 != 0 })
}

func (e *packEdit) applyUpdate(ctx context.Context, update *slotUpdate) error {
	event, bundle, slot := update.event, update.bundle, e.findReadableSlot(update.event)
	switch {
	case bundle == nil && update.state.Status != client.AuditMissing:
		return fmt.Errorf("the nodes list the evidence of record %d, but do not supply it", event.Certificate.Index)
	case bundle == nil && slot != nil:
		slot.IsOpen, slot.UnreachableVoters, e.isChanged = false, 0, true
		return nil
	case bundle == nil:
		// An unreadable slot keeps its keys, because the operator may restore the missing object.
		if e.findSlot(event) == nil {
			e.resetSlot(event, archive.Lost)
			e.lostCount++
		}
		return nil
	case slot == nil:
		slot = e.resetSlot(event, "")
	}
	previous := *slot
	slot.Ballots = slot.Ballots.Merge(update.state.Ballots).Merge(record.NewBallotSet(bundle.Votes, bundle.SecondVotes))
	slot.IsOpen, slot.UnreachableVoters = update.state.Status == client.AuditOpen, 0
	isNeeded := len(slot.Extents) == 0 || slot.Ballots != previous.Ballots
	for _, vote := range bundle.ListBallots() {
		if vote.RationaleUnreachable {
			slot.UnreachableVoters |= 1 << vote.Replica
		}
		isNeeded = isNeeded || vote.Rationale != nil || vote.RationaleBytes != nil
	}
	if e.isChanged = e.isChanged || slot.IsOpen != previous.IsOpen || slot.UnreachableVoters != previous.UnreachableVoters; !isNeeded {
		return nil
	}
	return e.addExtent(ctx, slot, bundle)
}

var errOtherBucket = errors.New("another bucket has failed")

// otherPacks opens the edit's pack in the other buckets when it is first needed.
type otherPacks struct {
	edit     *packEdit
	packs    []*archive.Pack
	isOpened bool
	err      error
}

func (o *otherPacks) openPacks(ctx context.Context) error {
	for _, url := range o.edit.otherURLs {
		objects, err := o.edit.OpenBucket(url)
		if err != nil {
			return err
		}
		pack, err := archive.NewEvidenceReader(objects, o.edit.committee).OpenPack(ctx, o.edit.firstIndex)
		if err != nil {
			return err
		}
		o.packs = append(o.packs, pack)
	}
	return nil
}

// copyEvidence replaces the slot of event with a verified copy from another bucket, if one has the evidence.
func (o *otherPacks) copyEvidence(ctx context.Context, event *verify.Event) error {
	if !o.isOpened {
		o.isOpened, o.err = true, o.openPacks(ctx)
	}
	for _, pack := range o.packs {
		source := pack.FindSlot(event.Certificate.Index, event.Certificate.Record)
		if source == nil || source.Absence != "" || o.err != nil {
			continue
		}
		bundle, err := pack.ReadAudit(ctx, event.Certificate.Index, event.Certificate.Record)
		if err == nil {
			if err = o.edit.log.GetVerifier().VerifyRecordAudit(event, bundle); err != nil {
				return fmt.Errorf("%w: record %d: %w", errOtherBucket, event.Certificate.Index, err)
			}
			slot := o.edit.resetSlot(event, "")
			slot.Ballots, slot.IsOpen, slot.UnreachableVoters = source.Ballots, source.IsOpen, source.UnreachableVoters
			return o.edit.addExtent(ctx, slot, bundle)
		}
		if !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, archive.ErrCorrupt) {
			o.err = err
		}
	}
	if o.err != nil {
		return fmt.Errorf("%w: %w", errOtherBucket, o.err)
	}
	return nil
}
