package admin

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// AddClientKey changes nothing if it returns an error.
func (e *Executor) AddClientKey(name string, key []byte) error {
	switch maxCount := e.state.GetRules().Ledger.MaxClientKeys; {
	case name == "":
		return errors.New("name is empty")
	case len(key) != ed25519.PublicKeySize:
		return fmt.Errorf("public_key has %d bytes, not %d", len(key), ed25519.PublicKeySize)
	case e.state.GetClients().ContainsKey(key):
		return errors.New("public_key is already a client key")
	case slices.ContainsFunc(e.state.Clients, func(client *wire.AuthorizedClient) bool { return client.Name == name }):
		return errors.New("name is already the name of a client key")
	case maxCount > 0 && e.state.ListRevokedClients().ContainsKey(key):
		return errors.New("public_key was revoked, and a revocation is final")
	case maxCount > 0 && len(e.state.Clients)+len(e.state.RevokedClients) >= maxCount:
		return fmt.Errorf("the committee has had %d client keys, which is the limit", maxCount)
	}
	e.state.Clients = append(slices.Clone(e.state.Clients), &wire.AuthorizedClient{Name: name, PublicKey: key})
	return nil
}

// RevokeClientKey removes the key that matches name, key or both, whichever are not empty.
func (e *Executor) RevokeClientKey(name string, key []byte) error {
	if name == "" && len(key) == 0 {
		return errors.New("name and public_key are both empty")
	}
	clientCount := len(e.state.Clients)
	e.state.Clients = slices.DeleteFunc(slices.Clone(e.state.Clients), func(client *wire.AuthorizedClient) bool {
		isRevoked := (name == "" || client.Name == name) && (len(key) == 0 || bytes.Equal(client.PublicKey, key))
		if isRevoked && e.state.GetRules().Ledger.MaxClientKeys > 0 {
			e.state.RevokedClients = append(e.state.RevokedClients, client)
		}
		return isRevoked
	})
	if len(e.state.Clients) == clientCount {
		return errors.New("no client key has that name and public_key")
	}
	return nil
}
