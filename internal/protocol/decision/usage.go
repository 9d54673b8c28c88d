package decision

import "github.com/lorvane/quorate/internal/protocol/wire"

// UsageRulesVersion is the first rules version whose first ballots carry a Usage in their context.
const UsageRulesVersion = 5

// maxUsageMilliseconds is the end of the year 9999, the last time that RFC 3339 can express.
const maxUsageMilliseconds = 253_402_300_799_999

// Usage is a replica's own report on the model call behind its ballot. No decision depends on it.
type Usage struct {
	PromptTokens, CompletionTokens uint32
	// UnixMilliseconds is the replica's clock when it cast the ballot, or 0.
	UnixMilliseconds int64
}

// Encode returns bytes that may be appended to the context of a vote.
func (u Usage) Encode() []byte {
	return wire.Encode(&wire.VoteUsage{PromptTokens: u.PromptTokens, CompletionTokens: u.CompletionTokens, UnixMilliseconds: u.UnixMilliseconds})
}

// ParseUsage returns the zero value if vote has no usage, or a malformed one.
func ParseUsage(vote *wire.Vote) Usage {
	var usage wire.VoteUsage
	if vote.RulesVersion < UsageRulesVersion || vote.Ordinal == SecondOrdinal || usage.UnmarshalVT(vote.Context) != nil ||
		usage.UnixMilliseconds < 0 || usage.UnixMilliseconds > maxUsageMilliseconds {
		return Usage{}
	}
	return Usage{usage.PromptTokens, usage.CompletionTokens, usage.UnixMilliseconds}
}
