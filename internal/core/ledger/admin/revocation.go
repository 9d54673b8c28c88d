package admin

import (
	"bytes"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ExecuteRevocation records the first authentic revocation of a token, and ignores any other.
func (e *Executor) ExecuteRevocation(signed *wire.SignedRevocation) {
	limits := &e.state.GetRules().Ledger
	e.state.ReplayMicroseconds += limits.SignatureMicroseconds
	if !e.state.GetClients().ContainsKey(signed.GetClientKey()) || !signing.VerifyRevocation(e.state.Membership.Origin, signed) ||
		claim.ValidateTokenName(signed.TokenName) != nil {
		return
	}
	e.state.ReplayMicroseconds += uint64(len(e.state.RevokedTokens)) / limits.RevokedTokensPerMicrosecond
	ownCount := 0
	for _, revoked := range e.state.RevokedTokens {
		if bytes.Equal(revoked.TokenDigest, signed.TokenDigest) {
			return
		}
		if bytes.Equal(revoked.ClientKey, signed.ClientKey) {
			ownCount++
		}
	}
	if ownCount >= limits.MaxRevocationsPerClient {
		return
	}
	// The decoded fields alias the block, which the state must not keep in memory.
	revocation := &record.Revocation{
		Number: uint64(len(e.state.RevokedTokens)) + 1, TokenDigest: claim.Digest(signed.TokenDigest),
		TokenName: signed.TokenName, ClientKey: bytes.Clone(signed.ClientKey),
	}
	e.state.RevokedTokens = append(e.state.RevokedTokens, &wire.RevokedToken{
		TokenDigest: bytes.Clone(signed.TokenDigest), ClientKey: revocation.ClientKey,
		RecordIndex: e.records.AppendRecord(record.Entry{Kind: record.KindRevocation, Revocation: revocation}),
	})
}
