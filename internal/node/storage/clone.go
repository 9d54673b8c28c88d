package storage

import (
	"path/filepath"
	"time"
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
// rationales. On one file system the two share their immutable tables through hard links.
func (d *Directory) CloneStore(path string, identity Identity) error {
	fileSystem := d.database.options.FileSystem
	if err := CreateDirectory(fileSystem, path); err != nil {
		return err
	}
	if err := d.database.engine.Checkpoint(filepath.Join(path, storeName)); err != nil {
		return d.database.describeError("clone", err)
	}
	return writeIdentity(fileSystem, path, identity)
}
