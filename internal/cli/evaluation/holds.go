package evaluation

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// historyStates holds the recorded state of each history of an export, by original claim ID.
type historyStates map[string]*record.HistoryState

func (h historyStates) applyEntry(entry record.Entry) {
	claimID, _, _ := entry.GetHistoryPosition()
	if state := h[claim.GetOriginalID(claimID)]; state != nil {
		state.ApplyEntry(entry)
	}
}

// getPriorState returns the state before the decision of audit. A history that began before the export
// starts from the context that its first exported decision pinned.
func (h historyStates) getPriorState(audit *verify.AuditBundle) record.HistoryState {
	decided := &audit.Result.Decision
	originalID := claim.GetOriginalID(decided.ClaimID)
	if h[originalID] == nil {
		h[originalID] = &record.HistoryState{
			AwardedCents: audit.History.OwedCents, HasOpenDissent: decided.FollowsDissent, HasResolution: audit.History.Resolution != nil,
		}
	}
	return *h[originalID]
}

// findCandidateHold returns the hold that result would have in place of recorded. Dissent that recorded
// has closed counts as closed.
func findCandidateHold(prior record.HistoryState, recorded *claim.Decision, result decision.Result) claim.Hold {
	if !recorded.SupportsHolds() {
		return ""
	}
	// prior is only an estimate for a history that began before the export, while the recorded hold is exact.
	if result.Outcome == recorded.Outcome && result.Form.Verdict == recorded.Verdict && (recorded.PayoutCents == nil || *recorded.PayoutCents == result.Form.PayoutCents) {
		return recorded.Hold
	}
	if recorded.IsCommit() {
		prior.HasOpenDissent = recorded.Hold == claim.EarlierDissent
	}
	candidate := &claim.Decision{Outcome: result.Outcome, Verdict: result.Form.Verdict, Submitter: recorded.Submitter}
	if result.Outcome == claim.SemanticCommit {
		candidate.PayoutCents = &result.Form.PayoutCents
	}
	return prior.FindHold(candidate)
}
