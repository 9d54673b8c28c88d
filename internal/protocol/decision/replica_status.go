package decision

import (
	"fmt"
	"slices"
)

// ReplicaStatus determines how a replica's ballot counts.
type ReplicaStatus uint8

const (
	// Active replicas support and contest candidates.
	Active ReplicaStatus = iota
	// Abstaining replicas support candidates, and their contests hold a commit instead of preventing it.
	Abstaining
	// Excluded replicas are ignored.
	Excluded
	// NonVoting replicas are learners or have been removed. No ballot of theirs exists or is missing.
	NonVoting
)

var replicaStatusNames = []string{Active: "active", Abstaining: "abstaining", Excluded: "excluded", NonVoting: "non_voting"}

// String returns the name that JSON documents use.
func (s ReplicaStatus) String() string {
	if int(s) >= len(replicaStatusNames) {
		return fmt.Sprintf("ReplicaStatus(%d)", uint8(s))
	}
	return replicaStatusNames[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s ReplicaStatus) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ReplicaStatus) UnmarshalText(text []byte) error {
	index := slices.Index(replicaStatusNames, string(text))
	if index < 0 {
		return fmt.Errorf("standing %q is not one of %q", text, replicaStatusNames)
	}
	*s = ReplicaStatus(index)
	return nil
}
