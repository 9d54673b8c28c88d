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
	switch {
	case name == "":
		return errors.New("name is empty")
	case len(key) != ed25519.PublicKeySize:
		return fmt.Errorf("public_key has %d bytes, not %d", len(key), ed25519.PublicKeySize)
	case l.GetClients().ContainsKey(key):
		return errors.New("public_key is already a client key")
	case slices.ContainsFunc(l.state.Clients, func(client *wire.AuthorizedClient) bool { return client.Name == name }):
		return errors.New("name is already the name of a client key")
	}
	l.state.Clients = append(slices.Clone(l.state.Clients), &wire.AuthorizedClient{Name: name, PublicKey: key})
	return nil
}

// revokeClientKey removes the key that matches name, key or both, whichever are not empty.
func (l *Ledger) revokeClientKey(name string, key []byte) error {
	if name == "" && len(key) == 0 {
		return errors.New("name and public_key are both empty")
	}
	clientCount := len(l.state.Clients)
	l.state.Clients = slices.DeleteFunc(slices.Clone(l.state.Clients), func(client *wire.AuthorizedClient) bool {
		return (name == "" || client.Name == name) && (len(key) == 0 || bytes.Equal(client.PublicKey, key))
	})
	if len(l.state.Clients) == clientCount {
		return errors.New("no client key has that name and public_key")
	}
	return nil
}
