package clustersim

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/record"
)

// holdState restates the holds that follow from a history of the canonical log, which has no resolution.
type holdState struct {
	totalCents int64
	hasDissent bool
	// closableClaimID is set if the dissent consists of aborts of that ID which a retry may close.
	closableClaimID string
}

func (state holdState) addDecision(decided *submission) holdState {
	decision := &decided.effective
	next := holdState{totalCents: state.totalCents, hasDissent: true}
	switch {
	case decided.isOwed():
		next.totalCents, _ = decision.GetProposedCents()
		next.hasDissent = false
	case !decision.IsCommit() && decision.Explanation.Approvals+decision.Explanation.Denials < 2 && !decision.OpensDissent():
		next.hasDissent = state.hasDissent
	}
	if decided.precedesLateDissent {
		next.hasDissent = true
	} else if !decision.IsCommit() && (!state.hasDissent || state.closableClaimID == decision.ClaimID) &&
		(decision.Explanation.Missing+decision.Explanation.Abstentions > 0 || decision.SupportsFinalization()) {
		next.closableClaimID = decision.ClaimID
	}
	return next
}

// followsContestedAbort reports whether an abort of the same claim ID has unwaived answers that contest decided.
func (s *simulation) followsContestedAbort(decided *submission) bool {
	return slices.ContainsFunc(decided.history.submissions[:decided.order], func(earlier *submission) bool {
		if earlier.claim.ID != decided.claim.ID || earlier.effective.Ballots == nil {
			return false
		}
		var rivals replicaset.Set
		for _, answer := range earlier.effective.Ballots.Answers {
			rivals.SetMember(answer.Replica, answer.First.Verdict != decided.decision.Verdict)
		}
		for _, waiver := range decided.effective.Waived {
			if waiver.Cause == claim.WaivedByExclusion {
				rivals.Remove(waiver.Replica)
			}
		}
		return s.spansFamilies(earlier.effective.MembershipEpoch, rivals&^s.log.waivers.withDissent)
	})
}

// checkHold leaves the holds that follow from a commit's own ballots to checkPayment.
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
	if _, _, earlierRivals := s.mergeAborts(decided); decision.IsCommit() && !state.hasDissent && earlierRivals != 0 {
		// A lone answer opens no dissent, but counts against a retry.
		state.hasDissent, state.closableClaimID = true, decision.ClaimID
	}
	if decision.IsCommit() && state.hasDissent {
		allowed = append(allowed, claim.EarlierDissent)
	}
	switch {
	case allowed != nil && (state.closableClaimID != decision.ClaimID || decision.SupportsFinalization() && s.followsContestedAbort(decided)):
	case isSet && cents < state.totalCents:
		allowed = append(allowed, claim.PayoutDecrease)
	default:
		allowed = append(allowed, "")
	}
	if decided.decision.IsOpen() {
		allowed = append(allowed, claim.AwaitingBallots, claim.MissingBallots, claim.LateDissent, claim.DiscountedDissent, claim.Abstentions)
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
