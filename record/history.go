package record

import (
	"cmp"

	"github.com/lorvane/quorate/claim"
)

// GetHistoryPosition returns the claim ID and the sequence of a decision, a finalization, a resolution or late
// dissent. For the other kinds, which belong to no history, ok is false.
func (e Entry) GetHistoryPosition() (claimID string, sequence uint64, ok bool) {
	switch {
	case e.Decision != nil:
		return e.Decision.ClaimID, e.Decision.Sequence, true
	case e.Resolution != nil:
		return e.Resolution.ClaimID, e.Resolution.Sequence, true
	case e.LateDissent != nil:
		return e.LateDissent.ClaimID, e.LateDissent.Sequence, true
	case e.Finalization != nil:
		return e.Finalization.ClaimID, e.Finalization.Sequence, true
	}
	return "", 0, false
}

// GetNewestClaimID returns the claim ID that a resolution names if the history ends with this record.
func (e Entry) GetNewestClaimID() string {
	claimID, _, _ := e.GetHistoryPosition()
	if e.Finalization != nil {
		return cmp.Or(e.Finalization.NewestClaimID, claimID)
	}
	return claimID
}

// GetTerms returns the terms of the claim that GetHistoryPosition names. They are zero under rules version 1.
func (e Entry) GetTerms() claim.Summary {
	switch {
	case e.Decision != nil:
		return e.Decision.Terms
	case e.Resolution != nil:
		return e.Resolution.Terms
	case e.LateDissent != nil:
		return e.LateDissent.Terms
	case e.Finalization != nil:
		return e.Finalization.Terms
	}
	return claim.Summary{}
}

// GetOwedCents returns the total that is owed on the record's history from this record on. If
// isSet is false, the record leaves that total unchanged. A history starts at 0.
//
// A semantic commit or a resolution sets the total to its payout, and a committed denial of either
// kind sets it to 0. An abort, an approving verdict commit, a held commit and late dissent leave it.
// A finalization acts as the commit that Finalization.ApplyTo returns. A simulated record owes nothing.
func (e Entry) GetOwedCents() (cents int64, isSet bool) {
	if e.IsSimulated() {
		return 0, true
	}
	return e.GetAwardedCents()
}

// IsSimulated reports whether the record is a decision, a finalization or a resolution of a simulated cluster.
func (e Entry) IsSimulated() bool {
	return e.Decision != nil && e.Decision.Simulated || e.Resolution != nil && e.Resolution.Simulated || e.Finalization != nil && e.Finalization.Simulated
}

// GetAwardedCents is GetOwedCents as if the record were not simulated. A policy's rules see this
// amount, so that they behave in a simulation as they do in production. It authorizes no payment.
func (e Entry) GetAwardedCents() (cents int64, isSet bool) {
	switch decided := e.Decision; {
	case e.Resolution != nil && e.Resolution.Verdict == claim.Approve:
		return e.Resolution.PayoutCents, true
	case e.Resolution != nil:
		return 0, true
	case decided != nil && decided.Hold == "":
		return decided.GetProposedCents()
	case e.Finalization != nil && e.Finalization.Hold == "":
		return e.Finalization.ApplyTo(claim.Decision{}).GetProposedCents()
	}
	return 0, false
}

// ListQueueCauses returns every result of GetQueueCause but the empty string. Stored rows depend on the order.
func ListQueueCauses() []string {
	return []string{
		string(claim.VerdictCommit), string(claim.SplitVerdict), string(claim.Contested), string(claim.InsufficientVotes), string(claim.Expired),
		string(claim.EarlierDissent), string(claim.PayoutDecrease), string(claim.FollowsResolution), string(claim.PayoutLimit), KindLateDissent,
		string(claim.DiscountedDissent), string(claim.MissingBallots), string(claim.Abstentions),
	}
}

// GetQueueCause returns why a history that ends with this record needs a person: the hold of a commit,
// the reason of an abort, "verdict_commit" for an approval without an amount, or "late_dissent".
// A finalization and a commit that awaits ballots state the cause of their history. It is empty for any other record.
func (e Entry) GetQueueCause() string {
	switch decided := e.Decision; {
	case e.LateDissent != nil:
		return KindLateDissent
	case e.Finalization != nil:
		return e.Finalization.QueueCause
	case decided == nil:
		return ""
	case decided.Hold == claim.AwaitingBallots:
		return decided.QueueCause
	case decided.Hold != "":
		return string(decided.Hold)
	case decided.Outcome == claim.VerdictCommit && decided.Verdict == claim.Approve:
		return string(claim.VerdictCommit)
	default:
		return string(decided.AbortReason)
	}
}

// NeedsResolution reports whether a history that ends with this record is in the review queue.
func (e Entry) NeedsResolution() bool { return e.GetQueueCause() != "" }

// GetOpenDissent reports whether the history has open dissent after this record. If isKnown is false,
// the answer is that of the previous record. A history starts without dissent.
//
// Every record that needs a person opens dissent, except an abort without Decision.OpensDissent and a
// finalization that takes effect, which leave it.
// Every other record closes it.
func (e Entry) GetOpenDissent() (isOpen, isKnown bool) {
	if decided := e.Decision; decided != nil && decided.Outcome == claim.Abort && !decided.OpensDissent() {
		return decided.FollowsDissent, decided.SupportsHolds()
	}
	if e.Finalization != nil && e.Finalization.GetOwnQueueCause() == "" && e.NeedsResolution() {
		return false, false
	}
	return e.NeedsResolution(), true
}

// HasUnrecordedDissent reports whether e is an abort of an earlier rules version whose record may omit answers: it
// was decided before its expiry without all ballots, or it is of version 2, has two answers and is no disagreement.
// Rules version 3 overlooks that dissent, so it holds only the commits of later versions.
func (e Entry) HasUnrecordedDissent() bool {
	decided := e.Decision
	if decided == nil || decided.Outcome != claim.Abort || decided.Explanation == nil || decided.RulesVersion >= UnrecordedDissentRulesVersion {
		return false
	}
	return decided.Explanation.Missing > 0 && decided.AbortReason != claim.Expired ||
		!decided.SupportsHolds() && !decided.IsDisagreement() && decided.Explanation.Approvals+decided.Explanation.Denials >= 2
}

// HasAnonymousAnswer reports whether e is an abort before rules version 5 with one answer, of which it names neither the
// replica nor the form. From version 6, no retry of it takes effect.
func (e Entry) HasAnonymousAnswer() bool {
	decided := e.Decision
	return decided != nil && decided.Outcome == claim.Abort && !decided.SupportsFinalization() &&
		decided.Explanation != nil && decided.Explanation.Approvals+decided.Explanation.Denials == 1
}

// GetSuggestedCents returns the median payout of the approvals of an approving verdict commit, or nil.
func (e Entry) GetSuggestedCents() *int64 {
	switch {
	case e.Decision != nil:
		return e.Decision.SuggestedCents
	case e.Finalization != nil && e.Finalization.NewestClaimID == "":
		return e.Finalization.SuggestedCents
	}
	return nil
}

// HasOwnClaim reports whether a claim was submitted for the record: it is a decision, or a resolution that overturns.
func (e Entry) HasOwnClaim() bool {
	return e.Decision != nil || e.Resolution != nil && e.Resolution.Overturns
}
