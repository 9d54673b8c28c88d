package ledger

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// findVotedTally returns the open tally that vote names with a valid ordinal and rules version, or nil.
func (l *Ledger) findVotedTally(vote *wire.Vote) *tally {
	if len(vote.GetSubject()) != len(claim.Digest{}) || vote.Ordinal != decision.FirstOrdinal && vote.Ordinal != decision.SecondOrdinal {
		return nil
	}
	if open := l.talliesBySubject[claim.Digest(vote.Subject)]; open != nil && vote.RulesVersion == open.RulesVersion {
		return open
	}
	return nil
}

// executeCheckedVote is executeVote for a prepared item. If it returns false, the item still needs execution.
func (e *execution) executeCheckedVote(checked *checkedVote) bool {
	if checked.tally == nil || checked.tally.getNeededOrdinal(int(checked.vote.replica)) != decision.FirstOrdinal {
		return false
	}
	e.observeVote(int(checked.vote.replica))
	e.touchTally(checked.tally)
	e.countVote(checked.tally, checked.vote)
	e.addUsage(int(checked.vote.replica), checked.usage)
	return true
}

// executeVote adds a ballot to its tally, and reports whether it did.
func (e *execution) executeVote(delivered *block.Block, itemIndex int, vote *wire.Vote) bool {
	open := e.findVotedTally(vote)
	if open == nil {
		return false
	}
	isSecond := vote.Ordinal == decision.SecondOrdinal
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
		if first.incarnation != delivered.Incarnation || !bytes.Equal(first.itemDigest[:], vote.Context) {
			return false
		}
	}
	if !open.isValidForm(decision.ParseForm(vote)) {
		// Even an author that is not accountable for this block gets only one failed check on a tally.
		open.DiscardedMask |= 1 << delivered.Author
		e.excludeForFailedCheck(&open.facts, open.policy, itemPosition{delivered, itemIndex})
		return false
	}
	e.countVote(open, e.newCountedVote(itemPosition{delivered, itemIndex}, vote, itemDigest))
	e.addUsage(delivered.Author, decision.ParseUsage(vote))
	return true
}

// newCountedVote leaves archiveIndex to countVote.
func (l *Ledger) newCountedVote(position itemPosition, vote *wire.Vote, itemDigest [sha256.Size]byte) countedVote {
	form := decision.ParseForm(vote)
	return countedVote{
		labels:      l.interner.internLabels(vote, rules.GetNearestDefinition(vote.RulesVersion).Calibration.MaxPromptVersionBytes),
		payoutCents: form.PayoutCents, verdict: form.Verdict, itemIndex: uint32(position.index), itemDigest: itemDigest,
		replica: uint8(position.block.Author), incarnation: position.block.Incarnation, isSecond: vote.Ordinal == decision.SecondOrdinal,
	}
}

// countVote adds a vote of the running block, which becomes the next audit log entry.
func (e *execution) countVote(open *tally, vote countedVote) {
	if !vote.isSecond {
		e.recordTimelyVote(open, int(vote.replica))
	}
	vote.archiveIndex = e.state.ArchiveSize
	open.appendVote(vote, e.membership.GetSize())
	if open.IsOpenCommit {
		e.late.ballots = append(e.late.ballots, record.LateBallot{DecisionIndex: *open.RecordIndex, Replica: int(vote.replica), Answer: vote.getForm()})
	}
}

// isValidForm runs the checker, except for the rules that an earlier vote has passed with the same input.
func (t *tally) isValidForm(form claim.Form) bool {
	differsOnlyInPayout := false
	for index := len(t.votes) - 1; index >= 0; index-- {
		if other := &t.votes[index]; other.verdict == form.Verdict && slices.Equal(other.labels.reasonCodes, form.ReasonCodes) {
			if other.payoutCents == form.PayoutCents {
				return true
			}
			differsOnlyInPayout = true
		}
	}
	if differsOnlyInPayout {
		return t.policy.CheckPayout(&t.facts, form) == nil
	}
	return form.Verdict == claim.NoVerdict || t.policy.Check(&t.facts, form) == nil
}
