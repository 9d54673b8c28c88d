package clustersim

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// holdState restates the rules of holds for one history of the canonical log, which has no resolution.
type holdState struct {
	history    *history
	totalCents int64
	hasDissent bool
	// closableClaimID is set if the dissent consists of aborts of that ID which lacked an answer.
	closableClaimID string
}

func (s *simulation) checkHold(decided *submission) {
	decision, state := decided.decision, s.log.holdStates[decided.history.originalID]
	cents, isSet := decision.GetProposedCents()
	var allowed []claim.Hold
	if decision.IsCommit() && state.hasDissent {
		allowed = append(allowed, claim.EarlierDissent)
	}
	switch {
	case allowed != nil && state.closableClaimID != decision.ClaimID:
	case isSet && cents < state.totalCents:
		allowed = append(allowed, claim.PayoutDecrease)
	default:
		allowed = append(allowed, "")
	}
	if decision.SupportsHolds() && !slices.Contains(allowed, decision.Hold) {
		s.failCheck(CheckHold, "%s, attempt %d, has the hold %q; expected one of %q", decision.ClaimID, decision.Attempt, decision.Hold, allowed)
	}

	next := holdState{history: decided.history, totalCents: state.totalCents, hasDissent: true}
	switch {
	case decision.Hold != "":
		s.countCoverage(CoverageHold, 1)
	case isSet:
		next.totalCents, next.hasDissent = cents, false
	case !decision.IsCommit() && decision.Explanation.Approvals+decision.Explanation.Denials < 2:
		next.hasDissent = state.hasDissent
	}
	if !decision.IsCommit() && decision.Explanation.Missing+decision.Explanation.Abstentions > 0 && (!state.hasDissent || state.closableClaimID == decision.ClaimID) {
		next.closableClaimID = decision.ClaimID
	}
	s.log.holdStates[decided.history.originalID] = next
}

func (s *simulation) checkLateDissent(dissent *record.LateDissent) {
	s.countCoverage(CoverageLateDissent, 1)
	originalID := claim.GetOriginalID(dissent.ClaimID)
	if !s.log.committedIDs[dissent.ContestedClaimID] || claim.GetOriginalID(dissent.ContestedClaimID) != originalID {
		s.failCheck(CheckHold, "late dissent names %s, which is no commit in the history of %s", dissent.ContestedClaimID, originalID)
	}
	state := s.log.holdStates[originalID]
	if state.history.decidedCount++; dissent.Sequence != state.history.decidedCount {
		s.failCheck(CheckOrder, "the late dissent of %s has sequence %d; expected %d", originalID, dissent.Sequence, state.history.decidedCount)
	}
	state.hasDissent, state.closableClaimID = true, ""
	s.log.holdStates[originalID] = state
}
