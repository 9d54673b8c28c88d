package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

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
func (l *Ledger) GetClients() ClientSet { return l.state.Clients }

func (l *Ledger) addClientKey(name string, key []byte) error {
	switch maxCount := l.GetRules().Ledger.MaxClientKeys; {
	case name == "":
		return errors.New("name is empty")
	case len(key) != ed25519.PublicKeySize:
		return fmt.Errorf("public_key has %d bytes, not %d", len(key), ed25519.PublicKeySize)
	case l.GetClients().ContainsKey(key):
		return errors.New("public_key is already a client key")
	case slices.ContainsFunc(l.state.Clients, func(client *wire.AuthorizedClient) bool { return client.Name == name }):
		return errors.New("name is already the name of a client key")
	case maxCount > 0 && l.listRevokedClients().ContainsKey(key):
		return errors.New("public_key was revoked, and a revocation is final")
	case maxCount > 0 && len(l.state.Clients)+len(l.state.RevokedClients) >= maxCount:
		return fmt.Errorf("the committee has had %d client keys, which is the limit", maxCount)
	}
	l.state.Clients = append(slices.Clone(l.state.Clients), &wire.AuthorizedClient{Name: name, PublicKey: key})
	return nil
}

// listRevokedClients returns the keys that are known to be revoked. Those of cluster.json need no state.
func (l *Ledger) listRevokedClients() ClientSet {
	revoked := ClientSet(slices.Clone(l.state.RevokedClients))
	for _, initial := range l.config.ClientKeys {
		if !l.GetClients().ContainsKey(initial.PublicKey) && !revoked.ContainsKey(initial.PublicKey) {
			revoked = append(revoked, &wire.AuthorizedClient{Name: initial.Name, PublicKey: initial.PublicKey})
		}
	}
	return revoked
}

// revokeClientKey removes the key that matches name, key or both, whichever are not empty.
func (l *Ledger) revokeClientKey(name string, key []byte) error {
	if name == "" && len(key) == 0 {
		return errors.New("name and public_key are both empty")
	}
	clientCount := len(l.state.Clients)
	l.state.Clients = slices.DeleteFunc(slices.Clone(l.state.Clients), func(client *wire.AuthorizedClient) bool {
		isRevoked := (name == "" || client.Name == name) && (len(key) == 0 || bytes.Equal(client.PublicKey, key))
		if isRevoked && l.GetRules().Ledger.MaxClientKeys > 0 {
			l.state.RevokedClients = append(l.state.RevokedClients, client)
		}
		return isRevoked
	})
	if len(l.state.Clients) == clientCount {
		return errors.New("no client key has that name and public_key")
	}
	return nil
}
