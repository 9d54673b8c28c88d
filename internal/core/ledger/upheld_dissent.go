package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// refundUpheldDissent removes from calibration the dissent on the resolved claim that agrees with form, the person's answer.
// An answer that also agrees with the majority upholds nothing.
func (l *Ledger) refundUpheldDissent(candidate *resolutionCandidate, form claim.Form) error {
	// Keeping a total restates an earlier approval, so it gives this claim an amount, but no verdict or reasons.
	isAmountOnly := candidate.Action == record.KeepTotal && form.Verdict == claim.Approve
	agreesWithForm := func(answer *claim.Form) bool {
		expected := form
		if isAmountOnly {
			expected.ReasonCodes = answer.ReasonCodes
		}
		return decision.Agree(answer, &expected, candidate.policy)
	}
	scored, err := l.readLastScoredDecision(claim.GetOriginalID(candidate.ClaimID), candidate.state.DecidedCount)
	if scored == nil || scored.Explanation == nil || agreesWithForm(&scored.Explanation.LeadingAnswer) {
		return err
	}
	for _, dissent := range scored.Explanation.Dissents {
		isOtherVerdict := dissent.Answer.Verdict != scored.Verdict
		if !isAmountOnly && isOtherVerdict && dissent.Answer.Verdict == form.Verdict || agreesWithForm(&dissent.Answer) {
			l.calibration.RefundDissent(dissent.Replica, isOtherVerdict)
		}
	}
	return nil
}

// readLastScoredDecision returns the newest decision of a history whose votes calibration has scored, or nil if a
// resolution follows it. A decision is thus refunded at most once.
func (l *Ledger) readLastScoredDecision(originalID string, lastSequence uint64) (*claim.Decision, error) {
	for sequence := lastSequence; sequence > 0; sequence-- {
		entry, err := l.readHistoryEntry(originalID, sequence)
		if err != nil || entry.Resolution != nil {
			return nil, err
		}
		if entry.Decision != nil && !entry.Decision.FollowsDissent {
			return entry.Decision, nil
		}
	}
	return nil, nil
}
