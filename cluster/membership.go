package cluster

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

// MaxReplicaCount lets a set of replicas be a 64-bit mask.
const MaxReplicaCount = 64

// Membership is one committee in one epoch. It is immutable.
type Membership struct {
	Origin   string
	Epoch    uint32
	Replicas []Replica
	// Keys holds the decoded verifier key of each replica.
	Keys []ed25519.PublicKey
	// GenesisDigest is the result of Config.ComputeGenesisDigest, if the membership derives from a Config.
	GenesisDigest string
	// Admins holds the admin keys of the epoch, under the same condition.
	Admins Admins
	// configuredReplicas are those of cluster.json, under the same condition.
	configuredReplicas []Replica
}

// NewMembership validates replicas and decodes their keys.
func NewMembership(origin string, epoch uint32, replicas []Replica) (*Membership, error) {
	if len(replicas) < 4 || len(replicas) > MaxReplicaCount {
		return nil, fmt.Errorf("a committee has 4 to %d replicas, not %d", MaxReplicaCount, len(replicas))
	}
	membership := &Membership{Origin: origin, Epoch: epoch, Replicas: replicas}
	for index, replica := range replicas {
		if replica.Index != index {
			return nil, fmt.Errorf("replicas[%d].index is %d", index, replica.Index)
		}
		key, err := ParseVerifierKey(replica.VerifierKey)
		if err != nil {
			return nil, fmt.Errorf("replicas[%d].verifier_key: %w", index, err)
		}
		if other, found := membership.FindReplica(key); found {
			return nil, fmt.Errorf("replicas[%d].verifier_key is also the key of replica %d", index, other)
		}
		membership.Keys = append(membership.Keys, key)
	}
	return membership, nil
}

// ComputeFaultLimit returns f, the number of Byzantine replicas that a committee tolerates.
func ComputeFaultLimit(replicaCount int) int { return (replicaCount - 1) / 3 }

// ComputeQuorum returns n-f.
func ComputeQuorum(replicaCount int) int { return replicaCount - ComputeFaultLimit(replicaCount) }

// GetSize returns n, the number of replicas.
func (m *Membership) GetSize() int { return len(m.Replicas) }

// GetFaultLimit returns f.
func (m *Membership) GetFaultLimit() int { return ComputeFaultLimit(m.GetSize()) }

// GetQuorum returns n-f.
func (m *Membership) GetQuorum() int { return ComputeQuorum(m.GetSize()) }

// FindReplica returns the index of the replica that has key.
func (m *Membership) FindReplica(key ed25519.PublicKey) (int, bool) {
	index := slices.IndexFunc(m.Keys, func(other ed25519.PublicKey) bool { return other.Equal(key) })
	return index, index >= 0
}

// ListAddresses returns the address of replica index in this epoch, and then the one in cluster.json if that
// differs. Either can be the newer one, because the file may have been edited after a replacement.
func (m *Membership) ListAddresses(index int) []string {
	addresses := []string{m.Replicas[index].Address}
	if m.configuredReplicas != nil {
		addresses = append(addresses, m.configuredReplicas[index].Address)
	}
	return slices.Compact(addresses)
}

// GetFamilyNames returns the distinct families in order of first appearance.
func (m *Membership) GetFamilyNames() []string {
	var names []string
	for _, replica := range m.Replicas {
		if !slices.Contains(names, replica.Family) {
			names = append(names, replica.Family)
		}
	}
	return names
}

// GetFamilyIndexes returns, for each replica, the index of its family in GetFamilyNames.
func (m *Membership) GetFamilyIndexes() []int {
	names := m.GetFamilyNames()
	indexes := make([]int, m.GetSize())
	for index, replica := range m.Replicas {
		indexes[index] = slices.Index(names, replica.Family)
	}
	return indexes
}

// WithReplacement returns the next epoch, in which replica index has verifierKey and address.
// An empty address keeps the current one.
func (m *Membership) WithReplacement(index int, verifierKey, address string) (*Membership, error) {
	if index < 0 || index >= m.GetSize() {
		return nil, fmt.Errorf("replica %d does not exist; the committee has %d", index, m.GetSize())
	}
	replicas := slices.Clone(m.Replicas)
	replicas[index].VerifierKey = verifierKey
	if address != "" {
		replicas[index].Address = address
	}
	next, err := NewMembership(m.Origin, m.Epoch+1, replicas)
	if err != nil {
		return nil, err
	}
	if next.Keys[index].Equal(m.Keys[index]) {
		return nil, fmt.Errorf("the new key of replica %d equals its current key", index)
	}
	next.GenesisDigest, next.Admins, next.configuredReplicas = m.GenesisDigest, m.Admins, m.configuredReplicas
	return next, nil
}

// WithAdmins returns the next epoch, which has the same replicas and other admin keys.
func (m *Membership) WithAdmins(admins Admins) (*Membership, error) {
	if err := admins.Validate(); err != nil {
		return nil, err
	}
	next := *m
	next.Epoch, next.Admins = m.Epoch+1, admins
	return &next, nil
}

// FormatVerifierKey returns the signed-note verifier key of replica index.
func FormatVerifierKey(index int, key ed25519.PublicKey) (string, error) {
	return note.NewEd25519VerifierKey(fmt.Sprintf("replica-%d", index), key)
}

// ParseVerifierKey returns the Ed25519 key in a signed-note verifier key, which has the form
// name+hash+base64(algorithm byte, key).
func ParseVerifierKey(verifierKey string) (ed25519.PublicKey, error) {
	if _, err := note.NewVerifier(verifierKey); err != nil {
		return nil, err
	}
	decoded, err := base64.StdEncoding.DecodeString(strings.SplitN(verifierKey, "+", 3)[2])
	if err != nil {
		return nil, err
	}
	return decoded[1:], nil
}
