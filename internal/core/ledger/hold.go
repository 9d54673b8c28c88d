package ledger

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// priorHistory describes the records of a history before a decision. It is zero for the first one.
type priorHistory struct {
	record.HistoryState
	recordCount uint64
	// closableAborts holds the aborts with Ballots behind the open dissent, unless the decision cannot close it.
	closableAborts []*claim.Decision
	// These are set from rules version 5. repeatedAttempts is claim.Ballots.RepeatedAttempts.
	hasWaitingCommit bool
	queueCause       string
	repeatedAttempts int
}

func (t *tally) hasHolds() bool { return rules.GetNearestDefinition(t.RulesVersion).Histories.HasHolds }

// isMissingRetryBallots reports whether a retry lacks a first ballot of awaitedMask. It commits only once
// it has them all, because the replicas that missed the previous attempt determine whether it is held.
func (t *tally) isMissingRetryBallots(awaitedMask uint64) bool {
	return t.facts.Attempt > 1 && t.hasHolds() && t.getMissingMask()&awaitedMask != 0
}

// readPriorHistory takes the dissent from the records, because a row may have been stored by a release
// without holds. It reads more than one record only after several aborts.
func (l *Ledger) readPriorHistory(open *tally) (prior priorHistory, err error) {
	history, err := l.index.ReadRow(open.getOriginalID())
	if history == nil {
		return prior, err
	} else if open.hasFinalization() {
		return l.readTallyPredecessors(open, history)
	}
	prior.recordCount, prior.AwardedCents, prior.HasResolution = history.DecidedCount, history.AwardedCents, history.LatestResolutionRecordIndex != nil
	isDissentKnown := history.QueueCause == "" || !open.hasHolds()
	for sequence := history.DecidedCount; sequence > 0 && !isDissentKnown; sequence-- {
		entry, err := l.readHistoryEntry(open.getOriginalID(), sequence)
		if err != nil {
			return prior, err
		}
		prior.HasOpenDissent, isDissentKnown = entry.GetOpenDissent()
	}
	if prior.HasOpenDissent && claim.Outcome(open.Pending.Outcome) != claim.Abort {
		prior.closableAborts, err = l.readClosableAborts(open, history.DecidedCount)
	}
	if err == nil && history.QueueCause != "" && open.RulesVersion >= record.UnrecordedDissentRulesVersion && (!prior.HasOpenDissent || prior.closableAborts != nil) {
		prior.HasUnrecordedDissent, err = l.readUnrecordedDissent(open.getOriginalID(), history.DecidedCount)
		prior.HasOpenDissent = prior.HasOpenDissent || prior.HasUnrecordedDissent
	}
	return prior, err
}

// readUnrecordedDissent searches the aborts that end at newestSequence, back to one whose own search found nothing.
func (l *Ledger) readUnrecordedDissent(originalID string, newestSequence uint64) (bool, error) {
	for sequence := newestSequence; sequence > 0; sequence-- {
		entry, err := l.readHistoryEntry(originalID, sequence)
		if err != nil || entry.HasUnrecordedDissent() {
			return err == nil, err
		}
		if earlier := entry.Decision; earlier == nil || earlier.IsCommit() || earlier.RulesVersion >= record.UnrecordedDissentRulesVersion && !earlier.FollowsDissent {
			break
		}
	}
	return false, nil
}

// readClosableAborts returns nil unless all records from the opening of the dissent to newestSequence are
// earlier attempts of open, with the same claim and policy. Only then do their ballots answer the same question.
func (l *Ledger) readClosableAborts(open *tally, newestSequence uint64) (aborts []*claim.Decision, err error) {
	for facts, sequence := open.facts, newestSequence; facts.Attempt > 1; sequence-- {
		facts.Attempt--
		entry, err := l.readHistoryEntry(open.getOriginalID(), sequence)
		earlier := entry.Decision
		if err != nil || earlier == nil || earlier.ClaimDigest != facts.ComputeDigest() || earlier.PolicyDigest != open.policy.GetDigest() ||
			earlier.IsDisagreement() && earlier.Ballots == nil {
			return nil, err
		}
		if earlier.Ballots != nil {
			aborts = append(aborts, earlier)
		}
		if !earlier.FollowsDissent && earlier.SupportsHolds() {
			return aborts, nil
		}
	}
	return nil, nil
}

// applyHoldRules completes decided, which is the record of open, with the members of rules version 3.
func (l *Ledger) applyHoldRules(decided *claim.Decision, open *tally, input decision.Input, prior priorHistory) {
	decided.FollowsDissent = prior.HasOpenDissent
	decided.SuggestedCents = decision.ComputeSuggestedCents(input, decided.Outcome, decided.Verdict)
	decided.Ballots = l.selectRule(open).ExtractBallots(input, decided)
	if open.hasFinalization() {
		l.applyReview(decided, open, input, prior)
		return
	}
	if prior.closableAborts != nil {
		prior.HasOpenDissent = slices.ContainsFunc(prior.closableAborts, func(earlier *claim.Decision) bool {
			return !l.getLegacyRule(open).ConfirmsCommit(earlier.Ballots, input, open.policy, &open.facts)
		})
	}
	decided.Hold = prior.FindHold(decided)
}
