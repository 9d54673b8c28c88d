package legacy

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// RefundUpheldDissent removes from calibration the dissent on the resolved claim that agrees with form, the person's answer.
// An answer that also agrees with the majority upholds nothing. Calibration has scored only the first decision of
// the dispute, so each of its dissenters gets one refund if form upholds its dissent on that decision or on a later one.
func (e *Executor) RefundUpheldDissent(request *record.ResolutionRequest, lastSequence uint64, policy *checker.Policy, form claim.Form) error {
	// Keeping a total restates an earlier approval, so it gives this claim an amount, but no verdict or reasons.
	isAmountOnly := request.Action == record.KeepTotal && form.Verdict == claim.Approve
	agreesWithForm := func(answer *claim.Form) bool {
		expected := form
		if isAmountOnly {
			expected.ReasonCodes = answer.ReasonCodes
		}
		return decision.Agree(answer, &expected, policy)
	}
	decisions, err := e.readUnresolvedDecisions(claim.GetOriginalID(request.ClaimID), lastSequence)
	if len(decisions) == 0 || decisions[0].Explanation == nil {
		return err
	}
	upheldReplicas := map[int]bool{}
	for _, decided := range decisions {
		if decided.Explanation == nil || agreesWithForm(&decided.Explanation.LeadingAnswer) {
			continue
		}
		for _, dissent := range decided.Explanation.Dissents {
			isOtherVerdict := dissent.Answer.Verdict != decided.Verdict
			if !isAmountOnly && isOtherVerdict && dissent.Answer.Verdict == form.Verdict || agreesWithForm(&dissent.Answer) {
				upheldReplicas[dissent.Replica] = true
			}
		}
	}
	scored := decisions[0]
	for _, dissent := range scored.Explanation.Dissents {
		if upheldReplicas[dissent.Replica] {
			e.state.Calibration.RefundDissent(dissent.Replica, dissent.Answer.Verdict != scored.Verdict)
		}
	}
	return nil
}

// readUnresolvedDecisions returns the newest decision of a history whose votes calibration has scored, and then the
// later ones. It returns nil if a resolution follows the scored decision, which is thus refunded at most once.
func (e *Executor) readUnresolvedDecisions(originalID string, lastSequence uint64) ([]*claim.Decision, error) {
	var decisions []*claim.Decision
	for sequence := lastSequence; sequence > 0; sequence-- {
		entry, err := e.histories.ReadHistoryEntry(originalID, sequence)
		if err != nil || entry.Resolution != nil {
			return nil, err
		}
		if entry.Decision == nil {
			continue
		}
		decisions = append(decisions, entry.Decision)
		if !entry.Decision.FollowsDissent {
			slices.Reverse(decisions)
			return decisions, nil
		}
	}
	return nil, nil
}
