package deployment

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// PublicKeyFileName is the file in which GenerateRoleKey stores the public half of a key.
const PublicKeyFileName = "public.pem"

var keyFileNamesByRole = map[string]string{"node": nodeKeyFileName, "gateway": clientKeyFileName, "admin": adminKeyFileName}

// roleKey is the key of one directory. private is nil if the key was made on another machine.
type roleKey struct {
	public  ed25519.PublicKey
	private ed25519.PrivateKey
}

// newRoleKey generates a key unless the caller supplies the public half of one.
func newRoleKey(supplied ed25519.PublicKey) roleKey {
	if supplied != nil {
		return roleKey{public: supplied}
	}
	private := generateKey()
	return roleKey{signing.GetPublicKey(private), private}
}

// GenerateRoleKey creates directory with the secrets of a node, a gateway or an admin, and with
// the public half of its key. The secrets then never need to leave the machine that uses them.
func GenerateRoleKey(directory, role string) error {
	keyFileName, found := keyFileNamesByRole[role]
	if !found {
		return fmt.Errorf("role %q is not node, gateway or admin", role)
	}
	key := newRoleKey(nil)
	encoded, err := x509.MarshalPKIXPublicKey(key.public)
	writer := treeWriter{err: err}
	writer.createDirectory(directory, privateDirectoryMode)
	writer.createSecrets(directory, keyFileName, key.private)
	writer.createFile(filepath.Join(directory, PublicKeyFileName), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded}), publicFileMode)
	return writer.finishTree()
}

// ReadPublicKey reads the public half that GenerateRoleKey wrote. path may also be an admin directory,
// because one whose key Init has generated has no such file.
func ReadPublicKey(path string) (ed25519.PublicKey, error) {
	if information, err := os.Stat(path); err == nil && information.IsDir() {
		key, err := readKey(filepath.Join(path, adminKeyFileName))
		if err != nil {
			return nil, err
		}
		return signing.GetPublicKey(key), nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(textdecoding.DecodeBytes(content)); block != nil {
		parsed, _ := x509.ParsePKIXPublicKey(block.Bytes)
		if key, ok := parsed.(ed25519.PublicKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 public key in PEM format, such as the %s that quorate keygen writes", path, PublicKeyFileName)
}

// CheckKeylessDirectory returns an error unless directory belongs to config and has no private key,
// like the directory that an earlier run of a command wrote for a supplied public key.
func CheckKeylessDirectory(directory string, config *cluster.Config) error {
	for _, keyFileName := range keyFileNamesByRole {
		if _, err := os.Stat(filepath.Join(directory, keyFileName)); err == nil {
			return fmt.Errorf("output directory %s already holds %s; name a new directory", directory, keyFileName)
		}
	}
	if stored, err := cluster.Load(GetClusterPath(directory)); err != nil || stored.ID != config.ID {
		return fmt.Errorf("output directory %s already exists and does not belong to cluster %s", directory, config.ID)
	}
	return nil
}
