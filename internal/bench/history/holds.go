package history

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// ListLateDissents returns the late dissent in the feed, by original claim ID and in log order.
func (r *Recorder) ListLateDissents() map[string][]*record.LateDissent {
	byOriginalID := map[string][]*record.LateDissent{}
	for _, event := range r.events {
		if dissent := event.LateDissent; dissent != nil {
			originalID := claim.GetOriginalID(dissent.ClaimID)
			byOriginalID[originalID] = append(byOriginalID[originalID], dissent)
		}
	}
	return byOriginalID
}

// countLateDissents counts the records of late dissent between two decisions.
func (h *claimHistory) countLateDissents(previous, next *Decision) (count uint64) {
	for _, dissent := range h.lateDissents {
		if previous.Sequence < dissent.Sequence && dissent.Sequence < next.Sequence {
			count++
		}
	}
	return count
}

// checkHolds restates the rules of holds for a complete history without resolutions and payout limits.
func (r *Recorder) checkHolds(history *claimHistory) {
	for _, dissent := range history.lateDissents {
		if !slices.ContainsFunc(history.decisions, func(d *Decision) bool {
			return d.IsCommit() && d.ClaimID == dissent.ContestedClaimID && d.Sequence == dissent.ContestedSequence
		}) {
			r.addViolation(2, "wrong_hold", "the late dissent against %s names no commit", dissent.ContestedClaimID)
		}
	}
	var totalCents int64
	hasDissent, mayCloseDissent, previous := false, false, &Decision{}
	for _, decision := range history.decisions {
		hasLateDissent := history.countLateDissents(previous, decision) > 0
		hasDissent = hasDissent || hasLateDissent
		mayCloseDissent = mayCloseDissent && previous.ClaimID == decision.ClaimID && !hasLateDissent
		cents, isSet := decision.GetProposedCents()
		var expected claim.Hold
		if decision.IsCommit() && hasDissent && (!mayCloseDissent || decision.Hold == claim.EarlierDissent) {
			expected = claim.EarlierDissent
		} else if isSet && cents < totalCents {
			expected = claim.PayoutDecrease
		}
		if decision.SupportsHolds() && decision.Hold != expected {
			r.addViolation(2, "wrong_hold", "%s has the hold %q; expected %q", decision, decision.Hold, expected)
		}
		mayCloseDissent = (mayCloseDissent || !hasDissent) && !decision.IsCommit() && (decision.Ballots != nil || !decision.IsDisagreement())
		if isSet && decision.Hold == "" {
			totalCents, hasDissent = cents, false
		} else {
			hasDissent = hasDissent || decision.IsCommit() || decision.IsDisagreement() || decision.Ballots != nil
		}
		previous = decision
	}
}
