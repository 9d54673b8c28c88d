package record

import "github.com/lorvane/quorate/claim"

// GetHistoryPosition returns the claim ID and the sequence of a decision or a resolution. For the
// other kinds, which belong to no history, ok is false.
func (e Entry) GetHistoryPosition() (claimID string, sequence uint64, ok bool) {
	switch {
	case e.Decision != nil:
		return e.Decision.ClaimID, e.Decision.Sequence, true
	case e.Resolution != nil:
		return e.Resolution.ClaimID, e.Resolution.Sequence, true
	}
	return "", 0, false
}

// GetOwedCents returns the total that is owed on the record's history from this record on. If
// isSet is false, the record leaves that total unchanged. A history starts at 0.
//
// A semantic commit or a resolution sets the total to its payout, and a committed denial of either
// kind sets it to 0. An abort or an approving verdict commit leaves it. A simulated record owes nothing.
func (e Entry) GetOwedCents() (cents int64, isSet bool) {
	if e.Decision != nil && e.Decision.Simulated || e.Resolution != nil && e.Resolution.Simulated {
		return 0, true
	}
	return e.GetAwardedCents()
}

// GetAwardedCents is GetOwedCents as if the record were not simulated. A policy's rules see this
// amount, so that they behave in a simulation as they do in production. It authorizes no payment.
func (e Entry) GetAwardedCents() (cents int64, isSet bool) {
	switch decided := e.Decision; {
	case e.Resolution != nil && e.Resolution.Verdict == claim.Approve:
		return e.Resolution.PayoutCents, true
	case e.Resolution != nil:
		return 0, true
	case decided == nil || !decided.IsCommit():
		return 0, false
	case decided.Verdict == claim.Deny:
		return 0, true
	case decided.PayoutCents != nil:
		return *decided.PayoutCents, true
	}
	return 0, false
}

// ListQueueCauses returns every result of GetQueueCause but the empty string. Stored rows depend on the order.
func ListQueueCauses() []string {
	return []string{string(claim.VerdictCommit), string(claim.SplitVerdict), string(claim.Contested), string(claim.InsufficientVotes), string(claim.Expired)}
}

// GetQueueCause returns why a history that ends with this record needs a person: the reason of an
// abort, or "verdict_commit" for an approval without an amount. It is empty for any other record.
func (e Entry) GetQueueCause() string {
	switch decided := e.Decision; {
	case decided == nil:
		return ""
	case decided.Outcome == claim.VerdictCommit && decided.Verdict == claim.Approve:
		return string(claim.VerdictCommit)
	default:
		return string(decided.AbortReason)
	}
}

// NeedsResolution reports whether a history that ends with this record is in the queue.
func (e Entry) NeedsResolution() bool { return e.GetQueueCause() != "" }

// HasOwnClaim reports whether a claim was submitted for the record: it is a decision, or a resolution that overturns.
func (e Entry) HasOwnClaim() bool {
	return e.Decision != nil || e.Resolution != nil && e.Resolution.Overturns
}
