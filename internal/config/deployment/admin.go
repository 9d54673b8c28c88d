package deployment

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"github.com/lorvane/quorate/cluster"
)

// AdminConfig is the content of the admin directory.
type AdminConfig struct {
	Directory string
	Cluster   *cluster.Config
	Key       ed25519.PrivateKey
}

func (w *treeWriter) createAdminDirectory(directory string, config *cluster.Config, key ed25519.PrivateKey) {
	w.createDirectory(directory, privateDirectoryMode)
	w.createClusterFile(directory, config)
	w.createSecrets(directory, adminKeyFileName, key)
}

// LoadAdmin reads an admin directory. Only the nodes know whether its key is a current admin key.
func LoadAdmin(directory string) (*AdminConfig, error) {
	keyPath := filepath.Join(directory, adminKeyFileName)
	key, err := readKey(keyPath)
	if err != nil {
		return nil, fmt.Errorf("load admin directory %s: %w", directory, err)
	}
	config, err := cluster.Load(GetClusterPath(directory))
	if err != nil {
		return nil, err
	}
	return &AdminConfig{Directory: directory, Cluster: config, Key: key}, nil
}
