package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/lorvane/quorate/internal/core/kv"
)

// quarantineSuffix ends the name of a store that was set aside, and removalSuffix that of one that is being deleted.
const quarantineSuffix, removalSuffix = ".corrupt", ".removed"

// CloseAndQuarantine is Close, and also sets the store aside, so that the next OpenDirectory creates an
// empty one. It fails if an earlier store is still set aside.
func (d *Directory) CloseAndQuarantine() error {
	fileSystem, path := d.database.options.FileSystem, d.database.path
	err := d.closeStore()
	if err == nil {
		err = errors.Join(fileSystem.Rename(path, path+quarantineSuffix), SyncDirectory(fileSystem, filepath.Dir(path)))
	}
	return errors.Join(err, d.lock.Close())
}

// RemoveQuarantine deletes the store that CloseAndQuarantine has set aside, if there is one and
// checkRedundant returns nil for it.
func (d *Directory) RemoveQuarantine(checkRedundant func(quarantined kv.Store) error) error {
	fileSystem := d.database.options.FileSystem
	path, removalPath := d.database.path+quarantineSuffix, d.database.path+removalSuffix
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		quarantined, err := OpenDatabase(path, d.database.options)
		if err != nil {
			return err
		}
		if err := errors.Join(checkRedundant(quarantined), quarantined.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		// A partly deleted store could not be opened and checked again.
		if err := fileSystem.Rename(path, removalPath); err != nil {
			return err
		}
	}
	return fileSystem.RemoveAll(removalPath)
}
