package clustersim

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// holdState restates the holds that follow from a history of the canonical log, which has no resolution.
type holdState struct {
	totalCents int64
	// dissent holds the decisions that have opened dissent since the last one that was owed.
	dissent []*submission
}

func (state holdState) addDecision(decided *submission) holdState {
	decision := &decided.effective
	opensDissent := decision.IsCommit()
	switch {
	case decided.isOwed():
		state.totalCents, _ = decision.GetProposedCents()
		state.dissent, opensDissent = nil, false
	case opensDissent:
	case decided.tally != nil:
		opensDissent = decided.tally.opensDissent
	default:
		opensDissent = decision.Explanation.Approvals+decision.Explanation.Denials >= 2
	}
	if opensDissent || decided.precedesLateDissent {
		state.dissent = append(state.dissent, decided)
	}
	return state
}

// hasLastingDissent reports whether state has dissent that retry cannot close.
func (state holdState) hasLastingDissent(retry *submission) bool {
	return slices.ContainsFunc(state.dissent, func(earlier *submission) bool {
		if retry.tally != nil {
			return !slices.Contains(listRepeatedAborts(retry), earlier)
		}
		explanation := earlier.decision.Explanation
		return earlier.claim.ID != retry.claim.ID || earlier.precedesLateDissent || explanation.Missing+explanation.Abstentions == 0
	})
}

// checkHold leaves it to checkPayment whether the ballots allow the hold, or none.
func (s *simulation) checkHold(decided *submission) {
	var state holdState
	for _, earlier := range decided.history.submissions[:decided.order] {
		if earlier.decision != nil {
			state = state.addDecision(earlier)
		}
	}
	decision := &decided.effective
	cents, isSet := decision.GetProposedCents()
	var allowed []claim.Hold
	switch {
	case decision.IsCommit() && state.hasLastingDissent(decided):
		allowed = []claim.Hold{claim.EarlierDissent}
	case isSet && cents < state.totalCents:
		allowed = []claim.Hold{claim.PayoutDecrease}
	default:
		allowed = []claim.Hold{""}
	}
	if tally := decided.tally; decision.IsCommit() && (tally == nil && state.dissent != nil || tally != nil && tally.mayHaveEarlierDissent) {
		allowed = append(allowed, claim.EarlierDissent)
	}
	if decision.IsCommit() && decided.tally != nil {
		allowed = append(allowed, ballotHolds...)
	}
	if decision.SupportsHolds() && !slices.Contains(allowed, decision.Hold) {
		s.failCheck(CheckHold, "%s, attempt %d, has the hold %q; expected one of %q", decision.ClaimID, decision.Attempt, decision.Hold, allowed)
	}
	if decision.Hold != "" {
		s.countCoverage(CoverageHold, 1)
	}
	if decided.isOwed() {
		decided.history.totalCents = cents
	}
}

func (s *simulation) checkLateDissent(dissent *record.LateDissent) {
	s.countCoverage(CoverageLateDissent, 1)
	originalID := claim.GetOriginalID(dissent.ClaimID)
	if !s.log.committedIDs[dissent.ContestedClaimID] || claim.GetOriginalID(dissent.ContestedClaimID) != originalID {
		s.failCheck(CheckHold, "late dissent names %s, which is no commit in the history of %s", dissent.ContestedClaimID, originalID)
	}
	h := s.log.histories[originalID]
	if h.decidedCount++; dissent.Sequence != h.decidedCount {
		s.failCheck(CheckOrder, "the late dissent of %s has sequence %d; expected %d", originalID, dissent.Sequence, h.decidedCount)
	}
	h.lastDecided.precedesLateDissent = true
}
