package node

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// epochFileName holds the certificates of the epoch records as JSON Lines. It is outside the
// data directory so that a node that loses its data still knows the current keys of its peers.
const epochFileName = "epochs.jsonl"

func readEpochFile(directory string) ([][]byte, error) {
	content, err := os.ReadFile(filepath.Join(directory, epochFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return bytes.FieldsFunc(content, func(character rune) bool { return character == '\n' || character == '\r' }), err
}

func writeEpochFile(directory string, certificates [][]byte) error {
	return renameio.WriteFile(filepath.Join(directory, epochFileName), append(bytes.Join(certificates, []byte("\n")), '\n'), 0o644)
}
