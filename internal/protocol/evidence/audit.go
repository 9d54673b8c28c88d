package evidence

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"unicode/utf8"

	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// NewAuditInputs returns the part of input that the votes do not determine.
func NewAuditInputs(input decision.Input) record.AuditInputs {
	inputs := record.AuditInputs{Expired: input.Expired, Caution: uint64(input.SupportMargin), CorrelatedPairs: input.ListCorrelatedPairs()}
	for _, ballot := range input.Ballots {
		inputs.Standings = append(inputs.Standings, ballot.Status)
		inputs.Awaited = append(inputs.Awaited, ballot.Awaited)
	}
	return inputs
}

// NewAuditVote decodes the vote in proof. late must be false exactly if the ballot was cast
// in the input of the decision.
func NewAuditVote(proof record.VoteProof, late bool) (record.AuditVote, error) {
	vote, err := decodeVote(proof.Item)
	if err != nil {
		return record.AuditVote{}, err
	}
	return record.AuditVote{Replica: int(proof.Header.Author), Late: late, Answer: NewAnswer(vote), Proof: proof}, nil
}

// NewAnswer returns the readable form of vote.
func NewAnswer(vote *wire.Vote) record.Answer {
	sanitize := func(text string) string { return strings.ToValidUTF8(text, string(utf8.RuneError)) }
	verdicts := []string{"abstain", "approve", "deny", "invalid"}
	answer := record.Answer{
		Verdict:          verdicts[min(vote.Verdict, 3)],
		PayoutCents:      vote.PayoutCents,
		AbstentionReason: sanitize(vote.AbstentionReason),
		PromptVersion:    sanitize(vote.PromptVersion),
		RationaleDigest:  hex.EncodeToString(vote.RationaleDigest),
	}
	// A vote of rules version 1 could carry these fields as unknown ones, which its bundle did not show.
	if vote.RulesVersion != 0 {
		answer.RulesVersion, answer.ModelName, answer.PromptDigest = vote.RulesVersion, sanitize(vote.ModelName), hex.EncodeToString(vote.PromptDigest)
		answer.FailedRule, answer.FailedRuleError = sanitize(vote.FailedRule), sanitize(vote.FailedRuleError)
	}
	usage := decision.ParseUsage(vote)
	answer.PromptTokens, answer.CompletionTokens, answer.UnixMilliseconds = usage.PromptTokens, usage.CompletionTokens, usage.UnixMilliseconds
	for _, code := range vote.ReasonCodes {
		answer.ReasonCodes = append(answer.ReasonCodes, sanitize(code))
	}
	return answer
}

// NewRationaleRequest returns the request for the vote's rationale, or nil if it names none.
func NewRationaleRequest(ballot *record.AuditVote) *wire.RationaleRequest {
	vote, err := decodeVote(ballot.Proof.Item)
	if err != nil || len(vote.RationaleDigest) != sha256.Size {
		return nil
	}
	return &wire.RationaleRequest{Author: ballot.Proof.Header.Author, Segment: vote.RationaleSegment, Digest: vote.RationaleDigest}
}
