package ledger

import (
	"cmp"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// From rules version 5, the commits of a history take effect in the order of their decisions. The hold of each
// follows from its ballots and from the decisions before it, whenever those have been finalized.

// reviewCommit adds the holds that follow from prior to the review of the ballots.
func (l *Ledger) reviewCommit(decided *claim.Decision, input decision.Input, policy *checker.Policy, prior priorHistory) decision.Review {
	rule := l.rulesByEpoch[decided.MembershipEpoch]
	review := rule.ReviewCommit(decided, input, policy)
	if prior.closableAborts != nil {
		// An approval without an amount needs a person in any case.
		prior.HasOpenDissent = !review.IsConfirmed || !rule.ReviewRetry(&review, l.buildRepeatedAborts(prior.closableAborts, decided.MembershipEpoch), input, policy)
	}
	effective := *decided
	if review.IsComplete {
		effective.PayoutCents = &review.Form.PayoutCents
	}
	review.Hold = cmp.Or(review.Hold, prior.FindHold(&effective))
	return review
}

// applyReview completes decided, which is the record of open, with its hold, waivers and ballots.
func (l *Ledger) applyReview(decided *claim.Decision, open *tally, input decision.Input, prior priorHistory) {
	if decided.Waived = input.ListWaivers(); !decided.IsCommit() {
		return
	}
	review := l.reviewCommit(decided, input, open.policy, prior)
	if decided.Hold = review.Hold; prior.hasWaitingCommit {
		decided.Hold = claim.AwaitingBallots
	} else if !review.IsOpen() {
		return
	}
	if decided.Hold == claim.AwaitingBallots && decided.FollowsDissent {
		decided.QueueCause = prior.queueCause
	}
	decided.Ballots = decision.ExtractOpenBallots(input, review)
	decided.Ballots.Subject, decided.Ballots.RepeatedAttempts = open.subject, prior.repeatedAttempts
	if timeout := open.policy.GetReleaseTimeout(); timeout != 0 && review.Missing != 0 {
		decided.Ballots.ReleaseDeadlineMilliseconds = l.state.OrderingMs + timeout.Milliseconds()
	}
}

// readTallyPredecessors is readPredecessors for the record that open is about to get.
func (l *Ledger) readTallyPredecessors(open *tally, history *wire.ClaimRow) (priorHistory, error) {
	row, err := l.index.ReadRow(open.facts.ID)
	repeatedAttempts := 0
	for facts := open.facts; facts.Attempt > 1 && err == nil; repeatedAttempts++ {
		facts.Attempt--
		var earlier *claim.Decision
		earlier, err = l.log.ReadDecision(row.Attempts[facts.Attempt-1].RecordIndex)
		if err != nil || earlier.ClaimDigest != facts.ComputeDigest() || earlier.PolicyDigest != open.policy.GetDigest() {
			break
		}
	}
	if err != nil {
		return priorHistory{}, err
	}
	return l.readPredecessors(&claim.Decision{ClaimID: open.facts.ID, Attempt: open.facts.Attempt, Sequence: history.DecidedCount + 1}, repeatedAttempts, history)
}

// readPredecessors describes history as it precedes decided, of which it reads the claim ID, the attempt and the sequence.
func (l *Ledger) readPredecessors(decided *claim.Decision, repeatedAttempts int, history *wire.ClaimRow) (prior priorHistory, err error) {
	prior = priorHistory{
		HistoryState: record.HistoryState{AwardedCents: history.AwardedCents, HasResolution: history.LatestResolutionRecordIndex != nil},
		recordCount:  history.DecidedCount, repeatedAttempts: repeatedAttempts, hasWaitingCommit: history.WaitingCount > 0, queueCause: history.QueueCause,
	}
	if history.QueueCause != "" {
		var isLasting bool
		if prior.closableAborts, isLasting, err = l.readDissent(decided, repeatedAttempts, history); isLasting {
			prior.closableAborts = nil
		}
		prior.HasOpenDissent = isLasting || prior.closableAborts != nil
	}
	return prior, err
}

// readDissent searches the records before decided, back to the previous commit or resolution. It returns the
// aborts with Ballots that decided repeats, and whether there is other dissent, which only a person can close.
func (l *Ledger) readDissent(decided *claim.Decision, repeatedAttempts int, history *wire.ClaimRow) (closable []*claim.Decision, isLasting bool, err error) {
	// Late dissent of rules version 3 can follow any later decision.
	if history.GetLatestLateDissentRecordIndex() > history.GetLatestResolutionRecordIndex() {
		return nil, true, nil
	}
	hasQueuedFinalization := false
	for sequence := decided.Sequence - 1; sequence > 0; sequence-- {
		entry, err := l.readHistoryEntry(claim.GetOriginalID(decided.ClaimID), sequence)
		earlier := entry.Decision
		switch {
		case entry.Finalization != nil:
			hasQueuedFinalization = hasQueuedFinalization || entry.Finalization.GetOwnQueueCause() != ""
			continue
		case earlier == nil:
			return closable, false, err
		case earlier.IsCommit():
			row, err := l.index.ReadRow(earlier.ClaimID)
			if err == nil {
				earlier, err = l.applyFinalization(earlier, row)
			}
			return closable, err == nil && (record.Entry{Decision: earlier}.NeedsResolution() || earlier.Hold == claim.AwaitingBallots && hasQueuedFinalization), err
		}
		isRepeated := earlier.ClaimID == decided.ClaimID && earlier.Attempt >= decided.Attempt-repeatedAttempts
		if entry.HasUnrecordedDissent() || earlier.Ballots == nil && earlier.IsDisagreement() || earlier.Ballots != nil && !isRepeated {
			return nil, true, nil
		} else if earlier.Ballots != nil {
			closable = append(closable, earlier)
		}
		// The abort's own search holds unless an open commit precedes it.
		isSearchCurrent := earlier.RulesVersion >= record.UnrecordedDissentRulesVersion && (history.FirstOpenSequence == 0 || sequence < history.FirstOpenSequence)
		if isSearchCurrent && (!earlier.FollowsDissent || !isRepeated) {
			return closable, earlier.FollowsDissent, nil
		}
	}
	return closable, false, nil
}

// readFinalization returns the newest finalization of the commit in row, or nil.
func (l *Ledger) readFinalization(row *wire.ClaimRow) (*record.Finalization, error) {
	if row.FinalizationRecordIndex == nil {
		return nil, nil
	}
	entry, err := l.log.ReadEntry(*row.FinalizationRecordIndex)
	return entry.Finalization, err
}

// applyFinalization returns decided, the last decision of row, with the answer and the hold that are in effect.
func (l *Ledger) applyFinalization(decided *claim.Decision, row *wire.ClaimRow) (*claim.Decision, error) {
	finalized, err := l.readFinalization(row)
	return new(finalized.ApplyTo(*decided)), err
}
