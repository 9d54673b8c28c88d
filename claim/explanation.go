package claim

// Obstacle is the condition of the decision rule that an attempt failed.
type Obstacle string

const (
	// BelowThreshold means that fewer replicas agreed than the support threshold.
	BelowThreshold Obstacle = "below_threshold"
	// RivalAnswer means that replicas of two families agreed on another answer, and that too few
	// first ballots supported the leading one to settle the contest.
	RivalAnswer Obstacle = "contested"
	// MissedTier means that the payout needed more supporters under a tier of the policy.
	MissedTier Obstacle = "missed_tier"
	// FailedCheck means that the checker rejected the answer on which the replicas agreed.
	FailedCheck Obstacle = "failed_check"
)

// Explanation says why an attempt ended in a verdict commit or an abort. It follows from the votes
// that the decision counted, so an audit recomputes it. Every count uses each replica's last answer.
type Explanation struct {
	// Obstacle is what prevented the next stronger outcome: a semantic commit in the explanation of
	// a verdict commit, and a verdict commit in that of an abort.
	Obstacle Obstacle `json:"obstacle"`
	// Disagreement is true for an abort that counts toward the policy's max_attempts.
	Disagreement bool `json:"disagreement,omitzero"`
	// Threshold is the number of supporters that every commit needs.
	Threshold int `json:"threshold"`
	// LargestAgreement is the largest number of replicas that agreed on verdict, payout and codes.
	LargestAgreement int `json:"largest_agreement"`
	// The next four counts add up to the size of the committee.
	Approvals   int `json:"approvals"`
	Denials     int `json:"denials"`
	Abstentions int `json:"abstentions"`
	Missing     int `json:"missing"`
	// Tier is set if Obstacle is MissedTier.
	Tier *TierRequirement `json:"missed_tier,omitzero"`
	// DenialCodes counts the reason codes of the denials, and AbstentionReasons the reasons of the
	// abstentions. Both are sorted by descending count, and then by name.
	DenialCodes       []VoteCount `json:"denial_codes,omitempty"`
	AbstentionReasons []VoteCount `json:"abstention_reasons,omitempty"`
	// FailedRules lists the rules that abstaining replicas say rejected their model's answer.
	FailedRules []RuleFailure `json:"failed_rules,omitempty"`
	// From rules version 4, these are set if Obstacle is RivalAnswer. LeadingAnswer is the median of the largest
	// agreement. Dissents lists, in replica order, the answers that do not support the contested verdict or form.
	// For a contested form, it omits those that agree with LeadingAnswer.
	LeadingAnswer Form      `json:"leading_answer,omitzero"`
	Dissents      []Dissent `json:"dissents,omitempty"`
}

// Dissent is the answer of one replica that does not support a contested verdict or form.
type Dissent struct {
	Replica int  `json:"replica"`
	Answer  Form `json:"answer"`
}

// TierRequirement says that a payout above AboveCents needs Supporters supporters.
type TierRequirement struct {
	AboveCents int64 `json:"above_cents"`
	Supporters int   `json:"supporters"`
}

// VoteCount is the number of replicas whose vote carried Name.
type VoteCount struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
}

// RuleFailure is the statement of Count replicas that Rule rejected their model's answer. A faulty
// replica chooses its own text, so only a Count above the fault limit proves the statement.
type RuleFailure struct {
	Rule string `json:"rule"`
	// Error is empty if the rule evaluated to false.
	Error string `json:"error,omitzero"`
	Count int    `json:"count"`
}
