package record

import "github.com/lorvane/quorate/claim"

// Revocation records that no gateway may accept a bearer token from here on.
type Revocation struct {
	// Number counts the revocations of one log from 1, so a reader can tell that it has missed none.
	Number uint64 `json:"number"`
	// TokenDigest is the SHA-256 of the token's secret. TokenName is only for display.
	TokenDigest claim.Digest `json:"token_digest"`
	TokenName   string       `json:"token_name"`
	// ClientKey is the Ed25519 public key that signed the revocation.
	ClientKey []byte `json:"client_key"`
}
