package signing

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// maxCachedKeys covers the largest committee twice.
const maxCachedKeys = 128

var cachingVerifier = cache.NewVerifier(cache.NewLRUCache(maxCachedKeys))

// verifyWithCachedKey accepts exactly the signatures that ed25519.Verify accepts.
func verifyWithCachedKey(key ed25519.PublicKey, message, signature []byte) bool {
	return cachingVerifier.VerifyWithOptions(voi.PublicKey(key), message, signature, &voi.Options{Verify: voi.VerifyOptionsStdLib})
}
