package deployment

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// ReadSecret returns the content of path. It refuses a file that other users can access.
func ReadSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("%s is a secret with mode %04o, which gives other users access; run chmod 600 on it", path, mode)
	}
	content, err := os.ReadFile(path)
	return textdecoding.DecodeBytes(content), err
}

func generateKey() ed25519.PrivateKey {
	// With a nil reader, GenerateKey uses the system generator, which returns no error.
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

// createSecrets writes the key file of a role, and for a gateway also its token. It writes nothing
// if key is nil, because the role's own machine then holds the secrets.
func (w *treeWriter) createSecrets(directory, keyFileName string, key ed25519.PrivateKey) {
	if key == nil {
		return
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	w.recordError(err)
	w.createFile(filepath.Join(directory, keyFileName), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), secretFileMode)
	if keyFileName == clientKeyFileName {
		w.createFile(filepath.Join(directory, TokenFileName), []byte(rand.Text()+"\n"), secretFileMode)
	}
}

func readKey(path string) (ed25519.PrivateKey, error) {
	content, err := ReadSecret(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PKCS #8 PEM format", path)
}
