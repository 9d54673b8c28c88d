package ledger

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/block"
	"github.com/lorvane/quorate/internal/wire"
	"github.com/lorvane/quorate/verify"
)

// MaxVoteBytes bounds the item of a vote. The ledger ignores a larger one.
const MaxVoteBytes = 4096

// executeVote adds a vote to its tally, and reports whether it was the author's first.
func (e *execution) executeVote(delivered *block.Block, itemIndex int, vote *wire.Vote) bool {
	item := delivered.Items[itemIndex]
	if len(item) > MaxVoteBytes || len(vote.GetSubject()) != len(claim.Digest{}) {
		return false
	}
	e.observeVote(delivered.Author)
	open := e.talliesBySubject[claim.Digest(vote.Subject)]
	if open == nil {
		return false
	}
	itemDigest := sha256.Sum256(item)
	if !open.lacksVote(delivered.Author) {
		for _, first := range open.Votes {
			if int(first.Replica) == delivered.Author && !bytes.Equal(first.ItemDigest, itemDigest[:]) {
				e.addConflict(first, delivered, itemIndex)
			}
		}
		return false
	}
	form := verify.ParseVoteForm(vote)
	if !open.isValidForm(form) {
		e.excludeForFailedCheck(open, delivered, itemIndex)
		return false
	}
	stored := open.appendVote(delivered.Author, e.membership.GetSize(), itemDigest)
	stored.ArchiveIndex, stored.ItemIndex = e.state.ArchiveSize, uint32(itemIndex)
	stored.Verdict, stored.PayoutCents = uint32(form.Verdict), form.PayoutCents
	stored.ReasonCodes = e.interner.internCodes(form.ReasonCodes)
	stored.PromptVersion = e.interner.internPromptVersion(vote.PromptVersion)
	if bits.OnesCount64(open.votedMask) == e.membership.GetQuorum() {
		e.observeQuorum(open)
	}
	if !open.isTouched {
		open.isTouched = true
		e.touched = append(e.touched, open)
	}
	return true
}

// isValidForm runs the checker unless an earlier vote has the same form.
func (t *tally) isValidForm(form claim.Form) bool {
	for _, other := range t.Votes {
		if other.PayoutCents == form.PayoutCents && other.Verdict == uint32(form.Verdict) && slices.Equal(other.ReasonCodes, form.ReasonCodes) {
			return true
		}
	}
	return form.Verdict == claim.NoVerdict || t.policy.Check(&t.facts, form) == nil
}

// voteSlot is the memory of one vote.
type voteSlot struct {
	vote       wire.TallyVote
	itemDigest [sha256.Size]byte
}

// appendVote returns a new vote of replica. The first call allocates all remaining votes at once,
// so that each evaluation reads consecutive memory.
func (t *tally) appendVote(replica, replicaCount int, itemDigest [sha256.Size]byte) *wire.TallyVote {
	if len(t.freeSlots) == 0 {
		t.freeSlots = make([]voteSlot, replicaCount-len(t.Votes))
		t.Votes = slices.Grow(t.Votes, len(t.freeSlots))
	}
	slot := &t.freeSlots[0]
	t.freeSlots = t.freeSlots[1:]
	slot.itemDigest = itemDigest
	slot.vote.Replica, slot.vote.ItemDigest = uint32(replica), slot.itemDigest[:]
	t.Votes = append(t.Votes, &slot.vote)
	t.votedMask |= 1 << replica
	return &slot.vote
}
