package deployment

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

// pendingKeyFileName marks the directory of an add-client-key command that has not finished.
const pendingKeyFileName = "client.key.pending"

// keyGenerationsFileName holds each committee's log generation when add-client-key finished. It is absent if all were 0.
const keyGenerationsFileName = "client.key.generations"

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
	writer.createFile(filepath.Join(directory, pendingKeyFileName), nil, publicFileMode)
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
	writer.createFile(filepath.Join(directory, pendingKeyFileName), nil, publicFileMode)
	return writer.finishTree()
}

// IsKeyPending reports whether directory was created for a new client key, and not yet passed to MarkKeyAdded.
func IsKeyPending(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, pendingKeyFileName))
	return err == nil
}

// MarkKeyAdded durably records that every committee has added the client key of directory in its entry of generations.
func MarkKeyAdded(directory string, generations []uint32) error {
	if slices.Max(generations) > 0 {
		if err := WriteNodeState(directory, keyGenerationsFileName, generations); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(filepath.Join(directory, pendingKeyFileName)), syncDirectory(directory))
}

// ReadKeyGeneration returns the generation of committee that MarkKeyAdded has recorded, or 0.
func ReadKeyGeneration(directory string, committee int) (uint32, error) {
	generations, err := ReadNodeState[[]uint32](directory, keyGenerationsFileName)
	if generations == nil || committee >= len(*generations) {
		return 0, err
	}
	return (*generations)[committee], nil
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
