// Package simkeys creates reproducible keys and committees for tests and simulations.
package simkeys

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

// DeriveKey returns a key that depends only on name.
func DeriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// DeriveReplicaKey returns the key that NewCommittee gives the replica at index.
func DeriveReplicaKey(index int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(index)}, ed25519.SeedSize))
}

// FormatVerifierKey is cluster.FormatVerifierKey for a private key, which cannot make it fail.
func FormatVerifierKey(index int, key ed25519.PrivateKey) string {
	verifierKey, err := cluster.FormatVerifierKey(index, signing.GetPublicKey(key))
	if err != nil {
		panic(err)
	}
	return verifierKey
}

// Committee is a membership with its private keys.
type Committee struct {
	Membership *cluster.Membership
	Keys       []ed25519.PrivateKey
}

// NewCommittee returns epoch 0 of a committee whose keys depend only on the replica index.
func NewCommittee(origin string, replicaCount int) *Committee {
	committee := &Committee{}
	var replicas []cluster.Replica
	for index := range replicaCount {
		key := DeriveReplicaKey(index)
		committee.Keys = append(committee.Keys, key)
		replicas = append(replicas, cluster.Replica{Index: index, VerifierKey: FormatVerifierKey(index, key)})
	}
	var err error
	if committee.Membership, err = cluster.NewMembership(origin, 0, replicas); err != nil {
		panic(err)
	}
	return committee
}
