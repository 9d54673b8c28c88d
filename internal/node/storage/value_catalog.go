package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
)

// The catalog has one reserved row for each value file, which holds the highest key in that file.
// The rows of a key prefix are deleted in ascending order, so a file is obsolete once its prefix has
// no row up to that key, and no file is ever rewritten.
const (
	catalogPrefix = "\x00v"
	catalogEnd    = "\x00w"
)

type catalogEntry struct {
	file   valueFileID
	maxKey []byte
}

func buildCatalogKey(file valueFileID) []byte { return file.appendTo([]byte(catalogPrefix)) }

// scanCatalog visits the entries from the key lower, by prefix and then oldest first, until visit returns false.
func (d *Database) scanCatalog(lower []byte, visit func(catalogEntry) bool) error {
	return d.scanRows(lower, []byte(catalogEnd), func(key, row []byte) (bool, error) {
		return visit(catalogEntry{parseValueFileID(key[len(catalogPrefix):]), bytes.Clone(row)}), nil
	})
}

// reconcileValueFiles fails if a cataloged value file is missing, as in an incomplete copy. Otherwise it
// removes those that have no catalog row because a crash lost their first batch or interrupted their
// removal. It must precede the first commit, which may reuse a name.
func (d *Database) reconcileValueFiles() error {
	names, err := d.options.FileSystem.List(d.path)
	if err != nil {
		return err
	}
	isOrphaned := map[string]bool{}
	for _, name := range names {
		isOrphaned[name] = filepath.Ext(name) == valueFileSuffix
	}
	scanErr := d.scanCatalog([]byte(catalogPrefix), func(entry catalogEntry) bool {
		name := entry.file.getName()
		if _, exists := isOrphaned[name]; !exists {
			err = fmt.Errorf("%w: %s is missing", errCorruptValue, name)
		}
		isOrphaned[name] = false
		return err == nil
	})
	if err := errors.Join(scanErr, err); err != nil {
		return err
	}
	for _, name := range names {
		if isOrphaned[name] {
			err = errors.Join(err, d.options.FileSystem.Remove(filepath.Join(d.path, name)))
		}
	}
	return err
}

// runFileCollector removes the obsolete value files at the start and after each range deletion.
func (d *Database) runFileCollector(ctx context.Context) {
	for {
		for _, prefix := range []byte(d.options.ValueLogPrefixes) {
			if err := d.removeObsoleteFiles(ctx, prefix); err != nil {
				d.options.Abort(d.describeError("remove obsolete values from", err))
			}
		}
		select {
		case <-d.rangeDeleted:
		case <-ctx.Done():
			return
		}
	}
}

func (d *Database) removeObsoleteFiles(ctx context.Context, prefix byte) error {
	d.removalMutex.Lock()
	defer d.removalMutex.Unlock()
	for ctx.Err() == nil {
		obsolete, err := d.uncatalogOldestFile(prefix)
		if obsolete == nil || err != nil {
			return err
		}
		if err := d.waitForDeletions(); err != nil {
			return err
		}
		d.values.idleFiles.closeFiles(0) // An open file would keep its space.
		if err := d.options.FileSystem.RemoveAll(d.values.getPath(obsolete.file)); err != nil {
			return err
		}
	}
	return nil
}

// waitForDeletions returns once neither a crash nor a read in progress can see a row that has been
// deleted. It requires removalMutex.
func (d *Database) waitForDeletions() error {
	defer d.reads.waitForEarlierReads()
	return d.Sync()
}

// uncatalogOldestFile deletes and returns the entry of the oldest file of prefix, if that is obsolete.
func (d *Database) uncatalogOldestFile(prefix byte) (oldest *catalogEntry, err error) {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	err = d.scanCatalog(buildCatalogKey(valueFileID{prefix: prefix}), func(entry catalogEntry) bool {
		oldest = &entry
		return false
	})
	if err != nil || oldest == nil || oldest.file.prefix != prefix {
		return nil, err
	}
	hasRow := false
	err = d.scanRows([]byte{prefix}, append(oldest.maxKey, 0), func(_, _ []byte) (bool, error) {
		hasRow = true
		return false, nil
	})
	if err != nil || hasRow {
		return nil, err
	}
	if head := d.values.heads[prefix]; head != nil && head.id == oldest.file {
		delete(d.values.heads, prefix)
	}
	batch := d.engine.NewBatch()
	defer batch.Close()
	return oldest, errors.Join(batch.Delete(buildCatalogKey(oldest.file), nil), batch.Delete(buildSpanKey(oldest.file), nil), d.commitNumbered(batch))
}
