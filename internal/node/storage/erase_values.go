package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// erasureMarkKey is the reserved row of SetErasureMark.
const erasureMarkKey = "\x00e"

// GetErasureMark returns the value of the last SetErasureMark, or 0.
func (d *Directory) GetErasureMark() (uint64, error) {
	value, err := d.database.Get([]byte(erasureMarkKey))
	mark, _ := binary.Uvarint(value)
	return mark, err
}

// SetErasureMark records how far the caller has erased, so that a restart need not repeat it.
func (d *Directory) SetErasureMark(mark uint64) error {
	batch := d.database.NewBatch()
	batch.Put([]byte(erasureMarkKey), binary.AppendUvarint(nil, mark))
	return batch.Commit()
}

// EraseDeletedValues returns once no file holds a value of the archive, a snapshot or a shared block
// that was deleted or replaced before the call. It reads all keys of those ranges. Pebble unlinks the
// files that it has replaced in the background.
func (d *Directory) EraseDeletedValues(ctx context.Context) error {
	err := d.database.eraseValueFiles(ctx)
	if err == nil {
		err = d.database.eraseEngineFiles(ctx)
	}
	return d.database.describeError("erase deleted values from", err)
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

// eraseValueFiles overwrites the bytes of value files to which no row refers.
func (d *Database) eraseValueFiles(ctx context.Context) error {
	files, err := d.completeFiles()
	usages := map[valueFileID]valueFileUsage{}
	for _, prefix := range []byte(d.options.ValueLogPrefixes) {
		err = errors.Join(err, d.scanReferences(ctx, []byte{prefix}, []byte{prefix + 1}, func(key []byte, reference valueReference) {
			usage, exists := usages[reference.file]
			if usage.byteCount += int64(reference.length); !exists {
				usage.firstKey = bytes.Clone(key)
			}
			usages[reference.file] = usage
		}))
	}
	for index := 0; err == nil && index < len(files); index++ {
		err = d.eraseValueFile(ctx, files[index], usages[files[index].file])
	}
	return err
}

// completeFiles returns the value files, and makes later batches begin new ones. The rows that refer
// to a returned file can then only become fewer.
func (d *Database) completeFiles() (files []catalogEntry, err error) {
	d.commitMutex.Lock()
	clear(d.values.heads)
	err = d.scanCatalog([]byte(catalogPrefix), func(entry catalogEntry) bool {
		files = append(files, entry)
		return true
	})
	d.commitMutex.Unlock()
	return files, errors.Join(err, d.Sync())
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
