package record

import (
	"unicode/utf8"

	"github.com/lorvane/quorate/claim"
)

// Audit is what a node's ledger holds about one decision. Package verify turns it into a bundle.
type Audit struct {
	Decision claim.Decision
	// Claim includes the history context that the attempt pinned.
	Claim *claim.Claim
	// Policy is the JSON document of the policy that the attempt pinned.
	Policy []byte
	// Votes holds the first ballots and SecondVotes the second ones, each in replica order.
	Votes, SecondVotes []AuditVote
	Inputs             AuditInputs
}

// AuditInputs holds the inputs of the decision rule other than the votes, as of the decision.
type AuditInputs struct {
	// Standings and Awaited have one element for each replica.
	Standings []Standing `json:"standings"`
	Awaited   []bool     `json:"awaited"`
	Expired   bool       `json:"expired"`
	Caution   uint64     `json:"caution,string"`
	// CorrelatedPairs holds the pairs of replicas whose common dissent was no contest, in ascending order.
	CorrelatedPairs [][2]int `json:"correlated_pairs,omitzero"`
}

// AuditVote is one signed ballot.
type AuditVote struct {
	Replica int `json:"replica"`
	// Late marks a vote that the decision did not count. Its author's signature covers it, but
	// the certificate does not.
	Late   bool      `json:"late"`
	Answer Answer    `json:"answer"`
	Proof  VoteProof `json:"proof"`
	// Rationale is the model's raw reply if that is valid UTF-8; otherwise RationaleBytes is.
	// Both are absent if the reply could not be retrieved.
	Rationale      *string `json:"rationale,omitzero"`
	RationaleBytes []byte  `json:"rationale_base64,omitzero"`
	// RationaleUnreachable means that unreachable nodes may hold the absent reply, so that a later audit
	// may include it. Otherwise an absent reply was withheld, lost or dropped. No signature covers it.
	RationaleUnreachable bool `json:"rationale_unreachable,omitzero"`
}

// Answer is the readable form of a signed vote. Invalid UTF-8 appears as U+FFFD.
type Answer struct {
	// Verdict is "approve", "deny", "abstain" or "invalid".
	Verdict          string   `json:"verdict"`
	PayoutCents      int64    `json:"payout_cents"`
	ReasonCodes      []string `json:"reason_codes"`
	AbstentionReason string   `json:"abstention_reason,omitzero"`
	PromptVersion    string   `json:"prompt_version"`
	// RationaleDigest is in hexadecimal, and empty if the model did not reply or its reply was not stored in time.
	RationaleDigest string `json:"rationale_digest,omitzero"`

	// The votes of rules version 1 lack all of the following members.
	RulesVersion uint32 `json:"rules_version,omitzero"`
	ModelName    string `json:"model_name,omitzero"`
	// PromptDigest is the SHA-256 of the prompt, in hexadecimal.
	PromptDigest string `json:"prompt_digest,omitzero"`
	// FailedRule names the rule that rejected the model's answer, and FailedRuleError is set if
	// that rule could not be evaluated.
	FailedRule      string `json:"failed_rule,omitzero"`
	FailedRuleError string `json:"failed_rule_error,omitzero"`

	// From rules version 5, a replica reports the tokens of its model call, and its own clock at the ballot.
	PromptTokens     uint32 `json:"prompt_tokens,omitzero"`
	CompletionTokens uint32 `json:"completion_tokens,omitzero"`
	UnixMilliseconds int64  `json:"unix_ms,omitzero"`
}

// SetRationale stores the model's raw reply in the member that can hold it.
func (v *AuditVote) SetRationale(reply []byte) {
	if utf8.Valid(reply) {
		v.Rationale, v.RationaleBytes = new(string(reply)), nil
	} else {
		v.Rationale, v.RationaleBytes = nil, reply
	}
}

// GetRationale returns the model's raw reply and whether the bundle holds it.
func (v *AuditVote) GetRationale() (reply []byte, present bool) {
	if v.Rationale != nil {
		return []byte(*v.Rationale), true
	}
	return v.RationaleBytes, v.RationaleBytes != nil
}
