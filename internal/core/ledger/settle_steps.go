package ledger

import (
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/claim"
)

// settleInSteps is settleCandidates in parts, each of which ends where the committee may get a support margin. Disputed claims
// that end in one commit, as those of a burst do at their expiry, would otherwise all be decided without that margin.
func (e *execution) settleInSteps(candidates []*tally) error {
	for len(candidates) > 0 {
		stepLength := e.computeStepLength(candidates)
		step := slices.DeleteFunc(candidates[:stepLength], func(open *tally) bool { return open.element == nil })
		if err := e.settleCandidates(step); err != nil {
			return err
		}
		if candidates = candidates[stepLength:]; len(candidates) == 0 {
			candidates, e.successors = e.successors, nil
		}
		if margin := e.calibration.GetSupportMargin(); margin > e.conditions.supportMargin && margin == e.conditions.reachableMargin {
			e.conditions.supportMargin, e.isReevaluationDue = margin, true
		}
	}
	return nil
}

func (e *execution) computeStepLength(candidates []*tally) int {
	disputedCount := 0
	for index := 0; index < len(candidates) && e.conditions.reachableMargin > e.conditions.supportMargin; index++ {
		if open := candidates[index]; e.isComplete(open) && open.hasDifferingAnswers() {
			if disputedCount++; e.calibration.ComputeReachableMargin(disputedCount) > 0 {
				return index + 1
			}
		}
	}
	return len(candidates)
}

func (t *tally) hasDifferingAnswers() bool {
	for index := range t.votes {
		if form := t.votes[index].getForm(); form.Verdict != claim.NoVerdict {
			return t.countAgreeingBallots(form) < bits.OnesCount64(t.approvingMask|t.denyingMask)
		}
	}
	return false
}
