package claim

import "time"

// Outcome is the type of a decision.
type Outcome string

const (
	// SemanticCommit commits a verdict, a payout and reason codes.
	SemanticCommit Outcome = "semantic_commit"
	// VerdictCommit commits only a verdict. It authorizes no payment.
	VerdictCommit Outcome = "verdict_commit"
	// Abort commits nothing. The client may submit the next attempt.
	Abort Outcome = "abort"
)

// AbortReason is the cause of an abort.
type AbortReason string

const (
	// SplitVerdict means that both verdicts have votes and neither reaches the support threshold.
	SplitVerdict AbortReason = "split_verdict"
	// Contested means that replicas of two or more families oppose the verdict that has the support.
	Contested AbortReason = "contested"
	// InsufficientVotes means that too many replicas abstained or were unresponsive.
	InsufficientVotes AbortReason = "insufficient_votes"
	// Expired means that the ballots which were missing at the decision could have completed a commit.
	Expired AbortReason = "expired"
)

// IsDisagreement reports whether the reason implies conflicting answers. See Decision.IsDisagreement.
func (r AbortReason) IsDisagreement() bool { return r == SplitVerdict || r == Contested }

// DecisionKind is the value of Decision.Kind.
const DecisionKind = "decision"

// Decision is the log record that holds the outcome of one attempt.
type Decision struct {
	Kind    string `json:"kind"`
	ClaimID string `json:"claim_id"`
	Attempt int    `json:"attempt"`
	// Sequence is the position of the decision in its history, from 1.
	Sequence uint64  `json:"sequence"`
	Outcome  Outcome `json:"outcome"`
	Verdict  Verdict `json:"verdict,omitzero"`
	// PayoutCents is nil unless Outcome is SemanticCommit.
	PayoutCents  *int64      `json:"payout_cents,omitzero"`
	ReasonCodes  []string    `json:"reason_codes,omitempty"`
	AbortReason  AbortReason `json:"abort_reason,omitzero"`
	Supporters   []int       `json:"supporters,omitempty"`
	ClaimDigest  Digest      `json:"claim_digest"`
	VotesDigest  Digest      `json:"votes_digest"`
	PolicyDigest Digest      `json:"policy_digest"`
	// Simulated marks a decision of simulated models, which authorizes no payment.
	Simulated bool `json:"simulated,omitzero"`

	// The records of rules version 1 lack all of the following members.

	// Explanation says why an abort or a verdict commit is not a semantic commit.
	Explanation *Explanation `json:"explanation,omitzero"`
	// Hold is set if the commit does not change the total that is owed. It exists from rules version 3,
	// like the next three members.
	Hold Hold `json:"hold,omitzero"`
	// FollowsDissent is true if the history had open dissent before this record.
	FollowsDissent bool `json:"follows_dissent,omitzero"`
	// SuggestedCents is the median payout of the approvals of an approving verdict commit. It authorizes no payment.
	SuggestedCents *int64 `json:"suggested_cents,omitzero"`
	// Ballots is set on an abort and on an open commit. Before rules version 6, an abort with fewer than two answers lacks it.
	Ballots *Ballots `json:"ballots,omitzero"`
	// Waived lists, in replica order, the waivers that applied to the decision. It exists from rules version 5.
	Waived []Waiver `json:"waived,omitempty"`
	// QueueCause is set on a commit with AwaitingBallots if an earlier record keeps its history in the review queue.
	QueueCause string `json:"queue_cause,omitzero"`
	// MembershipEpoch is the epoch whose voters and families have made the decision. They also finalize it.
	MembershipEpoch uint32 `json:"membership_epoch,omitzero"`
	// Timing exists from rules version 5.
	Timing *Timing `json:"timing,omitzero"`
	// RulesVersion is the version of the replicated rules that the attempt pinned.
	RulesVersion uint32 `json:"rules_version,omitzero"`
	// Terms is what later amendments and resolutions of the history are checked against.
	Terms     Summary   `json:"terms,omitzero"`
	Submitter Submitter `json:"submitter,omitzero"`
	// Time is the certified time of the record, in UTC. It never decreases along a log.
	Time time.Time `json:"time,omitzero"`
}

// IsCommit reports whether d is a semantic commit or a verdict commit.
func (d Decision) IsCommit() bool { return d.Outcome == SemanticCommit || d.Outcome == VerdictCommit }

// IsDisagreement reports whether d is an abort because the models disagreed, and not because too few
// of them answered. Only such an abort counts toward the policy's max_attempts.
func (d Decision) IsDisagreement() bool {
	if d.Explanation != nil {
		return d.Explanation.Disagreement
	}
	return d.AbortReason.IsDisagreement()
}
