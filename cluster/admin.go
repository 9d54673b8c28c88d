package cluster

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/signing"
)

// MaxAdminKeyCount limits the admin keys, and with them the signature checks of one command.
const MaxAdminKeyCount = 16

// Admins is a set of admin keys, of which Threshold must sign a command. It is immutable.
type Admins struct {
	Keys      []ed25519.PublicKey `json:"keys"`
	Threshold int                 `json:"threshold"`
}

// AdminSignature is the Ed25519 signature of one admin key.
type AdminSignature struct {
	PublicKey ed25519.PublicKey `json:"public_key"`
	Signature []byte            `json:"signature"`
}

// GetAdmins returns the admins of epoch 0: AdminKey, followed by AdditionalAdminKeys.
func (c *Config) GetAdmins() Admins {
	return Admins{Keys: append([]ed25519.PublicKey{c.AdminKey}, c.AdditionalAdminKeys...), Threshold: cmp.Or(c.AdminThreshold, 1)}
}

// ContainsKey reports whether key is one of the admin keys.
func (a Admins) ContainsKey(key ed25519.PublicKey) bool { return containsKey(a.Keys, key) }

// Equal reports whether two valid sets have the same threshold and the same keys, in any order.
func (a Admins) Equal(other Admins) bool {
	return a.Threshold == other.Threshold && len(a.Keys) == len(other.Keys) &&
		!slices.ContainsFunc(a.Keys, func(key ed25519.PublicKey) bool { return !other.ContainsKey(key) })
}

// SelectSignatures returns the signatures whose keys are in the set. It does not verify them.
func (a Admins) SelectSignatures(signatures []AdminSignature) []AdminSignature {
	return slices.DeleteFunc(slices.Clone(signatures), func(signature AdminSignature) bool { return !a.ContainsKey(signature.PublicKey) })
}

// VerifySignatures returns nil if signatures holds valid signatures of message by at least
// Threshold distinct admin keys, and nothing else. It stops at the first invalid entry.
func (a Admins) VerifySignatures(message []byte, signatures []AdminSignature) error {
	if len(signatures) < max(1, a.Threshold) {
		return fmt.Errorf("the number of admin signatures is %d; admin_threshold is %d", len(signatures), a.Threshold)
	}
	var signers []ed25519.PublicKey
	for index, signature := range signatures {
		switch {
		case !a.ContainsKey(signature.PublicKey):
			return fmt.Errorf("the key of signature %d is not an admin key", index)
		case containsKey(signers, signature.PublicKey):
			return fmt.Errorf("signature %d repeats the admin key of an earlier signature", index)
		case !signing.VerifyMessage(signature.PublicKey, message, signature.Signature):
			return fmt.Errorf("admin signature %d is invalid", index)
		}
		signers = append(signers, signature.PublicKey)
	}
	return nil
}

// Validate returns nil if the keys are distinct Ed25519 keys that can reach the threshold.
func (a Admins) Validate() error {
	switch {
	case len(a.Keys) > MaxAdminKeyCount:
		return fmt.Errorf("there are %d admin keys; the limit is %d", len(a.Keys), MaxAdminKeyCount)
	case a.Threshold < 1 || a.Threshold > len(a.Keys):
		return fmt.Errorf("admin_threshold is %d; it must be between 1 and the number of admin keys, %d", a.Threshold, len(a.Keys))
	}
	for index, key := range a.Keys {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("admin_key %d of %d is not an Ed25519 public key", index+1, len(a.Keys))
		}
		if containsKey(a.Keys[:index], key) {
			return fmt.Errorf("admin_key %d of %d repeats an earlier admin key", index+1, len(a.Keys))
		}
	}
	return nil
}

func containsKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(other ed25519.PublicKey) bool { return other.Equal(key) })
}
