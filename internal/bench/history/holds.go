package history

import (
	"cmp"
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

// countLateDissents counts the records of late dissent between two sequences.
func (h *claimHistory) countLateDissents(previous, next uint64) (count uint64) {
	for _, dissent := range h.lateDissents {
		if previous < dissent.Sequence && dissent.Sequence < next {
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
	var (
		totalCents int64
		waiting    []*Decision
	)
	for _, current := range history.records {
		decision, effect := current.decision, current.decision.getEffectAt(current.sequence)
		cents, isSet := effect.GetProposedCents()
		var expected claim.Hold
		switch {
		case !decision.IsCommit():
		case len(waiting) > 0 && waiting[0].Sequence < decision.Sequence:
			expected = claim.AwaitingBallots
		case decision.IsOpen() && slices.Contains(ballotHolds, effect.Hold):
			expected = effect.Hold
		case history.hasOpenDissent(current, effect.Hold != claim.EarlierDissent):
			expected = claim.EarlierDissent
		case isSet && cents < totalCents:
			expected = claim.PayoutDecrease
		}
		if decision.SupportsHolds() && effect.Hold != expected {
			r.addViolation(2, "wrong_hold", "%s has the hold %q; expected %q", current, effect.Hold, expected)
		}
		if isSet && effect.Hold == "" {
			totalCents = cents
		}
		if effect.Hold == claim.AwaitingBallots {
			waiting = append(waiting, decision)
		} else if len(waiting) > 0 && waiting[0] == decision {
			waiting = waiting[1:]
		}
	}
}

// ballotHolds lists the holds that follow from a commit's own ballots. checkBallots reports a commit that lacks one.
var ballotHolds = []claim.Hold{claim.AwaitingBallots, claim.MissingBallots, claim.LateDissent, claim.DiscountedDissent, claim.Abstentions}

// hasOpenDissent reports whether dissent precedes the commit of current, as of that record. With closesOwnAborts,
// it ignores the aborts of the same claim ID whose dissent a retry can close.
func (h *claimHistory) hasOpenDissent(current historyRecord, closesOwnAborts bool) bool {
	commit := current.decision
	index, _ := slices.BinarySearchFunc(h.decisions, commit.Sequence, func(d *Decision, sequence uint64) int { return cmp.Compare(d.Sequence, sequence) })
	for _, earlier := range slices.Backward(h.decisions[:index]) {
		switch {
		case earlier.IsCommit():
			return record.Entry{Decision: earlier.getEffectAt(current.sequence)}.NeedsResolution() || h.countLateDissents(earlier.Sequence, commit.Sequence) > 0
		case earlier.Ballots == nil && earlier.IsDisagreement(), earlier.OpensDissent() && earlier.ClaimID != commit.ClaimID,
			earlier.Ballots != nil && earlier.ClaimID == commit.ClaimID && !closesOwnAborts:
			return true
		}
	}
	return false
}
