package record

import "github.com/lorvane/quorate/claim"

// LateDissent is a record of rules version 3. It states that ballots which arrived after a commit would have contested it. It opens
// dissent in the history, and changes neither the commit nor the total that is owed.
type LateDissent struct {
	// ClaimID is the claim ID of the history's newest decision, which a resolution names. It equals
	// ContestedClaimID unless an amendment was decided before the late ballots arrived.
	ClaimID  string `json:"claim_id"`
	Sequence uint64 `json:"sequence"`
	// ContestedClaimID and ContestedSequence identify the commit.
	ContestedClaimID  string `json:"contested_claim_id"`
	ContestedSequence uint64 `json:"contested_sequence"`
	// LateVoters holds, in ascending order, the replicas whose first ballots arrived after the commit.
	LateVoters []int `json:"late_voters"`
	// Explanation is that of the decision which the counted and the late ballots would have produced.
	Explanation  claim.Explanation `json:"explanation"`
	RulesVersion uint32            `json:"rules_version"`
	// Simulated marks a record of a cluster of simulated models.
	Simulated bool `json:"simulated,omitzero"`
	// Terms belongs to ClaimID.
	Terms claim.Summary `json:"terms"`
}
