package archiver

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// maxAppendedBytes is the size of a slot from which an update rewrites it as one extent. It keeps a slot within archive.MaxPartBytes.
const maxAppendedBytes = archive.MaxPartBytes / 2

// errNotSupplied means that a quorum of nodes has answered, so the failure concerns only one record.
var errNotSupplied = errors.New("the nodes list the evidence, but do not supply it")

// slotUpdate forms the union of a record's slot, the other buckets and the nodes.
type slotUpdate struct {
	event    *verify.Event
	state    client.AuditState
	expected archive.ExpectedEvidence
	// slot is the stored one, or nil.
	slot *archive.Slot

	// own is the content of slot.Extents. isDamaged means that it is not all that slot states.
	own       archive.Salvage
	isDamaged bool
	// stillUnreadable holds the elements of slot.UnreadableExtents that remain so.
	stillUnreadable []archive.Extent
	// union is verified. Its Bundle is nil until a source supplies the claim.
	union archive.Copy
	// fragments holds the copies that are not valid by themselves.
	fragments           []archive.Copy
	hasReadOtherBuckets bool
	isHeldByNode        bool
	isPostponed         bool
}

func (e *packEdit) listStates(ctx context.Context, events []*verify.Event) ([]client.AuditState, error) {
	indexes := make([]uint64, len(events))
	for position, event := range events {
		indexes[position] = event.Certificate.Index
	}
	return e.listAuditStates(ctx, indexes, e.logSize)
}

func (w *writer) listAuditStates(ctx context.Context, indexes []uint64, logSize uint64) ([]client.AuditState, error) {
	if len(indexes) == 0 {
		return nil, nil
	}
	states, err := w.Source.ListAuditStates(ctx, w.committee, indexes, logSize)
	if err != nil {
		return nil, fmt.Errorf("list the ballots from record %d on: %w", indexes[0], err)
	}
	return states, nil
}

// updateSlots adds to the slot of each of events what the sources of the edit's depth have. It removes evidence only
// for an erasure or a horizon that f+1 nodes report. It is idempotent.
func (e *packEdit) updateSlots(ctx context.Context, events []*verify.Event) error {
	updates, err := e.planUpdates(ctx, events)
	if err == nil {
		updates, err = e.applySharedUpdates(ctx, updates)
	}
	if err != nil || len(updates) == 0 {
		return err
	}
	if err := e.readOwnCopies(ctx, updates); err != nil {
		return err
	}
	if e.depth == depthRecent {
		updates = slices.DeleteFunc(updates, func(update *slotUpdate) bool { return update.isDamaged })
	}
	// Filling a bucket from the other one spares the nodes.
	e.readOtherCopies(ctx, updates, func(update *slotUpdate) bool { return update.union.Bundle == nil })
	e.fetchBundles(ctx, updates)
	if updates = slices.DeleteFunc(updates, func(update *slotUpdate) bool { return update.isPostponed }); len(updates) == 0 {
		return nil
	}
	if err := e.restorePolicies(ctx, updates); err != nil {
		return err
	}
	e.mergeFragments(updates)
	if err := e.fetchRationales(ctx, updates); err != nil {
		return err
	}
	e.readOtherCopies(ctx, updates, func(update *slotUpdate) bool {
		described := update.describeUnion()
		return e.depth == depthReadBack || update.isDamaged || described.HasGaps() || described.CheckComplete(update.expected) != nil ||
			update.state.Status == client.AuditMissing
	})
	e.mergeFragments(updates)
	for position, update := range updates {
		if err := e.applyUpdate(ctx, update, len(updates)-position); err != nil {
			return err
		}
		*update = slotUpdate{}
	}
	return nil
}

// planUpdates applies the deletions, and returns the updates of the other records whose slots may gain something.
func (e *packEdit) planUpdates(ctx context.Context, events []*verify.Event) (updates []*slotUpdate, _ error) {
	events = slices.DeleteFunc(events, func(event *verify.Event) bool {
		slot := e.findSlot(event)
		if !archive.HasEvidence(event.Record) {
			if slot == nil || slot.Absence != archive.NotApplicable {
				e.resetSlot(event, archive.NotApplicable)
			}
			return true
		}
		// An earlier edit may have stopped between the deletion of the keys and that of the index's earlier versions.
		e.deletesKeys = e.deletesKeys || slot.IsDeleted()
		return slot.IsDeleted()
	})
	states, err := e.listStates(ctx, events)
	if err != nil {
		return nil, err
	}
	for position, event := range events {
		state := states[position]
		if state.Status == client.AuditDropped || state.Status == client.AuditErased {
			e.deleteSlot(event, state.Status)
			continue
		}
		update := &slotUpdate{event: event, state: state, slot: e.findSlot(event), expected: archive.ExpectedEvidence{
			Ballots: state.Ballots, LateVotesDigest: state.LateVotesDigest, LateBallots: slices.Clone(e.lateBallots[event.Certificate.Index]),
		}}
		if state.LateVotesDigest != (claim.Digest{}) {
			// The digest identifies the newest vote of each replica, which a ballot in an earlier record need not be.
			update.expected.LateBallots = slices.DeleteFunc(update.expected.LateBallots, func(ballot record.LateBallot) bool {
				return (state.Ballots.First|state.Ballots.AfterClose)>>uint(ballot.Replica)&1 != 0
			})
		}
		if e.closeUnchangedTally(update); e.mayGainEvidence(ctx, update) {
			updates = append(updates, update)
		}
	}
	return updates, nil
}

// closeUnchangedTally spares the read of an open slot whose tally has closed with the same votes.
func (e *packEdit) closeUnchangedTally(update *slotUpdate) {
	if slot := update.slot; slot.HasExtents() && slot.IsOpen && update.expected.LateVotesDigest != (claim.Digest{}) {
		slot.IsOpen = false
		slot.IsOpen = slot.CheckComplete(update.expected) != nil
		e.isChanged = e.isChanged || !slot.IsOpen
	}
}

// mayGainEvidence reads no extent.
func (e *packEdit) mayGainEvidence(ctx context.Context, update *slotUpdate) bool {
	slot, status := update.slot, update.state.Status
	switch {
	case e.depth == depthRecent && update.state == client.AuditState{}:
		return false
	case !slot.HasExtents(), e.depth == depthReadBack, e.refersToMissingObject(update.event), e.depth > depthRecent && slot.MissingRationales == nil:
		return true
	case slot.IsOpen && status == client.AuditOpen:
		return false
	case slot.CheckComplete(update.expected) != nil, len(update.expected.LateBallots) > 0 && slot.LateVotesDigest == claim.Digest{}:
		return true
	case e.depth == depthRecent || !slot.HasGaps():
		return false
	case e.depth == depthScrub && (status != client.AuditMissing || !lacksOnlyAbsentRationales(slot)):
		return true
	}
	return e.others.listsMoreEvidence(ctx, update.event.Certificate.Index, slot)
}

// lacksOnlyAbsentRationales reports whether the only gaps of slot are rationales that f+1 nodes could not rebuild.
func lacksOnlyAbsentRationales(slot *archive.Slot) bool {
	return slot.HasExtents() && !slot.IsOpen && slot.MissingRationales != nil && slot.UnreachableVoters|slot.LostVoters == 0 && len(slot.UnreadableExtents) == 0
}

// describeUnion returns the slot that would hold the union, or nil if there is none.
func (u *slotUpdate) describeUnion() *archive.Slot {
	if u.union.Bundle == nil {
		return nil
	}
	described := archive.DescribeBundle(u.union.Bundle, u.union.Slot, u.expected)
	described.IsOpen = described.IsOpen && u.state.Status == client.AuditOpen
	described.LostVoters &^= u.expected.GetLateVoters() & described.Ballots.First
	if described.LateVotesDigest != (claim.Digest{}) {
		described.LostVoters &^= u.state.Ballots.First | u.state.Ballots.AfterClose
	}
	return described
}

// applyUpdate stores the union. remainingCount is the number of updates from this one on.
func (e *packEdit) applyUpdate(ctx context.Context, update *slotUpdate, remainingCount int) error {
	described, stored := update.describeUnion(), update.slot
	isEvicted := update.state.Status == client.AuditMissing
	if described == nil && isEvicted {
		e.recordAbsence(update)
		return nil
	}
	if described != nil && update.state.Status != client.AuditOpen {
		if e.depth == depthRecent {
			if isComplete := described.CheckComplete(update.expected) == nil; !isComplete || isEvicted && update.union.Slot.IsOpen {
				return nil
			}
		} else if err := e.recordLostVoters(update, described); err != nil {
			e.postponeUpdate(err)
			return nil
		}
	}
	// The nodes cannot supply a vote that has followed the eviction unless they can read the slot.
	if err := described.CheckComplete(update.expected); err != nil && (described == nil || !described.IsOpen && (!isEvicted || !update.isDamaged)) {
		claimID, _, _ := update.event.Record.GetHistoryPosition()
		e.postponeUpdate(fmt.Errorf("claim %s of record %d: %w: %w", claimID, update.event.Certificate.Index, errNotSupplied, err))
		return nil
	}
	extent := update.planExtents(described)
	identifySlot(described, update.event, update.union.Bundle)
	if extent != nil {
		if len(described.Extents) == 0 {
			e.reservePart(remainingCount)
		}
		if err := e.addExtent(ctx, update.event, described, extent); err != nil {
			return err
		}
	}
	if !reflect.DeepEqual(described, stored) {
		if described.LostVoters != 0 && (stored == nil || described.LostVoters&^stored.LostVoters != 0) {
			e.lostCount++
		}
		e.pack.Slots[update.event.Certificate.Index], e.isChanged = described, true
	}
	return nil
}

// identifySlot sets the record hash of the slot that describes bundle, and the digest of its late votes if it is open.
func identifySlot(described *archive.Slot, event *verify.Event, bundle *verify.AuditBundle) {
	if described.RecordHash = archive.NewSlot(event.Certificate.Record).RecordHash; described.IsOpen {
		described.LateVotesDigest = evidence.HashLateVotes(bundle.Votes, bundle.SecondVotes, described.Ballots)
	}
}

// recordLostVoters lists in described the votes that the log or a damaged slot names, and that no source has supplied.
func (e *packEdit) recordLostVoters(update *slotUpdate, described *archive.Slot) error {
	named := update.expected.GetLateVoters()
	if update.isDamaged && !update.hasAllStoredVotes() {
		named |= update.slot.Ballots.First
	}
	if decided := update.event.Record.Decision; decided != nil && decided.Timing != nil {
		// The timing has one element for each replica of the decision's membership.
		named &= 1<<len(decided.Timing.BallotMilliseconds) - 1 | update.expected.GetLateVoters()
	}
	lost := named &^ described.Ballots.First &^ described.LostVoters
	// A tally that is closed without the nodes' description may lack votes that nothing names.
	if e.others.err != nil && (lost != 0 || update.state.Status == client.AuditMissing && update.union.Slot.IsOpen) {
		return e.others.err
	}
	described.LostVoters |= lost
	return nil
}

// hasAllStoredVotes reports whether the extents hold every vote that was written to them, so that a further bit of the slot's
// masks is itself the damage. The certificate covers the counted votes, and the slot's digest the late ones.
func (u *slotUpdate) hasAllStoredVotes() bool {
	bundle := u.own.Bundle
	return u.own.IsVerified && u.slot.LateVotesDigest == evidence.HashLateVotes(bundle.Votes, bundle.SecondVotes, record.NewBallotSet(bundle.Votes, bundle.SecondVotes))
}

// planExtents gives described the stored extents that it keeps, and returns the content of a further one, or nil.
func (u *slotUpdate) planExtents(described *archive.Slot) *verify.AuditBundle {
	if missing := *described.MissingRationales; len(u.stillUnreadable) > 0 && (described.LostVoters != 0 || missing.Subtract(u.slot.UnreadableRationales) != missing) {
		described.UnreadableExtents, described.UnreadableRationales = u.slot.UnreadableExtents, u.slot.UnreadableRationales
	}
	if u.isDamaged && described.LacksEvidenceOf(u.slot) {
		if !u.own.IsVerified || len(u.own.UnreadableExtents) > 0 {
			// With the readable ones too, no earlier version of the index has a key of this slot that the current one lacks.
			described.UnreadableExtents = slices.Concat(described.UnreadableExtents, u.slot.Extents)
		}
		described.UnreadableRationales = described.UnreadableRationales.Merge(u.slot.ListRationales())
	}
	if !u.own.IsVerified || u.isDamaged {
		return u.union.Bundle
	}
	added, isSuperset := archive.SubtractBundle(u.union.Bundle, u.own.Bundle)
	if !isSuperset || u.slot.CountBytes() > maxAppendedBytes {
		return u.union.Bundle
	}
	if described.Extents = slices.Clone(u.slot.Extents); added == nil && !u.slot.IsOpen && u.expected.LateVotesDigest == (claim.Digest{}) {
		described.LateVotesDigest = u.slot.LateVotesDigest
	}
	return added
}

// recordAbsence handles a record whose claim no source has supplied.
func (e *packEdit) recordAbsence(update *slotUpdate) {
	switch slot := update.slot; {
	case e.depth == depthRecent, slot != nil && slot.Absence == archive.Lost:
	case e.others.err != nil:
		e.postponeUpdate(e.others.err)
	case slot.HasExtents():
		// The slot keeps its keys, because the operator may restore the object.
		if slot.IsOpen {
			slot.IsOpen, slot.LateVotesDigest, e.isChanged = false, claim.Digest{}, true
		}
		e.unrepairedCount++
	default:
		e.resetSlot(update.event, archive.Lost)
		e.lostCount++
	}
}

// postponeUpdate leaves one slot as it is. The edit stores the others, and then fails.
func (e *packEdit) postponeUpdate(cause error) {
	if e.postponement == nil || errors.Is(e.postponement, errNotSupplied) {
		e.postponement = cause
	}
}
