package storage

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const compactionPollInterval = 100 * time.Millisecond

// WaitForCompactions flushes the memtables and returns once no compaction runs. There must be no
// concurrent write.
func (d *Directory) WaitForCompactions() error {
	engine := d.database.engine
	if err := engine.Flush(); err != nil {
		return d.database.describeError("flush", err)
	}
	for isBusy := true; isBusy; isBusy = engine.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(compactionPollInterval)
	}
	return nil
}

// CloneStore creates the data directory of identity at path, with the rows of d and no
// rationales. On one file system the two share their tables and value files through hard links.
// There must be no concurrent write.
func (d *Directory) CloneStore(path string, identity Identity) error {
	fileSystem := d.database.options.FileSystem
	if err := CreateDirectory(fileSystem, path); err != nil {
		return err
	}
	if err := d.database.cloneFiles(filepath.Join(path, storeName)); err != nil {
		return d.database.describeError("clone", err)
	}
	return writeIdentity(fileSystem, path, identity)
}

func (d *Database) cloneFiles(path string) error {
	// The lock keeps the file collector from removing a file that the checkpoint's catalog lists.
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if err := errors.Join(d.Sync(), d.engine.Checkpoint(path)); err != nil {
		return err
	}
	var linkErr error
	err := d.scanCatalog([]byte(catalogPrefix), func(entry catalogEntry) bool {
		linkErr = vfs.LinkOrCopy(d.options.FileSystem, d.values.getPath(entry.file), filepath.Join(path, entry.file.getName()))
		return linkErr == nil
	})
	return errors.Join(err, linkErr, SyncDirectory(d.options.FileSystem, path))
}
