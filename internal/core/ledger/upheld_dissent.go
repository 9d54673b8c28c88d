package ledger

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// refundUpheldDissent removes from calibration the dissent on the resolved claim that agrees with form, the person's answer.
// An answer that also agrees with the majority upholds nothing.
func (l *Ledger) refundUpheldDissent(candidate *resolutionCandidate, form claim.Form) error {
	// Keeping a total restates an earlier approval, and does not approve this claim.
	if candidate.Action == record.KeepTotal && form.Verdict == claim.Approve {
		return nil
	}
	scored, err := l.readLastScoredDecision(candidate.state)
	if scored == nil || scored.Explanation == nil || decision.Agree(&scored.Explanation.LeadingAnswer, &form, candidate.policy) {
		return err
	}
	for _, dissent := range scored.Explanation.Dissents {
		isOtherVerdict := dissent.Answer.Verdict != scored.Verdict
		if isOtherVerdict && dissent.Answer.Verdict == form.Verdict || decision.Agree(&dissent.Answer, &form, candidate.policy) {
			l.calibration.RefundDissent(dissent.Replica, isOtherVerdict)
		}
	}
	return nil
}

// readLastScoredDecision returns the newest decision of a claim ID whose votes calibration has scored, or nil.
func (l *Ledger) readLastScoredDecision(state claimState) (*claim.Decision, error) {
	for _, attempt := range slices.Backward(state.Attempts) {
		if decided, err := l.readDecision(attempt.GetRecordIndex()); err != nil || !decided.FollowsDissent {
			return decided, err
		}
	}
	return nil, nil
}
