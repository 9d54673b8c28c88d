package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// These reserved rows locate the bytes of deleted values, so that an erasure need not search for them.
const (
	// spanPrefix + value file holds the length of the file (4), and then its lowest key. Earlier releases wrote no such row.
	spanPrefix = "\x00u"
	// replacedPrefix + the reference of a replaced or deleted value is empty.
	replacedPrefix = "\x00x"
	// trackingKey exists once this release has written to the store. trackingKey + key prefix holds the highest key that an
	// earlier release has written, until no row up to it remains. That release kept values of up to 4 KiB in Pebble's files.
	trackingKey = "\x00t"
	// engineGarbageKey exists while Pebble's files may hold such a value that was replaced or deleted.
	engineGarbageKey = "\x00g"
)

func buildSpanKey(file valueFileID) []byte { return file.appendTo([]byte(spanPrefix)) }

func encodeSpan(byteCount uint32, minKey []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, byteCount), minKey...)
}

func (d *Database) scanPrefix(prefix string, visit func(suffix, row []byte)) error {
	upper := []byte(prefix)
	upper[len(upper)-1]++
	return d.scanRows([]byte(prefix), upper, func(key, row []byte) (bool, error) {
		visit(key[len(prefix):], row)
		return true, nil
	})
}

// readLastRow returns the highest key with prefix, and its row if readsRow is set. The key is nil if there is none.
func (d *Database) readLastRow(prefix []byte, readsRow bool) (key, row []byte, err error) {
	upper := bytes.Clone(prefix)
	upper[len(upper)-1]++
	iterator, err := d.engine.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: upper})
	if err != nil {
		return nil, nil, err
	}
	if iterator.Last() {
		if key = bytes.Clone(iterator.Key()); readsRow {
			row, err = iterator.ValueAndErr()
			row = bytes.Clone(row)
		}
	}
	return key, row, errors.Join(err, iterator.Close())
}

// openTracking loads d.untrackedEnds, and erases the records that a crash has left without a row. It must precede the first commit.
func (d *Database) openTracking() error {
	isTracked := false
	d.untrackedEnds = map[byte][]byte{}
	err := d.scanPrefix(trackingKey, func(suffix, row []byte) {
		if isTracked = true; len(suffix) > 0 {
			d.untrackedEnds[suffix[0]] = bytes.Clone(row)
		}
	})
	if err != nil || d.batchCount == 0 || d.options.ValueLogPrefixes == "" {
		return err
	}
	if !isTracked {
		return d.startTracking()
	}
	for _, prefix := range []byte(d.options.ValueLogPrefixes) {
		key, span, err := d.readLastRow(append([]byte(spanPrefix), prefix), true)
		if key != nil && err == nil {
			path := d.values.getPath(parseValueFileID(key[len(spanPrefix):]))
			err = EraseExtents(d.options.FileSystem, path, []Extent{{int64(binary.BigEndian.Uint32(span)), math.MaxInt64}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startTracking marks the rows of an earlier release.
func (d *Database) startTracking() error {
	batch := d.engine.NewBatch()
	defer batch.Close()
	for _, prefix := range []byte(d.options.ValueLogPrefixes) {
		key, _, err := d.readLastRow([]byte{prefix}, false)
		if err != nil {
			return err
		} else if key != nil {
			d.untrackedEnds[prefix] = key
			_ = batch.Set(append([]byte(trackingKey), prefix), key, nil)
		}
	}
	_ = batch.Set([]byte(trackingKey), nil, nil)
	_ = batch.Set([]byte(engineGarbageKey), nil, nil)
	return d.commitNumbered(batch)
}

// trackDeletions adds to b the rows that locate the values which it replaces or deletes. It requires commitMutex.
func (b *databaseBatch) trackDeletions() error {
	d := b.database
	if d.batchCount == 0 && d.options.ValueLogPrefixes != "" {
		_ = b.batch.Set([]byte(trackingKey), nil, nil)
	}
	for _, deleted := range b.deletedRanges {
		if end := d.untrackedEnds[deleted.lower[0]]; end != nil && bytes.Compare(deleted.lower, end) <= 0 {
			_ = b.batch.Set([]byte(engineGarbageKey), nil, nil)
		}
		// A file is removed whole, so later values must not keep the deleted ones.
		if head := d.values.heads[deleted.lower[0]]; head != nil && bytes.Compare(head.minKey, deleted.upper) < 0 {
			delete(d.values.heads, deleted.lower[0])
		}
	}
	if b.changedKeys == nil {
		return nil
	}
	iterator, err := d.engine.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	for _, key := range b.changedKeys {
		if !iterator.SeekPrefixGE(key) {
			continue
		}
		if value := iterator.LazyValue(); value.Len() >= minLoggedValueBytes {
			_ = b.batch.Set([]byte(engineGarbageKey), nil, nil)
		} else if row, _ := iterator.ValueAndErr(); isValueReference(row) {
			_ = b.batch.Set(append([]byte(replacedPrefix), row...), nil, nil)
		}
	}
	return iterator.Close()
}
