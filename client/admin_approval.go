package client

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/record"
)

// ApprovedCommand is an admin command for one committee, with the signatures collected so far.
// They cover the command's sequence number, so they become void once another command takes it.
type ApprovedCommand struct {
	Committee  int                      `json:"committee"`
	Command    record.AdminCommand      `json:"command"`
	Signatures []cluster.AdminSignature `json:"signatures"`
}

// AddSignature signs the command with key, unless that key has signed already. Only
// ExecuteApproved can tell whether it is still an admin key.
func (a *ApprovedCommand) AddSignature(config *cluster.Config, key ed25519.PrivateKey) error {
	publicKey := signing.GetPublicKey(key)
	encoded, err := a.encodeVerified(config)
	if err != nil || slices.ContainsFunc(a.Signatures, func(other cluster.AdminSignature) bool { return other.PublicKey.Equal(publicKey) }) {
		return err
	}
	signature := signing.Sign(key, signing.DomainAdmin, config.GetOrigin(a.Committee), sha256.Sum256(encoded))
	a.Signatures = append(a.Signatures, cluster.AdminSignature{PublicKey: publicKey, Signature: signature})
	return nil
}

// encodeVerified checks each signature, because the ledger ignores a command with an invalid one
// and the caller would otherwise see only a timeout.
func (a *ApprovedCommand) encodeVerified(config *cluster.Config) ([]byte, error) {
	encoded, err := json.Marshal(a.Command)
	if err != nil {
		return nil, fmt.Errorf("admin command: %w", err)
	}
	signers := map[string]bool{}
	for index, approval := range a.Signatures {
		if signers[string(approval.PublicKey)] {
			return nil, fmt.Errorf("signatures[%d].public_key is repeated", index)
		}
		if !signing.Verify(approval.PublicKey, signing.DomainAdmin, config.GetOrigin(a.Committee), sha256.Sum256(encoded), approval.Signature) {
			return nil, fmt.Errorf("signatures[%d] does not match the command, which was changed after it was signed", index)
		}
		signers[string(approval.PublicKey)] = true
	}
	return encoded, nil
}
