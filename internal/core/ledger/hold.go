package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// priorHistory describes the records of a history before a decision. It is zero for the first one.
type priorHistory struct {
	record.HistoryState
	recordCount uint64
	// newestDecision is the newest record if that is a decision that needs a person, and otherwise nil.
	newestDecision *claim.Decision
}

func (t *tally) hasHolds() bool { return getNearestRules(t.RulesVersion).Histories.HasHolds }

// isMissingRetryBallots reports whether a retry lacks a first ballot of awaitedMask. It commits only once
// it has them all, because the replicas that missed the previous attempt determine whether it is held.
func (t *tally) isMissingRetryBallots(awaitedMask uint64) bool {
	return t.facts.Attempt > 1 && t.hasHolds() && t.getMissingMask()&awaitedMask != 0
}

// readPriorHistory takes the dissent from the records, because a row may have been stored by a release
// without holds. It reads more than one record only after aborts of earlier rules versions.
func (l *Ledger) readPriorHistory(open *tally) (prior priorHistory, err error) {
	history, err := l.readRow(open.getOriginalID())
	if history == nil {
		return prior, err
	}
	prior.recordCount, prior.AwardedCents, prior.HasResolution = history.DecidedCount, history.AwardedCents, history.LatestResolutionRecordIndex != nil
	isDissentKnown := history.QueueCause == "" || !open.hasHolds()
	for sequence := history.DecidedCount; sequence > 0 && !isDissentKnown; sequence-- {
		entry, err := l.readHistoryEntry(open.getOriginalID(), sequence)
		if err != nil {
			return prior, err
		}
		if sequence == history.DecidedCount {
			prior.newestDecision = entry.Decision
		}
		prior.HasOpenDissent, isDissentKnown = entry.GetOpenDissent()
	}
	return prior, nil
}

// applyHoldRules completes decided, which is the record of open, with the members of rules version 3.
func (l *Ledger) applyHoldRules(decided *claim.Decision, open *tally, input decision.Input, prior priorHistory) {
	decided.FollowsDissent = prior.HasOpenDissent
	decided.SuggestedCents = decision.ComputeSuggestedCents(input, decided.Outcome, decided.Verdict)
	decided.Ballots = decision.ExtractBallots(input, decided)
	if earlier := prior.newestDecision; earlier != nil && earlier.Ballots != nil && open.isRepetitionOf(earlier) {
		prior.HasOpenDissent = !l.rule.ConfirmsCommit(earlier.Ballots, input, open.policy, &open.facts)
	}
	decided.Hold = prior.FindHold(decided)
}

// isRepetitionOf reports whether t is the next attempt after earlier, with the same claim and policy.
// Only then do the ballots of both answer the same question.
func (t *tally) isRepetitionOf(earlier *claim.Decision) bool {
	previous := t.facts
	previous.Attempt--
	return previous.ComputeDigest() == earlier.ClaimDigest && t.policy.GetDigest() == earlier.PolicyDigest
}
