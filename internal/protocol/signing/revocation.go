package signing

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// DomainRevocation is the domain of a client's signature on the revocation of a bearer token.
const DomainRevocation Domain = "quorate revocation v1"

// SignRevocation returns the revocation of a token for the committee that origin names.
func SignRevocation(key ed25519.PrivateKey, origin string, tokenDigest [sha256.Size]byte, tokenName string) *wire.SignedRevocation {
	revocation := &wire.SignedRevocation{ClientKey: GetPublicKey(key), TokenDigest: tokenDigest[:], TokenName: tokenName}
	revocation.Signature = Sign(key, DomainRevocation, origin, hashRevocation(revocation))
	return revocation
}

// VerifyRevocation reports whether revocation is a result of SignRevocation for origin.
func VerifyRevocation(origin string, revocation *wire.SignedRevocation) bool {
	return len(revocation.GetTokenDigest()) == sha256.Size &&
		Verify(revocation.ClientKey, DomainRevocation, origin, hashRevocation(revocation), revocation.Signature)
}

// hashRevocation needs no separators, because only the last field has a variable length.
func hashRevocation(revocation *wire.SignedRevocation) [32]byte {
	return sha256.Sum256(slices.Concat(revocation.ClientKey, revocation.TokenDigest, []byte(revocation.TokenName)))
}
