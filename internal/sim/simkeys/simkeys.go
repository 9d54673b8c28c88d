// Package simkeys creates committees with reproducible keys for tests.
package simkeys

import (
	"crypto/ed25519"
	"slices"

	"github.com/lorvane/quorate/cluster"
)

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
		key := ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(index)}, ed25519.SeedSize))
		verifierKey, err := cluster.FormatVerifierKey(index, key.Public().(ed25519.PublicKey))
		if err != nil {
			panic(err)
		}
		committee.Keys = append(committee.Keys, key)
		replicas = append(replicas, cluster.Replica{Index: index, VerifierKey: verifierKey})
	}
	var err error
	if committee.Membership, err = cluster.NewMembership(origin, 0, replicas); err != nil {
		panic(err)
	}
	return committee
}
