// Package keyroles keeps each key in one role for ever. A replica may be Byzantine, and a retired key may have
// leaked, so neither may submit claims or sign commands. A key in two roles would also exceed a fault budget.
package keyroles

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

// Role is what a key is authorized for.
type Role string

// The values of Role.
const (
	Replica Role = "replica"
	Client  Role = "client"
	Admin   Role = "admin"
)

type assignment struct {
	key  string
	role Role
}

// Table holds the current and former roles of keys. A key may have several, which earlier releases allowed.
type Table map[assignment]bool

// NewTable returns the keys of a valid config.
func NewTable(config *cluster.Config) Table {
	table := Table{}
	table.AddKeys(Admin, config.GetAdmins().Keys...)
	for _, key := range config.ClientKeys {
		table.AddKeys(Client, key.PublicKey)
	}
	for _, committee := range config.Committees {
		table.AddReplicas(committee.Replicas)
	}
	return table
}

// AddReplicas notes the keys of replicas, whatever their roles in the committee.
func (t Table) AddReplicas(replicas []cluster.Replica) {
	for _, replica := range replicas {
		if key, err := cluster.ParseVerifierKey(replica.VerifierKey); err == nil {
			t.AddKeys(Replica, key)
		}
	}
}

// AddKeys notes that keys have or had role.
func (t Table) AddKeys(role Role, keys ...ed25519.PublicKey) {
	for _, key := range keys {
		t[assignment{string(key), role}] = true
	}
}

// ListAssignedKeys returns the keys that command authorizes, except a malformed verifier key.
func ListAssignedKeys(command *record.AdminCommand) (Role, []ed25519.PublicKey) {
	switch {
	case command.Action == record.ActionAddClientKey:
		return Client, []ed25519.PublicKey{command.PublicKey}
	case command.Action == record.ActionSetAdmins && command.Admins != nil:
		return Admin, command.Admins.Keys
	case command.Action == record.ActionReplaceReplica:
		if key, err := cluster.ParseVerifierKey(command.VerifierKey); err == nil {
			return Replica, []ed25519.PublicKey{key}
		}
	case command.Action == record.ActionChangeMembership:
		var keys []ed25519.PublicKey
		for _, change := range command.Changes {
			if key, err := cluster.ParseVerifierKey(change.VerifierKey); err == nil {
				keys = append(keys, key)
			}
		}
		return Replica, keys
	}
	return "", nil
}

// CheckCommand returns an error if command gives a key a second role, or gives a replica a key that any replica
// has had. The text of the error enters the log, so it is part of rules version 5.
func (t Table) CheckCommand(command *record.AdminCommand) error {
	role, keys := ListAssignedKeys(command)
	for _, key := range keys {
		for _, usedRole := range []Role{Replica, Client, Admin} {
			if t[assignment{string(key), usedRole}] && (usedRole != role || role == Replica) {
				return fmt.Errorf("the %s key %s is in use or was retired in the role %s; use a new key", role, base64.StdEncoding.EncodeToString(key), usedRole)
			}
		}
	}
	return nil
}
