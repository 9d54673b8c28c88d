package settlement

import (
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/tally"
)

// settleInSteps is settleCandidates in parts, each of which ends where the committee may get a support margin. Disputed claims
// that end in one commit, as those of a burst do at their expiry, would otherwise all be decided without that margin.
func (s *Settler) settleInSteps(candidates []*tally.Tally) error {
	for len(candidates) > 0 {
		stepLength := s.computeStepLength(candidates)
		step := slices.DeleteFunc(candidates[:stepLength], func(open *tally.Tally) bool { return open.IsClosed() })
		if err := s.settleCandidates(step); err != nil {
			return err
		}
		if candidates = candidates[stepLength:]; len(candidates) == 0 {
			candidates, s.successors = s.successors, nil
		}
		if margin := s.state.Calibration.GetSupportMargin(); margin > s.state.Conditions.SupportMargin && margin == s.state.Conditions.ReachableMargin {
			s.state.Conditions.SupportMargin, s.state.NeedsReevaluation = margin, true
		}
	}
	return nil
}

func (s *Settler) computeStepLength(candidates []*tally.Tally) int {
	disputedCount := 0
	for index := 0; index < len(candidates) && s.state.Conditions.ReachableMargin > s.state.Conditions.SupportMargin; index++ {
		if open := candidates[index]; s.isComplete(open) && open.HasDifferingAnswers() {
			if disputedCount++; s.state.Calibration.ComputeReachableMargin(disputedCount) > 0 {
				return index + 1
			}
		}
	}
	return len(candidates)
}
