package ledger

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// executeVote adds a ballot to its tally, and reports whether it did.
func (e *execution) executeVote(delivered *block.Block, itemIndex int, vote *wire.Vote) bool {
	if len(vote.GetSubject()) != len(claim.Digest{}) {
		return false
	}
	open := e.talliesBySubject[claim.Digest(vote.Subject)]
	isSecond := vote.Ordinal == decision.SecondOrdinal
	if open == nil || vote.RulesVersion != open.RulesVersion || vote.Ordinal != decision.FirstOrdinal && !isSecond {
		return false
	}
	itemDigest := sha256.Sum256(delivered.Items[itemIndex])
	if open.getNeededOrdinal(delivered.Author) != vote.Ordinal {
		if earlier := open.findVote(delivered.Author, isSecond); earlier != nil && earlier.itemDigest != itemDigest {
			e.addConflict(earlier, delivered, itemIndex)
		}
		return false
	}
	e.observeVote(delivered.Author)
	e.touchTally(open)
	if isSecond {
		open.PendingRevoteMask &^= 1 << delivered.Author
		// A replica that has restarted since its first ballot can only end the wait for its second.
		first := open.findVote(delivered.Author, false)
		if first.incarnation != delivered.Incarnation || !bytes.Equal(first.itemDigest[:], vote.FirstBallotDigest) {
			return false
		}
	}
	form := decision.ParseForm(vote)
	if !open.isValidForm(form) {
		// Even an author that is not accountable for this block gets only one failed check on a tally.
		open.DiscardedMask |= 1 << delivered.Author
		e.excludeForFailedCheck(open, delivered, itemIndex)
		return false
	}
	open.appendVote(countedVote{
		labels: e.interner.internLabels(vote, getNearestRules(open.RulesVersion).Calibration.MaxPromptVersionBytes), payoutCents: form.PayoutCents, verdict: form.Verdict,
		archiveIndex: e.state.ArchiveSize, itemIndex: uint32(itemIndex), itemDigest: itemDigest,
		replica: uint8(delivered.Author), incarnation: delivered.Incarnation, isSecond: isSecond,
	}, e.membership.GetSize())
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
