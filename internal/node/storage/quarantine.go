package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/internal/core/kv"
)

// quarantineSuffix ends the name of a store that was set aside, and removalSuffix that of one that is being deleted.
const quarantineSuffix, removalSuffix = ".corrupt", ".removed"

// successorSuffix ends the name of the store that is about to replace a quarantined one.
const successorSuffix = ".new"

// CloseAndQuarantine is Close, and also sets the store aside. The next OpenDirectory finds a store with only
// the rows that copyRows has written. It leaves the store in place if copyRows fails, or if an earlier one is still set aside.
func (d *Directory) CloseAndQuarantine(copyRows func(source, destination kv.LoggedStore) error) error {
	fileSystem, path := d.database.options.FileSystem, d.database.path
	err := errors.Join(d.createSuccessor(copyRows), d.closeStore())
	if err == nil {
		err = errors.Join(fileSystem.Rename(path, path+quarantineSuffix), SyncDirectory(fileSystem, filepath.Dir(path)))
	}
	return errors.Join(err, finishQuarantine(fileSystem, path), d.lock.Close())
}

func (d *Directory) createSuccessor(copyRows func(source, destination kv.LoggedStore) error) error {
	var successor Directory
	if err := successor.openStore(d.database.options.Environment, d.database.path+successorSuffix); err != nil {
		return err
	}
	return errors.Join(copyRows(d.Store, successor.Store), successor.Store.Sync(), successor.closeStore())
}

// finishQuarantine moves the successor to path if the store has been set aside, and otherwise deletes it.
func finishQuarantine(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path + successorSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := fileSystem.Stat(path); err == nil {
		return fileSystem.RemoveAll(path + successorSuffix)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(fileSystem.Rename(path+successorSuffix, path), SyncDirectory(fileSystem, filepath.Dir(path)))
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
