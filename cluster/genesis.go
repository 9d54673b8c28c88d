package cluster

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// ComputeGenesisDigest returns the hexadecimal SHA-256 digest of everything in cluster.json that
// can affect a record. Data directories and connections are bound to it, because a replay under
// another configuration would decide the same claims differently.
//
// The digest covers the canonical JSON (RFC 8785) of the configuration, so white space, member
// order and the spelling of numbers do not change it. It omits the replicas' addresses, so that a
// cluster can move to other machines, and IsRehearsal, so that a copy can read its archive.
func (c *Config) ComputeGenesisDigest() (string, error) {
	normalized := *c
	normalized.AdminThreshold, normalized.Committees, normalized.IsRehearsal = c.GetAdmins().Threshold, nil, false
	for _, committee := range c.Committees {
		replicas := slices.Clone(committee.Replicas)
		for index := range replicas {
			replicas[index].Address = ""
		}
		normalized.Committees = append(normalized.Committees, Committee{Replicas: replicas})
	}
	encoded, err := json.Marshal(normalized)
	if err == nil {
		err = (*jsontext.Value)(&encoded).Canonicalize()
	}
	if err != nil {
		return "", fmt.Errorf("compute the genesis digest: %w", err)
	}
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), nil
}
