package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// witnessSequenceName is a file in the store that holds the last argument of WriteWitnessSequence, in decimal.
const witnessSequenceName = "WITNESS_SEQUENCE"

// WriteWitnessSequence durably stores sequence. The caller may then save it outside the data volume.
func (d *Directory) WriteWitnessSequence(sequence uint64) error {
	return d.replaceStoreFile(witnessSequenceName, strconv.FormatUint(sequence, 10))
}

// ReconcileWitnessSequence returns the maximum of the stored sequence and savedSequence, which is from outside the
// data volume. No crash leaves the stored one lower, so such a store is a StoreCreated until the next MarkCurrent.
func (d *Directory) ReconcileWitnessSequence(savedSequence uint64) (uint64, error) {
	storedSequence, err := d.readWitnessSequence()
	if err != nil || storedSequence >= savedSequence {
		return storedSequence, err
	}
	if err := d.replaceStoreFile(markerName, ""); err != nil {
		return 0, err
	}
	return savedSequence, d.WriteWitnessSequence(savedSequence)
}

// readWitnessSequence returns 0 for a missing or corrupt file.
func (d *Directory) readWitnessSequence() (uint64, error) {
	file, err := d.database.options.FileSystem.Open(filepath.Join(d.database.path, witnessSequenceName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	content, readErr := io.ReadAll(file)
	sequence, err := strconv.ParseUint(string(content), 10, 64)
	if err != nil {
		sequence = 0
	}
	return sequence, readErr
}

func (d *Directory) replaceStoreFile(name, content string) error {
	path := filepath.Join(d.database.path, name)
	if err := replaceFile(d.database.options.FileSystem, path, func(vfs.File) (string, error) { return content, nil }); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
