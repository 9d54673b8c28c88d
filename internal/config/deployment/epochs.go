package deployment

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// getEpochPath returns the file that holds the certificates of a committee's epoch records as
// JSON Lines. It lets a node that has lost its data, or a gateway that restarts, find replicas
// whose keys are no longer those of cluster.json. Readers verify its content.
func getEpochPath(directory string, committee int) string {
	return filepath.Join(directory, fmt.Sprintf("epochs-%d.jsonl", committee))
}

// ReadEpochs returns the encoded epoch certificates in a node, gateway or admin directory.
func ReadEpochs(directory string, committee int) ([][]byte, error) {
	content, err := os.ReadFile(getEpochPath(directory, committee))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return bytes.FieldsFunc(content, func(character rune) bool { return character == '\n' || character == '\r' }), err
}

// WriteEpochs atomically and durably replaces what ReadEpochs returns.
func WriteEpochs(directory string, committee int, certificates [][]byte) error {
	return replaceFileDurably(getEpochPath(directory, committee), append(bytes.Join(certificates, []byte("\n")), '\n'))
}
