package clustersim

import (
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// The CPU times of Ed25519 on one core of a current server.
const (
	signingCost      = 20 * time.Microsecond
	verificationCost = 50 * time.Microsecond
)

// signatureCosts maps each public key of a metered simulation to its simulation.signatureCost.
var signatureCosts sync.Map

func installHashSignatures() {
	simkeys.InstallHashSignatures(func(publicKey []byte, isVerification bool) {
		cost := signingCost
		if isVerification {
			cost = verificationCost
		}
		if total, isMetered := signatureCosts.Load([ed25519.PublicKeySize]byte(publicKey)); isMetered {
			total.(*atomic.Int64).Add(int64(cost))
		}
	})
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
