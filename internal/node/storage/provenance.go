package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerName is a file in the store that holds its own inode number and birth time, which no copy preserves.
// It is empty until the first MarkCurrent.
const markerName = "PROVENANCE"

// Provenance says whether a store can lack writes that the node has made durable.
type Provenance int

const (
	// StoreUnmarked has been written by a release that kept no marker.
	StoreUnmarked Provenance = iota
	// StoreCreated was empty when OpenDirectory or CloseAndQuarantine created it.
	StoreCreated
	// StoreCopied consists of other files than those that MarkCurrent has marked.
	StoreCopied
	// StoreCurrent consists of the files that MarkCurrent has marked. A snapshot of their volume does too.
	StoreCurrent
)

// ReadProvenance compares the marker of the store with the file that holds it.
func (d *Directory) ReadProvenance() (Provenance, error) {
	file, err := d.database.options.FileSystem.Open(filepath.Join(d.database.path, markerName))
	if errors.Is(err, fs.ErrNotExist) {
		return StoreUnmarked, nil
	} else if err != nil {
		return StoreCopied, err
	}
	defer file.Close()
	stored, readErr := io.ReadAll(file)
	actual, err := formatFileID(file)
	switch err = errors.Join(readErr, err); string(stored) {
	case "":
		return StoreCreated, err
	case actual:
		return StoreCurrent, err
	}
	return StoreCopied, err
}

// MarkCurrent durably records that the store lacks nothing that the node has signed. Each call writes a new
// file, so a tool that restores only the changed files of an earlier backup also replaces the marker.
func (d *Directory) MarkCurrent() error {
	if err := errors.Join(d.log.Sync(), d.database.Sync()); err != nil {
		return err
	}
	if err := replaceFile(d.database.options.FileSystem, filepath.Join(d.database.path, markerName), formatFileID); err != nil {
		return fmt.Errorf("mark %s as current: %w", d.database.path, err)
	}
	return nil
}

// createStoreDirectory creates path unless it exists, and marks it as StoreCreated if it is empty.
func createStoreDirectory(fileSystem vfs.FS, path string) error {
	if err := CreateDirectory(fileSystem, path); err != nil {
		return err
	}
	if names, err := fileSystem.List(path); err != nil || len(names) > 0 {
		return err
	}
	file, err := fileSystem.Create(filepath.Join(path, markerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), SyncDirectory(fileSystem, path))
}
