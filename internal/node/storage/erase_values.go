package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// EraseDeletedValues returns once no file holds a value of the audit log, a snapshot or a shared block that was
// deleted or replaced before the call. It reads only the keys of the value files that a range deletion has reached.
// If an earlier release wrote such a value, it reads the whole store. Pebble unlinks the files that it has replaced in the
// background. Calls must not overlap.
func (d *Directory) EraseDeletedValues(ctx context.Context) error {
	for _, erase := range []func(context.Context) error{d.database.eraseReplacedRecords, d.database.eraseValueFiles, d.database.eraseEngineGarbage} {
		if err := erase(ctx); err != nil {
			return d.database.describeError("erase deleted values from", err)
		}
	}
	return nil
}

func (d *Database) writeReservedRows(write func(*pebble.Batch)) error {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	batch := d.engine.NewBatch()
	defer batch.Close()
	write(batch)
	return d.commitNumbered(batch)
}

// eraseReplacedRecords overwrites the records that the rows of replacedPrefix locate.
func (d *Database) eraseReplacedRecords(context.Context) error {
	var references []valueReference
	extents := map[valueFileID][]Extent{}
	err := d.scanPrefix(replacedPrefix, func(row, _ []byte) {
		reference := parseValueReference(row)
		references = append(references, reference)
		extents[reference.file] = append(extents[reference.file], Extent{int64(reference.offset), int64(reference.length)})
	})
	if references == nil || err != nil {
		return err
	}
	d.removalMutex.Lock()
	defer d.removalMutex.Unlock()
	// A record that is still queued would be written after its erasure.
	if err := errors.Join(d.values.syncRecords(), d.waitForDeletions()); err != nil {
		return err
	}
	for file := range extents {
		if err := EraseExtents(d.options.FileSystem, d.values.getPath(file), extents[file]); err != nil {
			return err
		}
	}
	return d.writeReservedRows(func(batch *pebble.Batch) {
		for _, reference := range references {
			_ = batch.Delete(append([]byte(replacedPrefix), reference.encodeRow()...), nil)
		}
	})
}

// eraseEngineGarbage calls eraseEngineFiles if engineGarbageKey exists. A deletion during that call sets the row again.
func (d *Database) eraseEngineGarbage(ctx context.Context) error {
	const startedKey = engineGarbageKey + "started"
	hasGarbage := false
	if err := d.scanPrefix(engineGarbageKey, func(_, _ []byte) { hasGarbage = true }); !hasGarbage || err != nil {
		return err
	}
	var scanErr error
	err := d.writeReservedRows(func(batch *pebble.Batch) {
		_, _ = batch.Delete([]byte(engineGarbageKey), nil), batch.Set([]byte(startedKey), nil, nil)
		for prefix, end := range d.untrackedEnds {
			first, err := d.findFirstKey(prefix)
			if scanErr = errors.Join(scanErr, err); err == nil && bytes.Compare(first, end) > 0 {
				delete(d.untrackedEnds, prefix)
				_ = batch.Delete(append([]byte(trackingKey), prefix), nil)
			}
		}
	})
	if err = errors.Join(err, scanErr); err == nil {
		err = d.eraseEngineFiles(ctx)
	}
	if err != nil {
		return err
	}
	return d.writeReservedRows(func(batch *pebble.Batch) { _ = batch.Delete([]byte(startedKey), nil) })
}

// findFirstKey returns the lowest key with prefix, or the next prefix if there is none.
func (d *Database) findFirstKey(prefix byte) ([]byte, error) {
	first := []byte{prefix + 1}
	iterator, err := d.engine.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: first})
	if err != nil {
		return nil, err
	}
	if iterator.First() {
		first = bytes.Clone(iterator.Key())
	}
	return first, iterator.Close()
}

// eraseEngineFiles replaces the write-ahead logs, tables and blob files that hold deleted values.
func (d *Database) eraseEngineFiles(ctx context.Context) error {
	// Pebble 2.1 panics if the rewrite of a blob file reads a corrupt block, which this scan reports instead.
	// The blob files of every key range are rewritten.
	if err := d.scanRows(nil, nil, func(_, _ []byte) (bool, error) { return ctx.Err() == nil, ctx.Err() }); err != nil {
		return err
	}
	d.isErasing.Store(true)
	defer d.isErasing.Store(false)
	names, err := d.options.FileSystem.List(d.path)
	if err := errors.Join(err, d.engine.Flush()); err != nil {
		return err
	}
	// The flush has made these logs obsolete, but Pebble keeps a few of them for reuse.
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != ".log" }) {
		if err := EraseExtents(d.options.FileSystem, filepath.Join(d.path, name), []Extent{{0, math.MaxInt64}}); err != nil {
			return err
		}
	}
	for _, prefix := range []byte(d.options.ValueLogPrefixes) {
		if err := d.engine.Compact(ctx, []byte{prefix}, []byte{prefix, math.MaxUint8}, false); err != nil {
			return err
		}
	}
	for delay.Sleep(ctx, compactionPollInterval) {
		if blobs := d.engine.Metrics().BlobFiles; blobs.ValueSize <= blobs.ReferencedValueSize {
			return nil
		}
	}
	return ctx.Err()
}

// valueFileUsage describes the rows that refer to one value file.
type valueFileUsage struct {
	firstKey  []byte
	byteCount int64
}

// eraseValueFiles overwrites the bytes to which no row refers, in the files that listPartlyDeletedFiles returns.
func (d *Database) eraseValueFiles(ctx context.Context) error {
	for _, prefix := range []byte(d.options.ValueLogPrefixes) {
		files, err := d.listPartlyDeletedFiles(prefix)
		if err != nil {
			return err
		} else if files == nil {
			continue
		}
		usages := map[valueFileID]valueFileUsage{}
		maxKey := slices.MaxFunc(files, func(a, b catalogEntry) int { return bytes.Compare(a.maxKey, b.maxKey) }).maxKey
		err = d.scanReferences(ctx, []byte{prefix}, buildSuccessorKey(maxKey), func(key []byte, reference valueReference) {
			usage, exists := usages[reference.file]
			if usage.byteCount += int64(reference.length); !exists {
				usage.firstKey = bytes.Clone(key)
			}
			usages[reference.file] = usage
		})
		for index := 0; err == nil && index < len(files); index++ {
			if err = d.eraseValueFile(ctx, files[index], usages[files[index].file]); err == nil {
				err = d.raiseMinKey(files[index].file, usages[files[index].file].firstKey)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// raiseMinKey records that file has no bytes below firstKey, or none at all if that is nil.
func (d *Database) raiseMinKey(file valueFileID, firstKey []byte) (err error) {
	if firstKey == nil {
		firstKey = []byte{file.prefix + 1}
	}
	writeErr := d.writeReservedRows(func(batch *pebble.Batch) {
		var cataloged []byte
		if cataloged, err = d.Get(buildCatalogKey(file)); cataloged != nil {
			_ = batch.Set(buildSpanKey(file), encodeSpan(math.MaxUint32, firstKey), nil)
		}
	})
	return errors.Join(err, writeErr)
}

// listPartlyDeletedFiles returns the value files with a key below the first row of prefix, and those of an earlier
// release that no erasure has checked. None of them takes further records, so their rows can only become fewer.
func (d *Database) listPartlyDeletedFiles(prefix byte) (files []catalogEntry, err error) {
	d.commitMutex.Lock()
	first, err := d.findFirstKey(prefix)
	if head := d.values.heads[prefix]; head != nil && bytes.Compare(head.minKey, first) < 0 {
		delete(d.values.heads, prefix)
	}
	isIntact := map[valueFileID]bool{}
	err = errors.Join(err, d.scanPrefix(spanPrefix, func(file, span []byte) {
		isIntact[parseValueFileID(file)] = bytes.Compare(span[4:], first) >= 0
	}))
	err = errors.Join(err, d.scanCatalog(buildCatalogKey(valueFileID{prefix: prefix}), func(entry catalogEntry) bool {
		if entry.file.prefix == prefix && !isIntact[entry.file] {
			files = append(files, entry)
		}
		return entry.file.prefix == prefix
	}))
	d.commitMutex.Unlock()
	if files == nil || err != nil {
		return nil, err
	}
	return files, errors.Join(d.values.syncRecords(), d.Sync())
}

func (d *Database) eraseValueFile(ctx context.Context, entry catalogEntry, usage valueFileUsage) error {
	d.removalMutex.Lock()
	defer d.removalMutex.Unlock()
	path := d.values.getPath(entry.file)
	if information, err := d.options.FileSystem.Stat(path); err == nil && information.Size() == usage.byteCount {
		return nil
	}
	var references []valueReference
	if usage.firstKey != nil {
		err := d.scanReferences(ctx, usage.firstKey, append(entry.maxKey, 0), func(_ []byte, reference valueReference) {
			if reference.file == entry.file {
				references = append(references, reference)
			}
		})
		if err != nil {
			return err
		}
	}
	if err := d.waitForDeletions(); err != nil {
		return err
	}
	slices.SortFunc(references, func(a, b valueReference) int { return cmp.Compare(a.offset, b.offset) })
	var unused []Extent
	var offset int64
	for _, reference := range references {
		unused = append(unused, Extent{offset, int64(reference.offset) - offset})
		offset = int64(reference.offset) + int64(reference.length)
	}
	return EraseExtents(d.options.FileSystem, path, append(unused, Extent{offset, math.MaxInt64}))
}

// scanReferences visits the rows in [lower, upper) that refer to a value file. It reads no value.
func (d *Database) scanReferences(ctx context.Context, lower, upper []byte, visit func(key []byte, reference valueReference)) error {
	iterator, err := d.engine.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil && ctx.Err() == nil; isValid = iterator.Next() {
		if value := iterator.LazyValue(); value.Len() == referenceBytes {
			var row []byte
			if row, err = iterator.ValueAndErr(); isValueReference(row) {
				visit(iterator.Key(), parseValueReference(row))
			}
		}
	}
	return errors.Join(err, ctx.Err(), iterator.Close())
}
