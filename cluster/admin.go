package cluster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/signing"
)

// MaxAdminKeyCount limits the admin keys, and with them the signature checks of one command.
const MaxAdminKeyCount = 16

// AdminSignature is the Ed25519 signature of one admin key.
type AdminSignature struct {
	PublicKey ed25519.PublicKey `json:"public_key"`
	Signature []byte            `json:"signature"`
}

// ListAdminKeys returns AdminKey, followed by AdditionalAdminKeys.
func (c *Config) ListAdminKeys() []ed25519.PublicKey {
	return append([]ed25519.PublicKey{c.AdminKey}, c.AdditionalAdminKeys...)
}

// IsAdminKey reports whether key is one of the admin keys.
func (c *Config) IsAdminKey(key ed25519.PublicKey) bool { return containsKey(c.ListAdminKeys(), key) }

// GetAdminThreshold returns the number of admin keys that must sign a command.
func (c *Config) GetAdminThreshold() int { return max(1, c.AdminThreshold) }

// VerifyAdminSignatures returns nil if signatures holds valid signatures of message by at least
// GetAdminThreshold distinct admin keys, and nothing else. It stops at the first invalid entry.
func (c *Config) VerifyAdminSignatures(message []byte, signatures []AdminSignature) error {
	if len(signatures) < c.GetAdminThreshold() {
		return fmt.Errorf("the number of admin signatures is %d; admin_threshold is %d", len(signatures), c.GetAdminThreshold())
	}
	var signers []ed25519.PublicKey
	for index, signature := range signatures {
		switch {
		case !c.IsAdminKey(signature.PublicKey):
			return fmt.Errorf("the key of signature %d is not an admin key of cluster %s", index, c.ID)
		case containsKey(signers, signature.PublicKey):
			return fmt.Errorf("signature %d repeats the admin key of an earlier signature", index)
		case !signing.VerifyMessage(signature.PublicKey, message, signature.Signature):
			return fmt.Errorf("admin signature %d is invalid", index)
		}
		signers = append(signers, signature.PublicKey)
	}
	return nil
}

func (c *Config) validateAdminKeys() error {
	keys := c.ListAdminKeys()
	switch {
	case len(c.AdminKey) != ed25519.PublicKeySize:
		return errors.New("admin_key is not an Ed25519 public key")
	case len(keys) > MaxAdminKeyCount:
		return fmt.Errorf("additional_admin_keys has %d entries; the limit is %d", len(c.AdditionalAdminKeys), MaxAdminKeyCount-1)
	case c.AdminThreshold < 0 || c.AdminThreshold > len(keys):
		return fmt.Errorf("admin_threshold is %d; it must be between 1 and the number of admin keys, %d", c.AdminThreshold, len(keys))
	}
	for index, key := range c.AdditionalAdminKeys {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("additional_admin_keys[%d] is not an Ed25519 public key", index)
		}
		if containsKey(keys[:index+1], key) {
			return fmt.Errorf("additional_admin_keys[%d] repeats an earlier admin key", index)
		}
	}
	return nil
}

func containsKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(other ed25519.PublicKey) bool { return other.Equal(key) })
}
