package record

import "time"

// UsageInterval is the length of the period that one Usage covers.
const UsageInterval = time.Minute

// Usage sums the token counts of the ballots that were ordered in one UsageInterval of certified time.
// The committee certifies the sums, but each replica reports its own counts.
type Usage struct {
	Start time.Time `json:"start"`
	// Replicas is in replica order, and omits those that have reported no tokens.
	Replicas []ReplicaUsage `json:"replicas"`
}

// ReplicaUsage is the sum of the token counts in the ballots of one replica.
type ReplicaUsage struct {
	Replica          int    `json:"replica"`
	Family           string `json:"family"`
	BallotCount      uint64 `json:"ballots"`
	PromptTokens     uint64 `json:"prompt_tokens"`
	CompletionTokens uint64 `json:"completion_tokens"`
}
