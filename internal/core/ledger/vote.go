package ledger

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// MaxVoteBytes bounds the item of a vote. The ledger ignores a larger one.
const MaxVoteBytes = 4096

// executeVote adds a vote to its tally, and reports whether it was the author's first.
func (e *execution) executeVote(delivered *block.Block, itemIndex int, vote *wire.Vote) bool {
	item := delivered.Items[itemIndex]
	if len(vote.GetSubject()) != len(claim.Digest{}) {
		return false
	}
	e.observeVote(delivered.Author)
	open := e.talliesBySubject[claim.Digest(vote.Subject)]
	if open == nil {
		return false
	}
	itemDigest := sha256.Sum256(item)
	if !open.lacksVote(delivered.Author) {
		for index := range open.votes {
			if first := &open.votes[index]; int(first.replica) == delivered.Author && first.itemDigest != itemDigest {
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
	open.appendVote(countedVote{
		labels: e.interner.internLabels(form.ReasonCodes, vote.PromptVersion), payoutCents: form.PayoutCents, verdict: form.Verdict,
		archiveIndex: e.state.ArchiveSize, itemIndex: uint32(itemIndex), replica: uint8(delivered.Author), itemDigest: itemDigest,
	}, e.membership.GetSize())
	if bits.OnesCount64(open.votedMask) == e.membership.GetQuorum() {
		e.observeQuorum(open)
	}
	if !open.isTouched {
		open.isTouched = true
		e.touched = append(e.touched, open)
	}
	return true
}

// isValidForm runs the checker, except for the rules that an earlier vote has passed with the same input.
func (t *tally) isValidForm(form claim.Form) bool {
	for index := len(t.votes) - 1; index >= 0; index-- {
		if other := &t.votes[index]; other.verdict == form.Verdict && slices.Equal(other.labels.reasonCodes, form.ReasonCodes) {
			return other.payoutCents == form.PayoutCents || t.policy.CheckPayout(&t.facts, form) == nil
		}
	}
	return form.Verdict == claim.NoVerdict || t.policy.Check(&t.facts, form) == nil
}
