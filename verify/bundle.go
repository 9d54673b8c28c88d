package verify

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// AuditVersion is the version of the audit bundle format.
const AuditVersion = 1

// AuditBundle holds everything that is needed to recompute one decision.
type AuditBundle struct {
	Version int            `json:"version"`
	Claim   *claim.Claim   `json:"claim"`
	Policy  jsontext.Value `json:"policy"`
	// Votes holds at most one vote of each replica, in replica order.
	Votes  []AuditVote `json:"votes"`
	Inputs AuditInputs `json:"inputs"`
	Result Result      `json:"result"`
}

// AuditInputs holds the inputs of the decision rule other than the votes, as of the decision.
type AuditInputs struct {
	// Standings and Awaited have one element for each replica.
	Standings []decision.Standing `json:"standings"`
	Awaited   []bool              `json:"awaited"`
	Expired   bool                `json:"expired"`
	Caution   decision.Caution    `json:"caution,string"`
}

// AuditVote is one replica's signed vote.
type AuditVote struct {
	Replica int `json:"replica"`
	// Late marks a vote that the decision did not count. Its author's signature covers it, but
	// the certificate does not.
	Late   bool             `json:"late"`
	Answer Answer           `json:"answer"`
	Proof  record.VoteProof `json:"proof"`
	// Rationale is the model's raw reply if that is valid UTF-8; otherwise RationaleBytes is.
	// Both are absent if the reply could not be retrieved.
	Rationale      *string `json:"rationale,omitzero"`
	RationaleBytes []byte  `json:"rationale_base64,omitzero"`
}

// Answer is the readable form of a signed vote. Invalid UTF-8 appears as U+FFFD.
type Answer struct {
	// Verdict is "approve", "deny", "abstain" or "invalid".
	Verdict          string   `json:"verdict"`
	PayoutCents      int64    `json:"payout_cents"`
	ReasonCodes      []string `json:"reason_codes"`
	AbstentionReason string   `json:"abstention_reason,omitzero"`
	PromptVersion    string   `json:"prompt_version"`
	// RationaleDigest is in hexadecimal, and empty if the model did not reply.
	RationaleDigest string `json:"rationale_digest,omitzero"`
}

// NewAuditInputs returns the part of input that the votes do not determine.
func NewAuditInputs(input decision.Input) AuditInputs {
	inputs := AuditInputs{Expired: input.Expired, Caution: input.Caution}
	for _, ballot := range input.Ballots {
		inputs.Standings = append(inputs.Standings, ballot.Standing)
		inputs.Awaited = append(inputs.Awaited, ballot.Awaited)
	}
	return inputs
}

// NewAuditVote decodes the vote in proof. late must be false exactly if the replica's ballot was
// cast in the input of the decision.
func NewAuditVote(proof record.VoteProof, late bool) (AuditVote, error) {
	vote, err := decodeVote(proof.Item)
	if err != nil {
		return AuditVote{}, err
	}
	return AuditVote{Replica: int(proof.Header.Author), Late: late, Answer: newAnswer(vote), Proof: proof}, nil
}

func newAnswer(vote *wire.Vote) Answer {
	sanitize := func(text string) string { return strings.ToValidUTF8(text, string(utf8.RuneError)) }
	verdicts := []string{"abstain", "approve", "deny", "invalid"}
	answer := Answer{
		Verdict:          verdicts[min(vote.Verdict, 3)],
		PayoutCents:      vote.PayoutCents,
		AbstentionReason: sanitize(vote.AbstentionReason),
		PromptVersion:    sanitize(vote.PromptVersion),
		RationaleDigest:  hex.EncodeToString(vote.RationaleDigest),
	}
	for _, code := range vote.ReasonCodes {
		answer.ReasonCodes = append(answer.ReasonCodes, sanitize(code))
	}
	return answer
}

// NewRationaleRequest returns the request for the vote's rationale, or nil if it names none.
func (v *AuditVote) NewRationaleRequest() *wire.RationaleRequest {
	vote, err := decodeVote(v.Proof.Item)
	if err != nil || len(vote.RationaleDigest) != sha256.Size {
		return nil
	}
	return &wire.RationaleRequest{Author: v.Proof.Header.Author, Segment: vote.RationaleSegment, Digest: vote.RationaleDigest}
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

// ListMissingRationales returns the replicas whose vote names a rationale that the bundle lacks.
// The bundle is valid without them, because a Byzantine author can withhold its rationale.
func (b *AuditBundle) ListMissingRationales() []int {
	var replicas []int
	for _, vote := range b.Votes {
		if vote.Answer.RationaleDigest != "" && vote.Rationale == nil && vote.RationaleBytes == nil {
			replicas = append(replicas, vote.Replica)
		}
	}
	return replicas
}

// ComputeVotesDigest returns the votes_digest of a decision, which commits to the whole input of
// the decision rule. voteHashes holds, for each replica, the SHA-256 of its vote's item. It is
// ignored where the ballot is not cast.
func ComputeVotesDigest(input decision.Input, voteHashes [][32]byte) claim.Digest {
	buffer := append(make([]byte, 0, 1024), "quorate votes v1\x00"...)
	buffer = append(buffer, encodeBool(input.Expired))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(input.Caution))
	for replica, ballot := range input.Ballots {
		buffer = append(buffer, byte(ballot.Standing), encodeBool(ballot.Awaited), encodeBool(ballot.Cast))
		if ballot.Cast {
			buffer = append(buffer, voteHashes[replica][:]...)
		}
	}
	return sha256.Sum256(buffer)
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
