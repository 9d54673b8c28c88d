package archiver

import (
	"context"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/verify"
)

// minPrefetchSlotCount is the number of slots from which one read of each part costs less than one of each extent.
const minPrefetchSlotCount = 64

// mergeCopy adds a copy to the union. Unless isVerified, it waits as a fragment for a verified one.
func (e *packEdit) mergeCopy(update *slotUpdate, added archive.Copy, isVerified bool) {
	switch {
	case added.Bundle == nil:
	case update.union.Bundle != nil:
		update.union = archive.MergeCopies(e.Source.GetVerifier(), update.event, update.expected, update.union, added)
	case isVerified:
		update.union = added
	default:
		update.fragments = append(update.fragments, added)
	}
}

func (e *packEdit) mergeFragments(updates []*slotUpdate) {
	for _, update := range updates {
		fragments := update.fragments
		update.fragments = nil
		for _, fragment := range fragments {
			e.mergeCopy(update, fragment, false)
		}
	}
}

// salvageSlots calls read concurrently for updates, whose slots in pack it needs.
func salvageSlots(ctx context.Context, pack *archive.Pack, updates []*slotUpdate, read func(context.Context, *slotUpdate) error) error {
	if len(updates) >= minPrefetchSlotCount {
		if err := pack.Prefetch(ctx); err != nil {
			return err
		}
	}
	return runConcurrently(ctx, updates, read)
}

// readOwnCopies starts each union with the content of the stored slot.
func (e *packEdit) readOwnCopies(ctx context.Context, updates []*slotUpdate) error {
	updates = slices.DeleteFunc(slices.Clone(updates), func(update *slotUpdate) bool { return !update.slot.HasExtents() })
	err := salvageSlots(ctx, e.pack, updates, func(ctx context.Context, update *slotUpdate) (err error) {
		if update.own, err = e.pack.SalvageExtents(ctx, e.Source.GetVerifier(), update.event, update.slot.Extents); err != nil {
			return err
		}
		e.mergeOwnCopy(update)
		restored, err := e.pack.SalvageExtents(ctx, e.Source.GetVerifier(), update.event, update.slot.UnreadableExtents)
		update.stillUnreadable = restored.UnreadableExtents
		e.mergeCopy(update, restored.Copy, restored.IsVerified)
		return err
	})
	e.hasDamagedSlot = e.hasDamagedSlot || slices.ContainsFunc(updates, func(update *slotUpdate) bool { return update.isDamaged })
	return err
}

func (e *packEdit) mergeOwnCopy(update *slotUpdate) {
	update.isDamaged = !update.own.IsVerified || len(update.own.UnreadableExtents) > 0 || update.slot.IsOverstated(update.own.Bundle)
	e.mergeCopy(update, update.own.Clone(), update.own.IsVerified)
}

// restorePolicies stores each damaged policy that any union has. The extents of its decisions then need no rewrite.
func (e *packEdit) restorePolicies(ctx context.Context, updates []*slotUpdate) error {
	sources := map[claim.Digest]*verify.AuditBundle{}
	for _, update := range updates {
		if decided := update.event.Record.Decision; decided != nil && update.union.Bundle != nil {
			sources[decided.PolicyDigest] = update.union.Bundle
		}
	}
	for _, update := range updates {
		decided, own := update.event.Record.Decision, update.own.Bundle
		if decided == nil || own == nil || len(own.Policy) > 0 || sources[decided.PolicyDigest] == nil {
			continue
		}
		if err := e.createPolicy(ctx, update.event, sources[decided.PolicyDigest].Policy); err != nil {
			return err
		}
		own.Policy = sources[decided.PolicyDigest].Policy
		update.own.IsVerified = e.Source.GetVerifier().VerifyRecordAudit(update.event, own) == nil
		e.mergeOwnCopy(update)
	}
	return nil
}

// readOtherCopies adds to the selected unions what the other buckets list beyond them. It leaves a failure in e.others.err.
func (e *packEdit) readOtherCopies(ctx context.Context, updates []*slotUpdate, isSelected func(*slotUpdate) bool) {
	if e.depth == depthRecent {
		return
	}
	updates = slices.DeleteFunc(slices.Clone(updates), func(update *slotUpdate) bool { return update.hasReadOtherBuckets || !isSelected(update) })
	if len(updates) == 0 {
		return
	}
	for _, pack := range e.others.listPacks(ctx) {
		findSlot := func(update *slotUpdate) *archive.Slot {
			return pack.FindSlot(update.event.Certificate.Index, update.event.Certificate.Record)
		}
		lacking := slices.DeleteFunc(slices.Clone(updates), func(update *slotUpdate) bool {
			other := findSlot(update)
			return !other.HasExtents() || !update.describeUnion().LacksEvidenceOf(other) && (other.IsOpen || !update.union.Slot.IsOpen)
		})
		e.others.addFailure(salvageSlots(ctx, pack, lacking, func(ctx context.Context, update *slotUpdate) error {
			other, err := pack.SalvageExtents(ctx, e.Source.GetVerifier(), update.event, findSlot(update).Extents)
			if err == nil {
				e.mergeCopy(update, other.Copy, other.IsVerified)
			}
			return err
		}))
	}
	for _, update := range updates {
		update.hasReadOtherBuckets = true
	}
}

func (u *slotUpdate) newAuditRequest() client.AuditRequest {
	return client.AuditRequest{Event: u.event, Ballots: u.state.Ballots, LateVotesDigest: u.state.LateVotesDigest}
}

// newNodeCopy takes the reply to newAuditRequest.
func (u *slotUpdate) newNodeCopy(bundle *verify.AuditBundle) archive.Copy {
	return archive.Copy{Bundle: bundle, Slot: &archive.Slot{IsOpen: u.state.Status == client.AuditOpen, Ballots: u.state.Ballots, LateVotesDigest: u.state.LateVotesDigest}}
}

// fetchBundles adds the nodes' claim and votes to each union that lacks one of those. It postpones the updates for which that fails.
func (e *packEdit) fetchBundles(ctx context.Context, updates []*slotUpdate) {
	var requests []client.AuditRequest
	updates = slices.DeleteFunc(slices.Clone(updates), func(update *slotUpdate) bool {
		described := update.describeUnion()
		return described != nil && (described.IsOpen || described.CheckComplete(update.expected) == nil && (described.LostVoters == 0 || e.depth < depthScrub))
	})
	for _, update := range updates {
		request := update.newAuditRequest()
		switch {
		case update.state.Status != client.AuditMissing:
		case update.state.Ballots.AfterClose != 0:
			request.Scope = client.ScopeArchive
		case e.depth >= depthScrub:
			request.Scope = client.ScopeEveryNode
		}
		requests = append(requests, request)
	}
	if len(requests) == 0 {
		return
	}
	bundles, err := e.Source.FetchAudits(ctx, e.committee, requests)
	for position, update := range updates {
		var bundle *verify.AuditBundle
		if position < len(bundles) {
			bundle = bundles[position]
		}
		if update.isHeldByNode = bundle != nil; bundle == nil {
			if update.isPostponed = err != nil; update.isPostponed {
				e.postponeUpdate(fmt.Errorf("fetch the votes of record %d: %w", update.event.Certificate.Index, err))
			}
			continue
		}
		fetched, earlier := update.newNodeCopy(bundle), update.union
		if update.state.LateVotesDigest == (claim.Digest{}) {
			e.mergeCopy(update, fetched, true)
			continue
		}
		// These are the votes that the ledger has ordered, so no other copy replaces one.
		update.union = fetched
		e.mergeCopy(update, earlier, true)
	}
}

// fetchRationales asks the nodes for the rationales that the unions lack, unless they have evicted the claim and disproved those before.
func (e *packEdit) fetchRationales(ctx context.Context, updates []*slotUpdate) error {
	var votes []*verify.AuditVote
	for _, update := range updates {
		if update.union.Bundle == nil {
			continue
		}
		for _, vote := range update.union.Bundle.ListBallots() {
			if vote.Rationale == nil && vote.RationaleBytes == nil && (update.state.Status != client.AuditMissing || update.isHeldByNode || vote.RationaleUnreachable) {
				votes = append(votes, vote)
			}
		}
	}
	if len(votes) == 0 {
		return nil
	}
	if err := e.extents.laggingRationales.FillRationales(ctx, votes); err != nil {
		return fmt.Errorf("fetch the rationales from record %d on: %w", updates[0].event.Certificate.Index, err)
	}
	return nil
}
