package finalization

import (
	"cmp"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// From rules version 5, the commits of a history take effect in the order of their decisions. The hold of each
// follows from its ballots and from the decisions before it, whenever those have been finalized.

// reviewCommit adds the holds that follow from prior to the review of the ballots.
func (f *Finalizer) reviewCommit(decided *claim.Decision, input decision.Input, policy *checker.Policy, prior histories.Prior) decision.Review {
	rule := f.state.RulesByEpoch[decided.MembershipEpoch]
	review := rule.ReviewCommit(decided, input, policy)
	if prior.ClosableAborts != nil {
		// An approval without an amount needs a person in any case.
		prior.HasOpenDissent = !review.IsConfirmed || !rule.ReviewRetry(&review, f.buildRepeatedAborts(prior.ClosableAborts, decided.MembershipEpoch), input, policy)
	}
	effective := *decided
	if review.IsComplete {
		effective.PayoutCents = &review.Form.PayoutCents
	}
	review.Hold = cmp.Or(review.Hold, prior.FindHold(&effective))
	return review
}

// ApplyReview completes decided, which is the record of open, with its hold, waivers and ballots.
func (f *Finalizer) ApplyReview(decided *claim.Decision, open *tally.Tally, input decision.Input, prior histories.Prior) {
	if decided.Waived = input.ListWaivers(); !decided.IsCommit() {
		return
	}
	review := f.reviewCommit(decided, input, open.Policy, prior)
	if decided.Hold = review.Hold; prior.HasWaitingCommit {
		decided.Hold = claim.AwaitingBallots
	} else if !review.IsOpen() {
		return
	}
	if decided.Hold == claim.AwaitingBallots && decided.FollowsDissent {
		decided.QueueCause = prior.QueueCause
	}
	decided.Ballots = decision.ExtractOpenBallots(input, review)
	decided.Ballots.Subject, decided.Ballots.RepeatedAttempts = open.Subject, prior.RepeatedAttempts
	if timeout := open.Policy.GetReleaseTimeout(); timeout != 0 && review.Missing != 0 {
		decided.Ballots.ReleaseDeadlineMilliseconds = f.state.OrderingMs + timeout.Milliseconds()
	}
}

// ReadTallyPredecessors is readPredecessors for the record that open is about to get.
func (f *Finalizer) ReadTallyPredecessors(open *tally.Tally, history *wire.ClaimRow) (histories.Prior, error) {
	row, err := f.index.ReadRow(open.Facts.ID)
	repeatedAttempts := 0
	for facts := open.Facts; facts.Attempt > 1 && err == nil; repeatedAttempts++ {
		facts.Attempt--
		var earlier *claim.Decision
		earlier, err = f.log.ReadDecision(row.Attempts[facts.Attempt-1].RecordIndex)
		if err != nil || earlier.ClaimDigest != facts.ComputeDigest() || earlier.PolicyDigest != open.Policy.GetDigest() {
			break
		}
	}
	if err != nil {
		return histories.Prior{}, err
	}
	return f.readPredecessors(&claim.Decision{ClaimID: open.Facts.ID, Attempt: open.Facts.Attempt, Sequence: history.DecidedCount + 1}, repeatedAttempts, history)
}

// readPredecessors describes history as it precedes decided, of which it reads the claim ID, the attempt and the sequence.
func (f *Finalizer) readPredecessors(decided *claim.Decision, repeatedAttempts int, history *wire.ClaimRow) (prior histories.Prior, err error) {
	prior = histories.Prior{
		HistoryState: record.HistoryState{AwardedCents: history.AwardedCents, HasResolution: history.LatestResolutionRecordIndex != nil},
		RecordCount:  history.DecidedCount, RepeatedAttempts: repeatedAttempts, HasWaitingCommit: history.WaitingCount > 0, QueueCause: history.QueueCause,
	}
	if history.QueueCause != "" {
		var isLasting bool
		if prior.ClosableAborts, isLasting, err = f.readDissent(decided, repeatedAttempts, history); isLasting {
			prior.ClosableAborts = nil
		}
		prior.HasOpenDissent = isLasting || prior.ClosableAborts != nil
	}
	return prior, err
}

// readDissent searches the records before decided, back to the previous commit or resolution. It returns the
// aborts with Ballots that decided repeats, and whether there is other dissent, which only a person can close.
func (f *Finalizer) readDissent(decided *claim.Decision, repeatedAttempts int, history *wire.ClaimRow) (closable []*claim.Decision, isLasting bool, err error) {
	// Late dissent of rules version 3 can follow any later decision.
	if history.GetLatestLateDissentRecordIndex() > history.GetLatestResolutionRecordIndex() {
		return nil, true, nil
	}
	hasQueuedFinalization := false
	for sequence := decided.Sequence - 1; sequence > 0; sequence-- {
		entry, err := f.histories.ReadHistoryEntry(claim.GetOriginalID(decided.ClaimID), sequence)
		earlier := entry.Decision
		switch {
		case entry.Finalization != nil:
			hasQueuedFinalization = hasQueuedFinalization || entry.Finalization.GetOwnQueueCause() != ""
			continue
		case earlier == nil:
			return closable, false, err
		case earlier.IsCommit():
			row, err := f.index.ReadRow(earlier.ClaimID)
			if err == nil {
				earlier, err = f.histories.ApplyFinalization(earlier, row)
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

// buildRepeatedAborts prepares aborts for the review of a commit of commitEpoch. Each answer keeps the family
// in which it was cast, so neither the removal of a replica nor its move to another family ends a contest.
func (f *Finalizer) buildRepeatedAborts(aborts []*claim.Decision, commitEpoch uint32) (repeated []decision.RepeatedAbort) {
	for _, aborted := range aborts {
		merged, abortReplicas := cluster.Membership{Replicas: f.state.ListEpochReplicas(commitEpoch)}, f.state.ListEpochReplicas(aborted.MembershipEpoch)
		for _, answer := range aborted.Ballots.Answers {
			merged.Replicas[answer.Replica] = abortReplicas[answer.Replica]
		}
		repeated = append(repeated, decision.RepeatedAbort{Answers: aborted.Ballots.Answers, Families: decision.GroupFamilies(merged.GetFamilyIndexes())})
	}
	return repeated
}
