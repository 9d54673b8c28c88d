package evaluation

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// historyStates holds the recorded state of each history of an export, by original claim ID.
type historyStates map[string]*historyState

type historyState struct {
	record.HistoryState
	// firstSequence is that of the first decision with an audit bundle. From there on, a finalization is applied
	// together with its commit, because the next commit takes effect after it.
	firstSequence uint64
}

func (h historyStates) applyEntry(entry record.Entry) {
	claimID, _, _ := entry.GetHistoryPosition()
	if state := h[claim.GetOriginalID(claimID)]; state != nil && (entry.Finalization == nil || entry.Finalization.DecisionSequence < state.firstSequence) {
		state.ApplyEntry(entry)
	}
}

// getPriorState returns the state before the decision of audit. A history that began before the export
// starts from the context that its first exported decision pinned.
func (h historyStates) getPriorState(audit *verify.AuditBundle) record.HistoryState {
	decided := &audit.Result.Decision
	originalID := claim.GetOriginalID(decided.ClaimID)
	if h[originalID] == nil {
		h[originalID] = &historyState{record.HistoryState{
			AwardedCents: audit.History.OwedCents, HasOpenDissent: decided.FollowsDissent, HasResolution: audit.History.Resolution != nil,
		}, decided.Sequence}
	}
	return h[originalID].HistoryState
}

// findCandidateHold returns the hold that its history would give result in place of recorded. Dissent that recorded
// has closed counts as closed. isDisputedEarlier means that the ballots of its repeated aborts contest recorded.
func findCandidateHold(prior record.HistoryState, recorded *claim.Decision, result Outcome, isDisputedEarlier bool) claim.Hold {
	if !recorded.SupportsHolds() {
		return ""
	}
	hasBallotHold := isDisputedEarlier && recorded.Hold == claim.EarlierDissent ||
		slices.Contains([]claim.Hold{claim.AwaitingBallots, claim.MissingBallots, claim.LateDissent, claim.DiscountedDissent, claim.Abstentions}, recorded.Hold)
	// prior is only an estimate for a history that began before the export, while the recorded hold is exact.
	if !hasBallotHold && result.Outcome == recorded.Outcome && result.Verdict == recorded.Verdict && (recorded.PayoutCents == nil || *recorded.PayoutCents == result.PayoutCents) {
		return recorded.Hold
	}
	if recorded.IsCommit() && !hasBallotHold {
		prior.HasOpenDissent = recorded.Hold == claim.EarlierDissent
	}
	candidate := result.buildDecision()
	candidate.Submitter = recorded.Submitter
	return prior.FindHold(candidate)
}
