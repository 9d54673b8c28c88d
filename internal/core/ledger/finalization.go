package ledger

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// finalizeCommits logs the late ballots of the commit, and then reviews the open commits whose state may have changed.
// The reviews that no ballot causes are bounded, and two cursors in the replicated state carry the rest to later commits.
func (e *execution) finalizeCommits() error {
	limits := &e.GetRules().Histories
	if !limits.HasFinalization {
		return nil
	}
	recordIndexes, err := e.appendLateBallots()
	if err != nil {
		return err
	}
	if cursor := e.state.ReviewCursor; cursor != nil {
		openIndexes, err := e.index.ListOpenCommits(*cursor, limits.MaxReviewsPerCommit)
		if err != nil {
			return err
		}
		e.state.ReviewCursor = nil
		for _, recordIndex := range openIndexes {
			recordIndexes, e.state.ReviewCursor = append(recordIndexes, recordIndex), new(recordIndex+1)
		}
	}
	timedOut, err := e.takeTimedOutCommits(limits.MaxReviewsPerCommit)
	if err != nil {
		return err
	}
	recordIndexes = slices.Compact(slices.Sorted(slices.Values(append(recordIndexes, timedOut...))))
	maxCount := len(recordIndexes) + limits.MaxReviewsPerCommit
	for position := 0; position < len(recordIndexes); position++ {
		switch successor, err := e.reviewOpenCommit(recordIndexes[position]); {
		case err != nil:
			return err
		case successor == nil:
		case len(recordIndexes) < maxCount:
			recordIndexes = append(recordIndexes, *successor)
		default:
			e.scheduleReviews(*successor)
		}
	}
	return nil
}

// scheduleReviews makes the next commits review every open commit from firstIndex on.
func (l *Ledger) scheduleReviews(firstIndex uint64) {
	if cursor := l.state.ReviewCursor; l.GetRules().Histories.HasFinalization && (cursor == nil || firstIndex < *cursor) {
		l.state.ReviewCursor = &firstIndex
	}
}

// takeTimedOutCommits returns up to maxCount open commits whose release deadline has passed, each only once.
func (l *Ledger) takeTimedOutCommits(maxCount int) (recordIndexes []uint64, err error) {
	recordIndexes, l.state.DeadlineCursor, err = l.index.ListTimedOutCommits(l.state.DeadlineCursor, l.state.OrderingMs, maxCount)
	return recordIndexes, err
}

// HasPendingReviews reports whether further commits would review open commits without any further item.
func (l *Ledger) HasPendingReviews() bool {
	return l.state.ReviewCursor != nil || claimindex.IsCursorBehind(l.state.DeadlineCursor, l.state.OrderingMs)
}

// reviewOpenCommit appends the finalization of the decision at recordIndex if it is an open commit, and one is due.
// It then returns the next open commit of its history, whose hold may depend on that finalization.
func (e *execution) reviewOpenCommit(recordIndex uint64) (successor *uint64, err error) {
	row, err := e.index.ReadOpenCommit(recordIndex)
	if row == nil {
		return nil, err
	}
	e.state.ReplayMicroseconds += e.GetRules().Histories.ReviewMicroseconds
	decided, err := e.log.ReadDecision(recordIndex)
	if err != nil {
		return nil, err
	}
	policy, err := e.loadPolicy(decided.PolicyDigest)
	if err != nil {
		return nil, err
	}
	input := e.restoreInput(decided, row)
	e.scoreLateBallots(recordIndex, decided, input, policy)
	originalID := claim.GetOriginalID(decided.ClaimID)
	history, err := e.index.ReadRow(originalID)
	if err != nil || row.IsWaiting && history.FirstWaitingRecordIndex != recordIndex {
		return nil, err
	}
	finalized, err := e.buildFinalization(decided, row, history, input, policy)
	if finalized == nil {
		return nil, err
	}
	entry := record.Entry{Kind: record.KindFinalization, Finalization: finalized}
	if err := e.indexRecord(entry, e.appendRecord(entry)); err != nil || history.LatestRecordIndex == recordIndex {
		return nil, err
	}
	return e.index.FindNextOpenCommit(finalized, history)
}

// restoreInput returns the frozen input of an open commit, with its late ballots and the current waivers.
func (l *Ledger) restoreInput(decided *claim.Decision, row *wire.OpenCommitRow) decision.Input {
	input := l.rulesByEpoch[decided.MembershipEpoch].RestoreInput(decided)
	for _, late := range row.LateBallots {
		ballot := &input.Ballots[late.Replica]
		ballot.Cast, ballot.Form = true, claim.Form{Verdict: claim.Verdict(late.Verdict), PayoutCents: late.PayoutCents, ReasonCodes: late.ReasonCodes}
	}
	input.Waivers = decision.Waivers{
		ByAdmin: replicaset.Set(l.state.WaivedMask), WithDissent: replicaset.Set(l.state.DissentWaivedMask),
		ByRemoval: l.membership.GetRemoved(), HasTimedOut: row.ReleaseDeadlineMs != 0 && row.ReleaseDeadlineMs <= l.state.OrderingMs,
	}
	for replica := range l.state.Replicas {
		input.Waivers.ByExclusion.SetMember(replica, l.IsExcluded(replica))
	}
	return input
}

// buildFinalization returns nil if a waiting commit still waits, or if a queued one stays in the review queue and no further replica contests it.
func (l *Ledger) buildFinalization(decided *claim.Decision, row *wire.OpenCommitRow, history *wire.ClaimRow, input decision.Input, policy *checker.Policy) (*record.Finalization, error) {
	prior, err := l.readPredecessors(decided, decided.Ballots.RepeatedAttempts, history)
	if err != nil {
		return nil, err
	}
	review := l.reviewCommit(decided, input, policy, prior)
	hasNewDissenter := slices.ContainsFunc(review.Dissents, func(dissent claim.Dissent) bool { return !hasReplica(row.DissenterMask, dissent.Replica) })
	if review.Hold == claim.AwaitingBallots || !row.IsWaiting && !hasNewDissenter && (!review.IsConfirmed || review.Hold == claim.EarlierDissent) {
		return nil, nil
	}
	finalized := &record.Finalization{
		ClaimID: decided.ClaimID, Sequence: history.DecidedCount + 1, DecisionSequence: decided.Sequence, Verdict: decided.Verdict,
		Hold: review.Hold, Open: review.IsOpen(), Dissents: review.Dissents, Waived: input.ListWaivers(),
		LateVoters:   (replicaset.New(decided.Ballots.Missing...) &^ review.Missing).ListReplicas(),
		RulesVersion: decided.RulesVersion, Simulated: decided.Simulated, Terms: decided.Terms,
	}
	if review.IsComplete {
		finalized.PayoutCents, finalized.ReasonCodes = &review.Form.PayoutCents, review.Form.ReasonCodes
	} else {
		finalized.SuggestedCents = decision.ComputeSuggestedCents(input, decided.Outcome, decided.Verdict)
	}
	if finalized.QueueCause = finalized.GetOwnQueueCause(); claimindex.HasLaterQueueCause(history, decided.Sequence) {
		finalized.QueueCause = history.QueueCause
	}
	if history.DecidedCount > decided.Sequence {
		newest, err := l.log.ReadDecision(history.LatestRecordIndex)
		if err != nil {
			return nil, err
		}
		if newest.ClaimID != decided.ClaimID {
			finalized.NewestClaimID = newest.ClaimID
		}
	}
	return finalized, nil
}
