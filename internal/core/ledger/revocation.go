package ledger

import (
	"bytes"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// executeRevocation records the first authentic revocation of a token, and ignores any other.
func (e *execution) executeRevocation(signed *wire.SignedRevocation) {
	limits := &e.GetRules().Ledger
	e.state.ReplayMicroseconds += limits.SignatureMicroseconds
	if !e.GetClients().ContainsKey(signed.GetClientKey()) || !signing.VerifyRevocation(e.membership.Origin, signed) ||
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
		RecordIndex: e.appendRecord(record.Entry{Kind: record.KindRevocation, Revocation: revocation}),
	})
}

// RevokedTokens indexes the revocation records in log order. The ledger only appends to it, so a host
// can read it without its lock.
type RevokedTokens []*wire.RevokedToken

// ListRecordIndexes returns the record indexes of at most maxCount revocations after the first knownCount.
func (r RevokedTokens) ListRecordIndexes(knownCount uint64, maxCount int) (recordIndexes []uint64) {
	unknown := r[min(knownCount, uint64(len(r))):]
	for _, revoked := range unknown[:min(maxCount, len(unknown))] {
		recordIndexes = append(recordIndexes, revoked.RecordIndex)
	}
	return recordIndexes
}
