package deployment

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

// GatewayConfig is the content of a gateway directory.
type GatewayConfig struct {
	Directory string
	Cluster   *cluster.Config
	// Key is the client key that signs submissions.
	Key ed25519.PrivateKey
	// Token is the secret of the default token of the HTTP API.
	Token string
}

// CreateGateway writes a gateway directory with a new token and client key, and returns the
// public key. The gateway can submit once an admin command has added that key.
func CreateGateway(directory string, config *cluster.Config) (ed25519.PublicKey, error) {
	key := generateKey()
	var writer treeWriter
	writer.createGatewayDirectory(directory, config, key)
	return signing.GetPublicKey(key), writer.finishTree()
}

func (w *treeWriter) createGatewayDirectory(directory string, config *cluster.Config, key ed25519.PrivateKey) {
	w.createDirectory(directory, privateDirectoryMode)
	w.createClusterFile(directory, config)
	w.createSecrets(directory, clientKeyFileName, key)
}

// CreateGatewayWithoutSecrets writes the public files of a gateway whose key was made elsewhere.
func CreateGatewayWithoutSecrets(directory string, config *cluster.Config) error {
	var writer treeWriter
	writer.createGatewayDirectory(directory, config, nil)
	return writer.finishTree()
}

// LoadGateway reads and validates a gateway directory.
func LoadGateway(directory string) (*GatewayConfig, error) {
	key, err := readKey(filepath.Join(directory, clientKeyFileName))
	if err != nil {
		return nil, fmt.Errorf("load gateway directory %s: %w", directory, err)
	}
	config, err := cluster.Load(GetClusterPath(directory))
	if err != nil {
		return nil, err
	}
	token, err := TokenStore{directory}.readDefaultSecret()
	if err != nil {
		return nil, err
	}
	return &GatewayConfig{Directory: directory, Cluster: config, Key: key, Token: token}, nil
}
