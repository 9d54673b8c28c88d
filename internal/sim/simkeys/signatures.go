package simkeys

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/signing"
)

// InstallHashSignatures replaces Ed25519 in the whole process by a hash of the public key and the message.
// Anybody could compute such a signature, but a simulated adversary signs only through its own keys.
// Each signature and each verification calls recordUse.
func InstallHashSignatures(recordUse func(publicKey []byte, isVerification bool)) {
	computeSignature := func(publicKey, message []byte, isVerification bool) []byte {
		recordUse(publicKey, isVerification)
		digest := sha256.Sum256(append(append(make([]byte, 0, 512), publicKey...), message...))
		return slices.Concat(digest[:], digest[:])
	}
	signing.ReplaceScheme(
		func(key ed25519.PrivateKey, message []byte) []byte {
			return computeSignature(key[ed25519.SeedSize:], message, false)
		},
		func(key ed25519.PublicKey, message, signature []byte) bool {
			return bytes.Equal(signature, computeSignature(key, message, true))
		},
	)
}
