package admin

import (
	"bytes"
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

// firstRulesVersionWithRevokedKeys is the version from which the ledger lists the revoked client keys.
const firstRulesVersionWithRevokedKeys = 4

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
	publicKey, err := s.prepareGatewayDirectory(outputDirectory, name, suppliedKey, statuses)
	if err != nil {
		return nil, err
	}
	if err := s.checkKeyNotRevoked(publicKey, outputDirectory, statuses); err != nil {
		return nil, err
	}
	for committee, status := range statuses {
		if err := s.client.ExportEpochs(ctx, committee, status.Epoch, outputDirectory); err != nil {
			return nil, err
		}
	}
	command := record.AdminCommand{Action: record.ActionAddClientKey, Name: name, PublicKey: publicKey}
	outcomes, err := s.applyToAll(ctx, command)
	if err != nil || s.isProposing {
		return outcomes, err
	}
	return outcomes, deployment.MarkKeyAdded(outputDirectory, s.client.ListGenerations())
}

// checkKeyNotRevoked also consults directory if the cluster has run under rules that forget a revoked key. A key
// that was added in the current log generation and is absent was revoked. In an earlier one, its addition may be lost.
func (s *Session) checkKeyNotRevoked(publicKey ed25519.PublicKey, directory string, statuses []record.Status) error {
	hasKey := func(key cluster.ClientKey) bool { return bytes.Equal(key.PublicKey, publicKey) }
	for committee, status := range statuses {
		isRevoked := slices.ContainsFunc(status.RevokedClientKeys, hasKey)
		if !isRevoked && s.config.Cluster.RulesVersion < firstRulesVersionWithRevokedKeys &&
			!slices.ContainsFunc(status.ClientKeys, hasKey) && !deployment.IsKeyPending(directory) {
			generation, err := deployment.ReadKeyGeneration(directory, committee)
			if err != nil {
				return err
			}
			isRevoked = generation >= s.client.ListGenerations()[committee]
		}
		if isRevoked {
			return fmt.Errorf("the client key of %s was revoked; add a new key with an output directory that does not exist", directory)
		}
	}
	return nil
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

func (s *Session) prepareGatewayDirectory(directory, name string, suppliedKey ed25519.PublicKey, statuses []record.Status) (ed25519.PublicKey, error) {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if hasClientKey(statuses, name) {
			return nil, fmt.Errorf("a client key is already named %q", name)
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
