package record

import "github.com/lorvane/quorate/claim"

// LateBallots records ballots on open commits and on aborts, so that the state of each follows from the log.
type LateBallots struct {
	Ballots []LateBallot `json:"ballots"`
}

// LateBallot is a ballot that was ordered after the decision at the log index DecisionIndex.
type LateBallot struct {
	DecisionIndex uint64 `json:"decision_index"`
	Replica       int    `json:"replica"`
	// Answer is zero for an abstention.
	Answer claim.Form `json:"answer,omitzero"`
}

// Finalization records the effect of an open commit. It changes no decision. A commit that it leaves open,
// and thus in the review queue, gets another if further replicas contest it or abstain, or if ballots or waivers confirm it, before a person resolves it.
type Finalization struct {
	ClaimID string `json:"claim_id"`
	// Sequence is the position of this record in the history, and DecisionSequence that of the commit.
	Sequence         uint64        `json:"sequence"`
	DecisionSequence uint64        `json:"decision_sequence"`
	Verdict          claim.Verdict `json:"verdict"`
	// PayoutCents and ReasonCodes repeat those of a semantic commit. For an approving verdict commit, they are set
	// if the ballots have completed it.
	PayoutCents *int64   `json:"payout_cents,omitzero"`
	ReasonCodes []string `json:"reason_codes,omitempty"`
	// SuggestedCents is the median payout of the approvals if the commit still has no amount. It authorizes no payment.
	SuggestedCents *int64 `json:"suggested_cents,omitzero"`
	// Hold replaces the hold of the commit. It is never claim.AwaitingBallots.
	Hold claim.Hold `json:"hold,omitzero"`
	Open bool       `json:"open,omitzero"`
	// LateVoters lists the replicas whose ballots count in addition to those of the decision.
	LateVoters []int `json:"late_voters,omitempty"`
	// Dissents lists the answers whose contest holds the commit, or keeps it from having an amount.
	Dissents []claim.Dissent `json:"dissents,omitempty"`
	// Abstainers lists the replicas whose abstentions hold the commit.
	Abstainers []int `json:"abstainers,omitempty"`
	// Waived lists, in replica order, the waivers that applied.
	Waived []claim.Waiver `json:"waived,omitempty"`
	// QueueCause is why the history needs a person after this record, which may be due to a later decision.
	QueueCause string `json:"queue_cause,omitzero"`
	// NewestClaimID is the claim ID of the history's newest decision, unless that is ClaimID.
	NewestClaimID string `json:"newest_claim_id,omitzero"`
	// RulesVersion is that of the rules that have judged the commit. A commit of version 5 is judged by the active rules.
	RulesVersion uint32 `json:"rules_version"`
	// Simulated marks a record of a cluster of simulated models, which authorizes no payment.
	Simulated bool `json:"simulated,omitzero"`
	// Terms belongs to ClaimID.
	Terms claim.Summary `json:"terms"`
}

// ApplyTo returns a copy of decided, the commit that f finalizes, with the answer and the hold that are in effect
// after f. The copy is no record. If f is nil, it equals decided.
func (f *Finalization) ApplyTo(decided claim.Decision) claim.Decision {
	if f == nil {
		return decided
	}
	decided.Outcome, decided.Verdict, decided.Hold, decided.SuggestedCents = claim.VerdictCommit, f.Verdict, f.Hold, f.SuggestedCents
	if f.PayoutCents != nil {
		decided.Outcome, decided.PayoutCents, decided.ReasonCodes = claim.SemanticCommit, f.PayoutCents, f.ReasonCodes
	}
	return decided
}

// GetOwnQueueCause returns why the finalized commit needs a person, or "" if it has taken effect.
func (f *Finalization) GetOwnQueueCause() string {
	return Entry{Decision: new(f.ApplyTo(claim.Decision{}))}.GetQueueCause()
}
