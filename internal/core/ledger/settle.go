package ledger

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// touchTally schedules a tally for evaluation at the end of the commit.
func (e *execution) touchTally(open *tally) {
	if !open.isTouched {
		open.isTouched = true
		e.touched = append(e.touched, open)
	}
}

// touchUndecided touches the undecided tallies whose admission index is in [first, end).
func (e *execution) touchUndecided(first, end uint64) {
	for index := max(first, e.firstUndecidedIndex); index < end; index++ {
		if open := e.undecidedByIndex[index]; open != nil {
			e.touchTally(open)
		}
	}
}

// settleTallies decides, emits and closes what it can. It runs once, after all blocks of a commit:
// no client can observe the middle of a commit, so evaluating each vote would decide no sooner.
func (e *execution) settleTallies() error {
	defer e.advanceFirstUndecidedIndex()
	previous := e.watermarks
	e.watermarks = e.computeWatermarks()
	e.touchUndecided(previous.revote, e.watermarks.revote)
	e.touchUndecided(previous.window, e.watermarks.window)
	candidates := e.touched
	for _, open := range candidates {
		open.isTouched = false
	}
	// Closing a tally can change the conditions, which can close more tallies.
	for isFirstPass := true; ; isFirstPass = false {
		if current := e.computeConditions(); current != e.conditions || e.isReevaluationDue {
			e.conditions, e.isReevaluationDue = current, false
			candidates = slices.Collect(e.iterateTallies)
		} else if !isFirstPass {
			return nil
		}
		for _, open := range candidates {
			// A tally without votes waits for a vote or its expiry.
			if open.element != nil && open.votedMask != 0 {
				if err := e.settleTally(open); err != nil {
					return err
				}
			}
		}
		if err := e.expireTallies(); err != nil {
			return err
		}
	}
}

func (e *execution) expireTallies() error {
	for oldest := e.openTallies.Front(); oldest != nil && e.isExpired(oldest.Value.(*tally)); oldest = e.openTallies.Front() {
		// The oldest open tally is the first of its history, so it is emitted and closes.
		if err := e.settleTally(oldest.Value.(*tally)); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) settleTally(open *tally) error {
	if open.Input == nil {
		e.evaluateTally(open)
	}
	if open.Pending != nil {
		if err := e.emitDecisions(open.getOriginalID()); err != nil {
			return err
		}
	}
	if open.element != nil && open.RecordIndex != nil && e.isComplete(open) {
		e.closeTally(open)
	}
	return nil
}

// isComplete reports whether a decided tally has stopped waiting for late first ballots. It waits
// for an unreachable replica as long as a weaker outcome does. The tallies with dissent would otherwise
// close together after all others, which calibration would take for a drift.
func (l *Ledger) isComplete(open *tally) bool {
	return l.isExpired(open) || open.getMissingMask()&l.conditions.recentMask == 0
}

// emitDecisions appends the decisions at the front of a history's queue to the log.
func (e *execution) emitDecisions(originalID string) error {
	queue := e.pendingHistories[originalID]
	for queue.first != nil && queue.first.Pending != nil {
		open := queue.first
		recordIndex, err := e.appendDecision(open, e.buildDecision(open))
		if err != nil {
			return err
		}
		open.Pending, open.HistoryHead, open.RecordIndex = nil, nil, &recordIndex
		e.talliesByRecordIndex[recordIndex] = open
		queue.first, open.nextInHistory = open.nextInHistory, nil
		queue.length--
		delete(e.pendingByClaimID, open.facts.ID)
		if e.isComplete(open) {
			e.closeTally(open)
		}
	}
	if queue.first == nil {
		delete(e.pendingHistories, originalID)
	}
	return nil
}

func (l *Ledger) buildDecision(open *tally) *claim.Decision {
	digests := make([]decision.BallotDigests, l.membership.GetSize())
	for index := range open.votes {
		if vote := &open.votes[index]; vote.isSecond {
			digests[vote.replica].Second = vote.itemDigest
		} else {
			digests[vote.replica].First = vote.itemDigest
		}
	}
	pending, input := open.Pending, l.buildRuleInput(open.Input, open.votes)
	decided := &claim.Decision{
		Kind: record.KindDecision, ClaimID: open.facts.ID, Attempt: open.facts.Attempt,
		Outcome: claim.Outcome(pending.Outcome), Verdict: claim.Verdict(pending.Verdict),
		ReasonCodes: pending.ReasonCodes, AbortReason: claim.AbortReason(pending.AbortReason),
		Supporters:  make([]int, len(pending.Supporters)),
		ClaimDigest: open.claimDigest, PolicyDigest: open.policy.GetDigest(),
		VotesDigest: decision.ComputeVotesDigest(input, digests),
		Simulated:   l.config.Simulated,
	}
	decided.Explanation = l.rule.Explain(input, decision.Result{Outcome: decided.Outcome, AbortReason: decided.AbortReason}, open.policy)
	if decided.Outcome == claim.SemanticCommit {
		decided.PayoutCents = &pending.PayoutCents
	}
	for index, replica := range pending.Supporters {
		decided.Supporters[index] = int(replica)
	}
	return decided
}

// closeTally gives the votes of an emitted tally to calibration and moves it to the archive.
func (e *execution) closeTally(open *tally) {
	e.openTallies.Remove(open.element)
	open.element = nil
	delete(e.talliesBySubject, open.subject)
	delete(e.talliesByRecordIndex, *open.RecordIndex)
	e.effects.Closed = append(e.effects.Closed, open.subject)

	e.observeMissingVotes(open)

	clear(e.observations)
	for index := range open.votes {
		switch vote := &open.votes[index]; {
		case !hasReplica(open.getCastMask(), int(vote.replica)):
		case vote.isSecond:
			e.observations[vote.replica].SecondForm = vote.getForm()
		default:
			e.observations[vote.replica] = calibration.Observation{
				Cast: true, Form: vote.getForm(), PromptVersion: vote.labels.promptVersion,
				Sequence: vote.archiveIndex*block.MaxItemCount + uint64(vote.itemIndex),
			}
		}
	}
	e.appendCalibrationChanges(e.calibration.Observe(e.observations, open.policy))
	e.archiveTally(open)
}
