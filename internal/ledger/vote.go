package ledger

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"slices"
	"strings"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/block"
	"github.com/lorvane/quorate/internal/wire"
	"github.com/lorvane/quorate/verify"
)

const (
	// MaxVoteBytes bounds the item of a vote. The ledger ignores a larger one.
	MaxVoteBytes = 4096
	// maxPromptVersionBytes bounds the prefix of a prompt version that reaches calibration.
	maxPromptVersionBytes = 64
)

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
	form, isValid := open.checkForm(verify.ParseVoteForm(vote))
	if !isValid {
		e.excludeForFailedCheck(open, delivered, itemIndex)
		return false
	}
	// One allocation holds the vote and its digest.
	stored := &struct {
		wire.TallyVote
		digest [sha256.Size]byte
	}{digest: itemDigest}
	stored.TallyVote = wire.TallyVote{
		Replica: uint32(delivered.Author), ArchiveIndex: e.state.ArchiveSize, ItemIndex: uint32(itemIndex),
		Verdict: uint32(form.Verdict), PayoutCents: form.PayoutCents, ReasonCodes: form.ReasonCodes,
		PromptVersion: open.copyPromptVersion(vote.PromptVersion), ItemDigest: stored.digest[:],
	}
	if open.Votes == nil {
		open.Votes = make([]*wire.TallyVote, 0, e.membership.GetSize())
	}
	open.Votes = append(open.Votes, &stored.TallyVote)
	open.votedMask |= 1 << delivered.Author
	if bits.OnesCount64(open.votedMask) == e.membership.GetQuorum() {
		e.observeQuorum(open)
	}
	if !open.isTouched {
		open.isTouched = true
		e.touched = append(e.touched, open)
	}
	return true
}

// checkForm runs the checker unless an earlier vote has the same form. It returns a form that
// does not point into the block, so that an open tally retains no block.
func (t *tally) checkForm(form claim.Form) (claim.Form, bool) {
	if form.Verdict == claim.NoVerdict {
		return claim.Form{}, true
	}
	var sharedCodes []string
	for _, other := range t.Votes {
		if slices.Equal(other.ReasonCodes, form.ReasonCodes) {
			if other.Verdict == uint32(form.Verdict) && other.PayoutCents == form.PayoutCents {
				return getForm(other), true
			}
			sharedCodes = other.ReasonCodes
		}
	}
	if t.policy.Check(&t.facts, form) != nil {
		return claim.Form{}, false
	}
	if sharedCodes == nil {
		for _, code := range form.ReasonCodes {
			sharedCodes = append(sharedCodes, strings.Clone(code))
		}
	}
	form.ReasonCodes = sharedCodes
	return form, true
}

// copyPromptVersion returns a bounded, valid UTF-8 string that does not point into the block.
func (t *tally) copyPromptVersion(version string) string {
	for _, other := range t.Votes {
		if other.PromptVersion == version {
			return other.PromptVersion
		}
	}
	return strings.Clone(strings.ToValidUTF8(version[:min(len(version), maxPromptVersionBytes)], "?"))
}
