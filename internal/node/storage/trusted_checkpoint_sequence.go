package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// These files in the store hold the last argument of WriteTrustedCheckpointSequence and of ConfirmTrustedCheckpointSequence, in decimal.
const trustedCheckpointSequenceName, confirmedSequenceName = "WITNESS_SEQUENCE", "WITNESS_CONFIRMED"

// WriteTrustedCheckpointSequence durably stores sequence. The caller may then save it outside the data volume.
func (d *Directory) WriteTrustedCheckpointSequence(sequence uint64) error {
	return d.replaceStoreFile(trustedCheckpointSequenceName, strconv.FormatUint(sequence, 10))
}

// ConfirmTrustedCheckpointSequence durably records that sequence is durable outside the data volume.
func (d *Directory) ConfirmTrustedCheckpointSequence(sequence uint64) error {
	return d.replaceStoreFile(confirmedSequenceName, strconv.FormatUint(sequence, 10))
}

// MarkTrustedCheckpointStale makes the store and its snapshots count as restored, until the next ConfirmTrustedCheckpointSequence.
func (d *Directory) MarkTrustedCheckpointStale() error {
	return d.ConfirmTrustedCheckpointSequence(math.MaxUint64)
}

// ReconcileTrustedCheckpointSequence returns the maximum of the stored sequence and savedSequence, which is from outside the
// data volume. Every crash leaves savedSequence between the confirmed and the stored sequence. Otherwise one of the
// two volumes was restored, and the other may be a backup too, so the store is a StoreCreated until the next MarkCurrent.
func (d *Directory) ReconcileTrustedCheckpointSequence(savedSequence uint64) (uint64, error) {
	storedSequence, storedErr := d.readSequence(trustedCheckpointSequenceName)
	confirmedSequence, confirmedErr := d.readSequence(confirmedSequenceName)
	if err := errors.Join(storedErr, confirmedErr); err != nil || confirmedSequence <= savedSequence && savedSequence <= storedSequence {
		return storedSequence, err
	}
	if err := d.replaceStoreFile(markerName, ""); err != nil {
		return 0, err
	}
	sequence := max(storedSequence, savedSequence)
	return sequence, errors.Join(d.WriteTrustedCheckpointSequence(sequence), d.ConfirmTrustedCheckpointSequence(savedSequence))
}

// readSequence returns 0 if the file name is missing or corrupt.
func (d *Directory) readSequence(name string) (uint64, error) {
	file, err := d.database.options.FileSystem.Open(filepath.Join(d.database.path, name))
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
	if err := replaceLinkedFile(d.database.options.FileSystem, path, func(vfs.File) (string, error) { return content, nil }); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
