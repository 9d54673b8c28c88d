package replicated

import (
	"bytes"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ClientSet holds the clients that may submit and read claims. It is immutable, so a host can read
// it without its lock.
type ClientSet []*wire.AuthorizedClient

// ContainsKey reports whether key is the public key of a client in s.
func (s ClientSet) ContainsKey(key []byte) bool {
	return slices.ContainsFunc(s, func(client *wire.AuthorizedClient) bool { return bytes.Equal(client.PublicKey, key) })
}

// GetClients returns the current clients.
func (s *State) GetClients() ClientSet { return s.Clients }

// ListRevokedClients returns the keys that are known to be revoked. Those of cluster.json need no state.
func (s *State) ListRevokedClients() ClientSet {
	revoked := ClientSet(slices.Clone(s.RevokedClients))
	for _, initial := range s.Config.ClientKeys {
		if !s.GetClients().ContainsKey(initial.PublicKey) && !revoked.ContainsKey(initial.PublicKey) {
			revoked = append(revoked, &wire.AuthorizedClient{Name: initial.Name, PublicKey: initial.PublicKey})
		}
	}
	return revoked
}

// GetAdmins returns the keys that may sign the next admin command.
func (s *State) GetAdmins() cluster.Admins {
	if len(s.AdminKeys) == 0 {
		return s.Config.GetAdmins()
	}
	admins := cluster.Admins{Threshold: int(s.AdminThreshold)}
	for _, key := range s.AdminKeys {
		admins.Keys = append(admins.Keys, key)
	}
	return admins
}

// RevokedTokens indexes the revocation records in log order. The ledger only appends to it, so a host
// can read it without its lock.
type RevokedTokens []*wire.RevokedToken

// ListRecordIndexes returns the record indexes of at most maxCount revocations after the first knownCount.
func (r RevokedTokens) ListRecordIndexes(knownCount uint64, maxCount int) (recordIndexes []uint64) {
	unknown := r[min(knownCount, uint64(len(r))):]
	for _, revoked := range unknown[:min(maxCount, len(unknown))] {
		recordIndexes = append(recordIndexes, revoked.RecordIndex)
	}
	return recordIndexes
}
