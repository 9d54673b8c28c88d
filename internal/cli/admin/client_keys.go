package admin

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/record"
)

// AddClientKey writes a gateway directory with a new key and token, and authorizes the key under
// name on every committee. If an interrupted call has already created outputDirectory, its key
// is used, but a revoked key never is. With a suppliedKey from the gateway's own machine, the directory gets no secret.
func (s *Session) AddClientKey(ctx context.Context, name, outputDirectory string, suppliedKey ed25519.PublicKey) ([]Outcome, error) {
	if name == "" {
		return nil, errors.New("the name of the client key is empty")
	}
	statuses, err := s.readStatuses(ctx)
	if err != nil {
		return nil, err
	}
	command := record.AdminCommand{Action: record.ActionAddClientKey, Name: name, PublicKey: suppliedKey}
	if suppliedKey != nil {
		// A refusal leaves no directory behind.
		if err := s.checkKeyRoles(ctx, command, statuses[0]); err != nil {
			return nil, err
		}
	}
	_, err = os.Stat(outputDirectory)
	isDirectoryReused := !errors.Is(err, fs.ErrNotExist)
	publicKey, err := s.prepareGatewayDirectory(outputDirectory, name, isDirectoryReused, suppliedKey, statuses)
	if err != nil {
		return nil, err
	}
	if err := s.checkKeyNotRevoked(ctx, publicKey, outputDirectory, !isDirectoryReused && suppliedKey == nil, statuses); err != nil {
		return nil, err
	}
	for committee, status := range statuses {
		if err := s.client.ExportEpochs(ctx, committee, status.Epoch, outputDirectory); err != nil {
			return nil, err
		}
	}
	command.PublicKey = publicKey
	return s.applyToAll(ctx, command)
}

// RevokeClientKey removes the key that has name from every committee.
func (s *Session) RevokeClientKey(ctx context.Context, name string) ([]Outcome, error) {
	statuses, err := s.readStatuses(ctx)
	if err != nil {
		return nil, err
	}
	// Reporting success for a misspelled name would leave a leaked key in force.
	wasRevoked := slices.ContainsFunc(statuses, func(status record.Status) bool {
		return slices.ContainsFunc(status.RevokedClientKeys, func(key cluster.ClientKey) bool { return key.Name == name })
	})
	if !wasRevoked && !hasClientKey(statuses, name) {
		return nil, fmt.Errorf("no client key is named %q; quorate status lists the names", name)
	}
	command := record.AdminCommand{Action: record.ActionRevokeClientKey, Name: name}
	return s.applyToAll(ctx, command)
}

func (s *Session) prepareGatewayDirectory(directory, name string, isReused bool, suppliedKey ed25519.PublicKey, statuses []record.Status) (ed25519.PublicKey, error) {
	if !isReused {
		for _, status := range statuses {
			if namedKey := findClientKey(status, name); namedKey != nil && !namedKey.Equal(suppliedKey) {
				return nil, fmt.Errorf("a client key is already named %q", name)
			}
		}
		if suppliedKey != nil {
			return suppliedKey, deployment.CreateGatewayWithoutSecrets(directory, s.config.Cluster)
		}
		return deployment.CreateGateway(directory, s.config.Cluster)
	}
	if suppliedKey != nil {
		return suppliedKey, deployment.CheckKeylessDirectory(directory, s.config.Cluster)
	}
	gateway, err := deployment.LoadGateway(directory)
	if err != nil {
		return nil, fmt.Errorf("output directory %s already exists: %w", directory, err)
	}
	if gateway.Cluster.ID != s.config.Cluster.ID {
		return nil, fmt.Errorf("output directory %s holds a gateway of cluster %s", directory, gateway.Cluster.ID)
	}
	return signing.GetPublicKey(gateway.Key), nil
}

// findClientKey returns nil if no key has name.
func findClientKey(status record.Status, name string) ed25519.PublicKey {
	index := slices.IndexFunc(status.ClientKeys, func(key cluster.ClientKey) bool { return key.Name == name })
	if index < 0 {
		return nil
	}
	return status.ClientKeys[index].PublicKey
}

func hasClientKey(statuses []record.Status, name string) bool {
	return slices.ContainsFunc(statuses, func(status record.Status) bool { return findClientKey(status, name) != nil })
}
