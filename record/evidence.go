package record

import (
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
)

// EvidenceVersion is the newest version of the evidence format. Evidence of version 1, which rules
// version 1 produced, verifies too.
const EvidenceVersion = 2

// The values of Evidence.Kind.
const (
	EvidenceBlockEquivocation = "block_equivocation"
	EvidenceVoteEquivocation  = "vote_equivocation"
	EvidenceFailedCheck       = "failed_check"
)

// Evidence proves with a replica's own signatures that it broke the protocol. It holds hashes
// in place of the other items of a block, so it reveals no other claim.
type Evidence struct {
	Version int    `json:"version"`
	Kind    string `json:"kind"`
	Replica int    `json:"replica"`
	// Headers holds the two blocks of a block equivocation.
	Headers []BlockHeader `json:"headers,omitempty"`
	// Votes holds the two votes of a vote equivocation, or the one vote of a failed check.
	Votes []VoteProof `json:"votes,omitempty"`
	// Facts and Policy are the checker's inputs in a failed check.
	Facts  *claim.Facts   `json:"facts,omitzero"`
	Policy jsontext.Value `json:"policy,omitzero"`
}

// BlockHeader is the signed part of a block. The members that can exceed 2^53 are JSON strings.
type BlockHeader struct {
	Epoch         uint32 `json:"epoch"`
	Round         uint64 `json:"round,string"`
	Author        uint32 `json:"author"`
	Incarnation   uint64 `json:"incarnation,string"`
	Watermark     uint64 `json:"watermark,string"`
	ItemCount     uint32 `json:"item_count"`
	ParentsDigest []byte `json:"parents_digest"`
	PayloadRoot   []byte `json:"payload_root"`
	Signature     []byte `json:"signature"`
}

// VoteProof shows that the author of Header signed the vote that Item encodes.
type VoteProof struct {
	Header BlockHeader `json:"header"`
	Item   []byte      `json:"item"`
	Index  int         `json:"index"`
	Proof  [][]byte    `json:"proof"`
}

// GetEpoch returns the epoch whose keys the evidence claims to be signed with.
func (e *Evidence) GetEpoch() uint32 {
	switch {
	case len(e.Headers) > 0:
		return e.Headers[0].Epoch
	case len(e.Votes) > 0:
		return e.Votes[0].Header.Epoch
	}
	return 0
}

// Encode returns the JSON of the evidence, which is the content of an accusation.
func (e *Evidence) Encode() []byte {
	encoded, err := json.Marshal(e)
	if err != nil {
		panic(err) // Facts and Policy were parsed from JSON, and the rest always encodes.
	}
	return encoded
}

// DecodeEvidence is the inverse of Evidence.Encode. It does not check the evidence.
func DecodeEvidence(data []byte) (*Evidence, error) {
	var evidence Evidence
	if err := json.Unmarshal(data, &evidence, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("decode evidence: %w", err)
	}
	return &evidence, nil
}

// NewVoteEquivocation accuses the author of two different votes of one subject, ordinal and incarnation.
func NewVoteEquivocation(first, second VoteProof) *Evidence {
	return &Evidence{
		Version: EvidenceVersion, Kind: EvidenceVoteEquivocation, Replica: int(first.Header.Author),
		Votes: []VoteProof{first, second},
	}
}

// NewFailedCheck accuses the author of a vote on facts that the policy rejects. policyDocument
// is the result of checker.Policy.GetDocument.
func NewFailedCheck(vote VoteProof, facts claim.Facts, policyDocument []byte) *Evidence {
	return &Evidence{
		Version: EvidenceVersion, Kind: EvidenceFailedCheck, Replica: int(vote.Header.Author),
		Votes: []VoteProof{vote}, Facts: &facts, Policy: policyDocument,
	}
}
