package ledger

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

func TestNoKeyGetsASecondRole(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	assignRole := func(role string, key ed25519.PrivateKey) *record.Admin {
		firstIndex := f.GetLogSize()
		f.executeCommand(map[string]record.AdminCommand{
			"replica": f.newReplacement(3, key),
			"client":  {Action: record.ActionAddClientKey, Name: "east", PublicKey: signing.GetPublicKey(key)},
			"admin": {Action: record.ActionSetAdmins, Admins: &cluster.Admins{
				Threshold: 1, Keys: []ed25519.PublicKey{signing.GetPublicKey(adminKey), signing.GetPublicKey(key)},
			}},
		}[role])
		return f.listEntries()[firstIndex].Admin
	}
	keysByRole := map[string][]ed25519.PrivateKey{"replica": {f.keys[3], f.keys[4]}, "client": {clientKey}, "admin": {adminKey}}
	for _, generation := range []string{"retired ", "current "} {
		f.executeCommand(record.AdminCommand{Action: record.ActionRevokeClientKey, Name: "east"})
		for role := range keysByRole {
			key := simkeys.DeriveKey(generation + role)
			require.Empty(t, assignRole(role, key).Error)
			keysByRole[role] = append(keysByRole[role], key)
		}
	}
	f.restartLedger()
	for usedRole, keys := range keysByRole {
		for role := range keysByRole {
			for index, key := range keys {
				if role != usedRole || role == "replica" {
					require.Contains(t, assignRole(role, key).Error, "in the role "+usedRole, "key %d as %s", index, role)
				}
			}
		}
	}
}
