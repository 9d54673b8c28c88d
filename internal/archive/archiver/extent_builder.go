package archiver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// partExtentCount splits a pack into parts of about 7 MB, which are encoded and uploaded concurrently.
	partExtentCount = 64
	// maxFillBytes limits the decoded rationales of a build. It exceeds those of a pack with 13 rationales of 20 KB for each claim.
	maxFillBytes = 80 << 20
	// A build expects the size of the last rationales. It stops a fetch at maxExcessFillBytes, and then expects the largest size.
	maxExcessFillBytes = maxFillBytes * 3 / 2
)

// partBuffers holds the buffers in which parts grow.
var partBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, partExtentCount*typicalExtentBytes)) }}

// encodedExtent is what the nodes add to a slot. It depends on no bucket, and is immutable.
type encodedExtent struct {
	// slot describes the slot with the extent, but lists no extents. If it and err are nil, the update needs further sources.
	slot *archive.Slot
	err  error
	// location is a range of part with digest, and has no names. It is empty if only the description changes.
	part       *[]byte
	location   archive.Extent
	digest     [sha256.Size]byte
	dictionary *archive.Dictionary
	// policy is empty unless the extent has the claim of a decision.
	policy []byte
}

// extentBuilder fetches, verifies and encodes evidence.
type extentBuilder struct {
	source     Source
	committee  int
	compressor *archive.Compressor
	// encodeSlots has an element for each running encodeParts. More calls than processors would only need more buffers.
	encodeSlots chan struct{}
	// rationaleBytes is the mean size of the last rationales, or 0. No vote states the size of its rationale.
	rationaleBytes atomic.Int64
}

// rationaleFiller is client.RationaleReader.FillRationalesWithin.
type rationaleFiller func(ctx context.Context, votes []*verify.AuditVote, maxBytes int64) error

// needsOnlyNodes reports whether the slot is absent, or is intact by its index and lacks votes of a closed tally.
func (u *slotUpdate) needsOnlyNodes() bool {
	slot := u.slot
	switch {
	case u.state.Status == client.AuditMissing, len(u.expected.LateBallots) > 0:
		return false
	case slot == nil:
		return true
	}
	// A bundle without votes lacks the history context, which only a first extent can have.
	return slot.HasExtents() && slot.Ballots.First != 0 && slot.MissingRationales != nil && slot.LostVoters == 0 && len(slot.UnreadableExtents) == 0 &&
		slot.CountBytes() <= maxAppendedBytes && u.state.LateVotesDigest != claim.Digest{} && slot.CheckComplete(u.expected) != nil
}

// buildExtents returns an extent for each of updates, which must pass needsOnlyNodes. It does not change them.
func (b *extentBuilder) buildExtents(ctx context.Context, fillRationales rationaleFiller, updates []*slotUpdate) []encodedExtent {
	requests, extents := make([]client.AuditRequest, len(updates)), make([]encodedExtent, len(updates))
	for position, update := range updates {
		requests[position] = update.newAuditRequest()
	}
	bundles, err := b.source.FetchAudits(ctx, b.committee, requests)
	bundles = append(bundles, make([]*verify.AuditBundle, len(updates)-len(bundles))...)
	votes := make([][]*verify.AuditVote, len(updates))
	for position, update := range updates {
		switch bundle := bundles[position]; {
		case bundle == nil && err != nil:
			extents[position].err = fmt.Errorf("fetch the votes of record %d: %w", update.event.Certificate.Index, err)
		case bundle != nil && hasVotesOf(bundle, update.slot):
			votes[position] = listVotesWithoutRationale(bundle, update.slot)
		default:
			bundles[position] = nil
		}
	}
	for first, minRationaleBytes := 0, int64(0); first < len(updates); {
		end := first + countFillableRecords(votes[first:], max(minRationaleBytes, cmp.Or(b.rationaleBytes.Load(), claim.MaxReplyBytes)))
		err := fillRationales(ctx, slices.Concat(votes[first:end]...), maxExcessFillBytes)
		b.measureRationales(slices.Concat(votes[first:end]...))
		if errors.Is(err, client.ErrRationaleLimit) && minRationaleBytes == 0 {
			for position := first; position < end; position++ {
				votes[position] = slices.DeleteFunc(votes[position], func(vote *verify.AuditVote) bool { return !vote.RationaleUnreachable })
			}
			minRationaleBytes = claim.MaxReplyBytes
			continue
		}
		if b.encodeFilled(err, updates[first:end], bundles[first:end], votes[first:end], extents[first:end]); err != nil {
			for position := end; position < len(updates); position++ {
				extents[position].err = fmt.Errorf("fetch the rationales before record %d: %w", updates[position].event.Certificate.Index, err)
			}
			break
		}
		first = end
	}
	return extents
}

// countFillableRecords returns the length of the prefix of votes whose rationales fit maxFillBytes, and at least 1.
func countFillableRecords(votes [][]*verify.AuditVote, rationaleBytes int64) int {
	byteCount := int64(0)
	for position := range votes {
		if byteCount += int64(len(votes[position])) * rationaleBytes; byteCount > maxFillBytes {
			return max(position, 1)
		}
	}
	return len(votes)
}

// encodeFilled takes the result of the fetch of the rationales of votes. It sets extents, and clears bundles and votes.
func (b *extentBuilder) encodeFilled(err error, updates []*slotUpdate, bundles []*verify.AuditBundle, votes [][]*verify.AuditVote, extents []encodedExtent) {
	if err != nil {
		// The records whose rationales have arrived are stored, so that the next attempt has less to download.
		for position, update := range updates {
			if slices.ContainsFunc(votes[position], func(vote *verify.AuditVote) bool { return vote.RationaleUnreachable }) {
				bundles[position], extents[position].err = nil, fmt.Errorf("fetch the rationales of record %d: %w", update.event.Certificate.Index, err)
			}
		}
	}
	clear(votes)
	var parts sync.WaitGroup
	for first := 0; first < len(updates); first += partExtentCount {
		end := min(first+partExtentCount, len(updates))
		b.encodeSlots <- struct{}{}
		parts.Go(func() {
			defer func() { <-b.encodeSlots }()
			b.encodeParts(updates[first:end], bundles[first:end], extents[first:end])
		})
	}
	parts.Wait()
}

func (b *extentBuilder) measureRationales(votes []*verify.AuditVote) {
	byteCount, rationaleCount := 0, 0
	for _, vote := range votes {
		if vote.Rationale != nil {
			byteCount, rationaleCount = byteCount+len(*vote.Rationale), rationaleCount+1
		} else if vote.RationaleBytes != nil {
			byteCount, rationaleCount = byteCount+len(vote.RationaleBytes), rationaleCount+1
		}
	}
	if rationaleCount > 0 {
		b.rationaleBytes.Store(int64(byteCount/rationaleCount + 1))
	}
}

// hasVotesOf reports whether bundle has every vote that stored, which may be nil, lists. The certificate covers the counted
// votes and the slot's digest the late ones, so the stored extents need no read.
func hasVotesOf(bundle *verify.AuditBundle, stored *archive.Slot) bool {
	if stored == nil {
		return true
	}
	held := record.NewBallotSet(bundle.Votes, bundle.SecondVotes)
	held.AfterClose = held.First
	return stored.Ballots.Subtract(held) == record.BallotSet{} && evidence.HashLateVotes(bundle.Votes, bundle.SecondVotes, stored.Ballots) == stored.LateVotesDigest
}

// listVotesWithoutRationale returns the votes of bundle for which stored, which may be nil, lists no rationale.
func listVotesWithoutRationale(bundle *verify.AuditBundle, stored *archive.Slot) (votes []*verify.AuditVote) {
	var held record.BallotSet
	if stored != nil {
		held = stored.ListRationales()
	}
	for position, vote := range bundle.ListBallots() {
		replicaMask := held.First
		if position >= len(bundle.Votes) {
			replicaMask = held.Second
		}
		if replicaMask>>uint(vote.Replica)&1 == 0 {
			votes = append(votes, vote)
		}
	}
	return votes
}

// encodeParts sets the element of extents for each bundle that is not nil.
func (b *extentBuilder) encodeParts(updates []*slotUpdate, bundles []*verify.AuditBundle, extents []encodedExtent) {
	buffer, part := partBuffers.Get().(*[]byte), new([]byte)
	defer partBuffers.Put(buffer)
	finishPart := func() { *part, *buffer, part = bytes.Clone(*buffer), (*buffer)[:0], new([]byte) }
	for position, update := range updates {
		described, added := describeAddition(update, bundles[position])
		if bundles[position] = nil; added == nil {
			extents[position].slot = described
			continue
		}
		extended, key, dictionary, err := b.compressor.AppendExtent(*buffer, added)
		if err != nil {
			extents[position].err = err
			continue
		}
		location := archive.Extent{Offset: int64(len(*buffer)), Length: int64(len(extended) - len(*buffer)), Key: key}
		extents[position] = encodedExtent{slot: described, part: part, location: location, digest: sha256.Sum256(extended[location.Offset:]), dictionary: dictionary, policy: added.Policy}
		if *buffer = extended; len(extended) >= partBytes {
			finishPart()
		}
	}
	finishPart()
}

// describeAddition returns the slot of update after the addition of bundle, and the content of the new extent, if any.
// bundle has the rationales of listVotesWithoutRationale. Both results are nil if bundle is nil or incomplete.
func describeAddition(update *slotUpdate, bundle *verify.AuditBundle) (described *archive.Slot, added *verify.AuditBundle) {
	fetched := slotUpdate{state: update.state, expected: update.expected, union: update.newNodeCopy(bundle)}
	if described = fetched.describeUnion(); described == nil || !described.IsOpen && described.CheckComplete(update.expected) != nil {
		return nil, nil
	}
	identifySlot(described, update.event, bundle)
	stored := update.slot
	if stored == nil {
		return described, bundle
	}
	*described.MissingRationales = described.MissingRationales.Subtract(stored.ListRationales())
	selectAdded := func(votes []verify.AuditVote, storedMask uint64) []verify.AuditVote {
		return slices.DeleteFunc(votes, func(vote verify.AuditVote) bool {
			return storedMask>>uint(vote.Replica)&1 != 0 && vote.Rationale == nil && vote.RationaleBytes == nil
		})
	}
	added = &verify.AuditBundle{Votes: selectAdded(bundle.Votes, stored.Ballots.First), SecondVotes: selectAdded(bundle.SecondVotes, stored.Ballots.Second)}
	if len(added.Votes)+len(added.SecondVotes) == 0 {
		return described, nil
	}
	return described, added
}
