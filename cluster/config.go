// Package cluster reads cluster.json, the public root of trust of a deployment. The file
// describes epoch 0 and never changes; later key changes are certified records in the log.
package cluster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"os"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// FormatVersion is the version of cluster.json that this package writes. It also reads version 2, which has
// no rules version, and version 1, which has no further admin keys either and marks a cluster whose data
// may still be of format 1.
const FormatVersion = 3

// Config is the content of cluster.json.
type Config struct {
	Version int    `json:"version"`
	ID      string `json:"cluster_id"`
	// RulesVersion is the version of the replicated rules with which the log starts; 0 means 2.
	RulesVersion uint32 `json:"rules_version,omitzero"`
	// Simulated marks a cluster whose decisions come from simulated models.
	Simulated bool              `json:"simulated"`
	AdminKey  ed25519.PublicKey `json:"admin_key"`
	// AdditionalAdminKeys lists the admin keys other than AdminKey.
	AdditionalAdminKeys []ed25519.PublicKey `json:"additional_admin_keys,omitempty"`
	// AdminThreshold is the number of admin keys that must sign a command; 0 means 1.
	AdminThreshold int            `json:"admin_threshold,omitzero"`
	ClientKeys     []ClientKey    `json:"client_keys"`
	Committees     []Committee    `json:"committees"`
	Policy         jsontext.Value `json:"policy"`
	// Archives holds the URLs of the buckets with which the log starts.
	Archives []string `json:"archives,omitempty"`
	// IsRehearsal marks a copy that has the keys of a cluster and must not affect it. The copy dials only the addresses in
	// this file, writes no bucket of the original, and signs loss acceptances that the original rejects.
	IsRehearsal bool `json:"rehearsal,omitzero"`
}

// ClientKey authorizes its holder to submit and read claims.
type ClientKey struct {
	Name      string            `json:"name"`
	PublicKey ed25519.PublicKey `json:"public_key"`
}

// Committee is one independent replica group.
type Committee struct {
	Replicas []Replica `json:"replicas"`
	// AddedAddresses holds, by index, a further address of replicas that the log has added to Replicas.
	AddedAddresses map[int]string `json:"added_addresses,omitempty"`
}

// Replica is the public description of one node.
type Replica struct {
	Index       int     `json:"index"`
	Family      string  `json:"family"`
	Temperature float64 `json:"temperature"`
	Address     string  `json:"address"`
	// VerifierKey is the replica's Ed25519 key in the signed-note verifier format.
	VerifierKey string `json:"verifier_key"`
	// Role is Voter for every replica of cluster.json.
	Role Role `json:"role,omitzero"`
}

// Role is the part that a replica has in one epoch.
type Role string

const (
	// Voter replicas order, vote and sign. Only they count toward n.
	Voter Role = ""
	// Learner replicas follow the log and score their own answers. They sign nothing.
	Learner Role = "learner"
	// Removed replicas keep their index, so that no other replica gets it.
	Removed Role = "removed"
)

var clusterIDPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Load reads and validates the file at path.
func Load(path string) (*Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	config, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Parse decodes and validates the content of cluster.json. It skips a leading byte-order
// mark, which some editors add.
func Parse(data []byte) (*Config, error) {
	data = textdecoding.DecodeBytes(data)
	var config Config
	if err := json.Unmarshal(data, &config, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("not a cluster configuration: %w", err)
	}
	if err := config.Validate(); err != nil {
		return nil, err
	}
	return &config, nil
}

// Validate checks everything but the policy, which the checker package parses.
func (c *Config) Validate() error {
	switch {
	case c.Version < 1 || c.Version > FormatVersion:
		return fmt.Errorf("version is %d; this release reads versions 1 to %d", c.Version, FormatVersion)
	case !clusterIDPattern.MatchString(c.ID):
		return fmt.Errorf("cluster_id %q does not match %s", c.ID, clusterIDPattern)
	case len(c.Committees) == 0:
		return errors.New("committees is empty")
	}
	if err := errors.Join(c.GetAdmins().Validate(), ValidateArchives(c.Archives)); err != nil {
		return err
	}
	for index, key := range c.ClientKeys {
		if len(key.PublicKey) != ed25519.PublicKeySize {
			return fmt.Errorf("client_keys[%d].public_key is not an Ed25519 public key", index)
		}
	}
	for committee := range c.Committees {
		if _, err := c.NewMembership(committee); err != nil {
			return fmt.Errorf("committees[%d]: %w", committee, err)
		}
	}
	return nil
}

// Encode returns the content of cluster.json.
func (c *Config) Encode() ([]byte, error) {
	data, err := json.Marshal(c, jsontext.WithIndent("  "))
	return append(data, '\n'), err
}

// GetOrigin returns the name that every signature of the committee covers.
func (c *Config) GetOrigin(committee int) string {
	return fmt.Sprintf("quorate/%s/%d", c.ID, committee)
}

// FindCommittee returns the committee that owns the history of claimID. Committees own equal
// ranges of the first 64 bits of the SHA-256 of the original claim ID.
func (c *Config) FindCommittee(claimID string) int {
	if len(c.Committees) == 1 {
		return 0
	}
	originalID, _, _ := strings.Cut(claimID, "~")
	digest := sha256.Sum256([]byte(originalID))
	committee, _ := bits.Mul64(binary.BigEndian.Uint64(digest[:]), uint64(len(c.Committees)))
	return int(committee)
}

// NewMembership returns the committee as of epoch 0.
func (c *Config) NewMembership(committee int) (*Membership, error) {
	if committee < 0 || committee >= len(c.Committees) {
		return nil, fmt.Errorf("committee %d does not exist; the cluster has %d", committee, len(c.Committees))
	}
	membership, err := NewMembership(c.GetOrigin(committee), 0, c.Committees[committee].Replicas)
	if err != nil {
		return nil, err
	}
	if membership.GetVoterCount() != membership.GetSize() {
		return nil, errors.New("a replica has a role; only an epoch record can set one")
	}
	for index, address := range c.Committees[committee].AddedAddresses {
		if index < membership.GetSize() || index >= MaxReplicaCount {
			return nil, fmt.Errorf("added_addresses names replica %d; an added replica has an index from %d to %d", index, membership.GetSize(), MaxReplicaCount-1)
		} else if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("added_addresses[%d] %q is not HOST:PORT", index, address)
		}
	}
	membership.Admins, membership.configured, membership.IsRehearsal = c.GetAdmins(), c.Committees[committee], c.IsRehearsal
	if membership.GenesisDigest, err = c.ComputeGenesisDigest(); err != nil {
		return nil, err
	}
	return membership, nil
}
