package clustersim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/protocol/signing"
)

// The CPU times of Ed25519 on one core of a current server.
const (
	signingCost      = 20 * time.Microsecond
	verificationCost = 50 * time.Microsecond
)

// signatureCosts maps each public key of a metered simulation to its simulation.signatureCost.
var signatureCosts sync.Map

// installHashSignatures replaces Ed25519 by a hash of the public key and the message. Anybody could
// compute such a signature, but a simulated adversary signs only through its own keys.
func installHashSignatures() {
	signing.ReplaceScheme(
		func(key ed25519.PrivateKey, message []byte) []byte {
			return computeHashSignature(key[ed25519.SeedSize:], message, signingCost)
		},
		func(key ed25519.PublicKey, message, signature []byte) bool {
			return bytes.Equal(signature, computeHashSignature(key, message, verificationCost))
		},
	)
}

func computeHashSignature(publicKey, message []byte, cost time.Duration) []byte {
	if total, isMetered := signatureCosts.Load([ed25519.PublicKeySize]byte(publicKey)); isMetered {
		total.(*atomic.Int64).Add(int64(cost))
	}
	digest := sha256.Sum256(append(append(make([]byte, 0, 512), publicKey...), message...))
	return slices.Concat(digest[:], digest[:])
}

// meterSignatures adds the cost of each use of this simulation's keys to signatureCost, until the
// caller runs the returned function.
func (s *simulation) meterSignatures() (stop func()) {
	keys := [][ed25519.PublicKeySize]byte{[ed25519.PublicKeySize]byte(signing.GetPublicKey(s.clientKey))}
	for _, m := range s.machines[:s.parameters.replicaCount] {
		keys = append(keys, [ed25519.PublicKeySize]byte(signing.GetPublicKey(m.key)))
	}
	for _, key := range keys {
		if _, isUsed := signatureCosts.LoadOrStore(key, &s.signatureCost); isUsed {
			panic("two metered simulations with the same seed run at once")
		}
	}
	return func() {
		for _, key := range keys {
			signatureCosts.Delete(key)
		}
	}
}

// measureSignatures returns the CPU time of the signatures that run makes and verifies. It is 0
// unless the simulation is metered.
func (s *simulation) measureSignatures(run func()) time.Duration {
	previousCost := s.signatureCost.Load()
	run()
	return time.Duration(s.signatureCost.Load() - previousCost)
}
