package cluster

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// MaxReplicaCount lets a set of replicas be a 64-bit mask. It includes the learners and the removed replicas.
const MaxReplicaCount = 64

// MinVoterCount is the smallest n that tolerates a fault.
const MinVoterCount = 4

// Membership is one committee in one epoch. It is immutable.
type Membership struct {
	Origin string
	Epoch  uint32
	// Replicas holds every replica that the committee has ever had, by index.
	Replicas []Replica
	// Keys holds the decoded verifier key of each voter, and nil for any other replica, whose signatures thus never verify.
	Keys []ed25519.PublicKey
	// MembershipEpoch is the last epoch that began with a membership change, or 0.
	MembershipEpoch uint32
	// Previous is the membership of the epoch before, if this one derives from it.
	Previous *Membership
	// GenesisDigest is the result of Config.ComputeGenesisDigest, if the membership derives from a Config.
	GenesisDigest string
	// Admins holds the admin keys of the epoch, under the same condition.
	Admins Admins
	// IsRehearsal is that of the Config, under the same condition.
	IsRehearsal bool
	// configured is the committee in cluster.json, under the same condition.
	configured Committee

	voters, learners replicaset.Set
	// memberKeys is Keys with those of the learners.
	memberKeys []ed25519.PublicKey
}

// NewMembership validates replicas and decodes their keys.
func NewMembership(origin string, epoch uint32, replicas []Replica) (*Membership, error) {
	if len(replicas) < MinVoterCount || len(replicas) > MaxReplicaCount {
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
		var voterKey ed25519.PublicKey
		switch replica.Role {
		case Voter:
			voterKey = key
			membership.voters.Add(index)
		case Learner:
			membership.learners.Add(index)
		case Removed:
			key = nil
		default:
			return nil, fmt.Errorf("replicas[%d].role %.32q is unknown", index, replica.Role)
		}
		membership.Keys, membership.memberKeys = append(membership.Keys, voterKey), append(membership.memberKeys, key)
	}
	if count := membership.GetVoterCount(); count < MinVoterCount {
		return nil, fmt.Errorf("a committee has at least %d voters, not %d", MinVoterCount, count)
	}
	return membership, nil
}

// ComputeFaultLimit returns f, the number of Byzantine replicas that a committee tolerates.
func ComputeFaultLimit(replicaCount int) int { return (replicaCount - 1) / 3 }

// ComputeQuorum returns n-f.
func ComputeQuorum(replicaCount int) int { return replicaCount - ComputeFaultLimit(replicaCount) }

// GetSize returns the number of replica indexes. It exceeds n once a learner has been added.
func (m *Membership) GetSize() int { return len(m.Replicas) }

// GetVoterCount returns n.
func (m *Membership) GetVoterCount() int { return m.voters.Count() }

// GetVoters returns the replicas that order, vote and sign.
func (m *Membership) GetVoters() replicaset.Set { return m.voters }

// GetLearners returns the replicas that only follow the log.
func (m *Membership) GetLearners() replicaset.Set { return m.learners }

// GetMembers returns the voters and the learners.
func (m *Membership) GetMembers() replicaset.Set { return m.voters | m.learners }

// GetRemoved returns the replicas that were members of an earlier epoch only.
func (m *Membership) GetRemoved() replicaset.Set { return (1<<m.GetSize() - 1) &^ m.GetMembers() }

// GetVoterKey returns the key that verifies the signatures of index, or nil if that is no voter.
func (m *Membership) GetVoterKey(index int) ed25519.PublicKey {
	if !m.voters.Contains(index) {
		return nil
	}
	return m.Keys[index]
}

// GetMemberKey returns the key that authenticates the connections of index, or nil if that is no member.
func (m *Membership) GetMemberKey(index int) ed25519.PublicKey {
	if !m.GetMembers().Contains(index) {
		return nil
	}
	return m.memberKeys[index]
}

// GetFaultLimit returns f.
func (m *Membership) GetFaultLimit() int { return ComputeFaultLimit(m.GetVoterCount()) }

// GetQuorum returns n-f.
func (m *Membership) GetQuorum() int { return ComputeQuorum(m.GetVoterCount()) }

// FindReplica returns the index of the member that has key.
func (m *Membership) FindReplica(key ed25519.PublicKey) (int, bool) {
	index := slices.IndexFunc(m.memberKeys, func(other ed25519.PublicKey) bool { return other != nil && other.Equal(key) })
	return index, index >= 0
}

// unlistedAddress refuses every connection.
const unlistedAddress = "127.0.0.1:0"

// ListAddresses returns the address of replica index in this epoch, and then the one in cluster.json if that
// differs. Either can be the newer one, because the file may have been edited after a replacement. The result is never empty.
func (m *Membership) ListAddresses(index int) []string {
	configuredAddress := m.configured.AddedAddresses[index]
	if index < len(m.configured.Replicas) {
		configuredAddress = m.configured.Replicas[index].Address
	}
	// The certified addresses of a rehearsal are the original's.
	if m.IsRehearsal {
		return []string{cmp.Or(configuredAddress, unlistedAddress)}
	}
	return slices.Compact([]string{m.Replicas[index].Address, cmp.Or(configuredAddress, m.Replicas[index].Address)})
}

// GetFamilyNames returns the distinct families of the voters in order of first appearance.
func (m *Membership) GetFamilyNames() []string {
	var names []string
	for _, replica := range m.Replicas {
		if replica.Role == Voter && !slices.Contains(names, replica.Family) {
			names = append(names, replica.Family)
		}
	}
	return names
}

// GetFamilyIndexes returns, for each replica, the index of its family in GetFamilyNames, or -1 if it is no voter.
func (m *Membership) GetFamilyIndexes() []int {
	names := m.GetFamilyNames()
	indexes := make([]int, m.GetSize())
	for index, replica := range m.Replicas {
		if indexes[index] = -1; replica.Role == Voter {
			indexes[index] = slices.Index(names, replica.Family)
		}
	}
	return indexes
}

// WithReplacement returns the next epoch, in which replica index has verifierKey and address.
// An empty address keeps the current one.
func (m *Membership) WithReplacement(index int, verifierKey, address string) (*Membership, error) {
	if err := m.CheckMember(index); err != nil {
		return nil, err
	}
	replicas := slices.Clone(m.Replicas)
	replicas[index].VerifierKey = verifierKey
	if address != "" {
		replicas[index].Address = address
	}
	next, err := m.deriveEpoch(replicas)
	if err != nil {
		return nil, err
	}
	if next.memberKeys[index].Equal(m.memberKeys[index]) {
		return nil, fmt.Errorf("the new key of replica %d equals its current key", index)
	}
	return next, nil
}

// CheckMember returns an error unless index is a voter or a learner. Its text enters the log.
func (m *Membership) CheckMember(index int) error {
	switch {
	case index < 0 || index >= m.GetSize():
		return fmt.Errorf("replica %d does not exist; the committee has %d", index, m.GetSize())
	case m.Replicas[index].Role == Removed:
		return fmt.Errorf("replica %d has been removed", index)
	}
	return nil
}

func (m *Membership) deriveEpoch(replicas []Replica) (*Membership, error) {
	next, err := NewMembership(m.Origin, m.Epoch+1, replicas)
	if err != nil {
		return nil, err
	}
	next.GenesisDigest, next.Admins, next.IsRehearsal, next.configured = m.GenesisDigest, m.Admins, m.IsRehearsal, m.configured
	next.MembershipEpoch, next.Previous = m.MembershipEpoch, m
	return next, nil
}

// WithAdmins returns the next epoch, which has the same replicas and other admin keys.
func (m *Membership) WithAdmins(admins Admins) (*Membership, error) {
	if err := admins.Validate(); err != nil {
		return nil, err
	}
	next := *m
	next.Epoch, next.Admins, next.Previous = m.Epoch+1, admins, m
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
