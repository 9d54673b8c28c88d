package storage

import (
	"bytes"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/minio/minlz"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/core/kv"
)

const (
	// maxRetainedBatchBytes lets Pebble reuse the buffer of a batch that holds a whole commit.
	maxRetainedBatchBytes = 4 << 20
	// minLoggedValueBytes is below the size of any audit log entry with a text, whose four digests and signature
	// alone have that size. No text must reach Pebble's files, from which only a pass over the whole store erases it.
	minLoggedValueBytes = 192
	// snapshotPrefix has values that are logged at any size, because the last chunk of a snapshot can end with declared facts.
	snapshotPrefix = 's'
)

// minConcurrentValueBytes is the size from which a value is compressed while the caller fills its batch.
const minConcurrentValueBytes = 32 << 10

// databaseBatch discards the errors of its writes: a Pebble batch without an index returns none.
type databaseBatch struct {
	database     *Database
	batch        *pebble.Batch
	loggedValues []*loggedValue
	compressions sync.WaitGroup
	// changedKeys holds the keys with a prefix of the value log that Put and Delete have received.
	changedKeys   [][]byte
	deletedRanges []keyRange
}

type keyRange struct{ lower, upper []byte }

// loggedValue is a value for the value log. Its location depends on the order of the commits, so
// Commit fills in its reference, which ends at referenceEnd in the encoding of the batch.
type loggedValue struct {
	key, record  []byte
	referenceEnd int
}

// NewBatch implements Store.
func (d *Database) NewBatch() kv.Batch {
	return &databaseBatch{database: d, batch: d.engine.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))}
}

func (d *Database) usesValueLog(key []byte) bool {
	return strings.IndexByte(d.options.ValueLogPrefixes, key[0]) >= 0
}

func (b *databaseBatch) Put(key, value []byte) {
	b.addChangedKey(key)
	// A value that has the form of a reference is logged too, so that no read mistakes it for one.
	mayHoldText := len(value) >= minLoggedValueBytes || len(value) > 0 && key[0] == snapshotPrefix
	isLogged := mayHoldText && len(value) <= minlz.MaxBlockSize || isValueReference(value)
	if !isLogged || !b.database.usesValueLog(key) {
		_ = b.batch.Set(key, value, nil)
		return
	}
	_ = b.batch.Set(key, make([]byte, referenceBytes), nil)
	logged := &loggedValue{key: bytes.Clone(key), referenceEnd: b.batch.Len()}
	b.loggedValues = append(b.loggedValues, logged)
	if len(value) < minConcurrentValueBytes {
		logged.record = encodeRecord(nil, value)
		return
	}
	copied := bytes.Clone(value)
	b.compressions.Go(func() { logged.record = encodeRecord(nil, copied) })
}

func (b *databaseBatch) addChangedKey(key []byte) {
	if b.database.usesValueLog(key) {
		b.changedKeys = append(b.changedKeys, bytes.Clone(key))
	}
}

func (b *databaseBatch) Delete(key []byte) {
	b.addChangedKey(key)
	_ = b.batch.Delete(key, nil)
}

func (b *databaseBatch) DeleteRange(lower, upper []byte) {
	if lower = excludeReservedKeys(lower); bytes.Compare(lower, upper) < 0 {
		_ = b.batch.DeleteRange(lower, upper, nil)
		b.deletedRanges = append(b.deletedRanges, keyRange{bytes.Clone(lower), bytes.Clone(upper)})
	}
}

func (b *databaseBatch) Commit() error {
	d := b.database
	defer b.batch.Close()
	b.compressions.Wait()
	if d.values.pendingBytes.Load() > maxPendingBytes {
		if err := d.values.syncRecords(); err != nil {
			return d.describeError("write", err)
		}
	}
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if err := b.trackDeletions(); err != nil {
		return d.describeError("write", err)
	}
	heads := map[*valueFileHead]bool{}
	for _, value := range b.loggedValues {
		reference, head := d.values.appendRecord(d.batchCount+1, value.key, value.record)
		copy(b.batch.Repr()[value.referenceEnd-referenceBytes:], reference.encodeRow())
		heads[head] = true
	}
	for head := range heads {
		_ = b.batch.Set(buildCatalogKey(head.id), head.maxKey, nil)
		_ = b.batch.Set(buildSpanKey(head.id), encodeSpan(head.byteCount, head.minKey), nil)
	}
	if b.deletedRanges != nil {
		wakeup.Send(d.rangeDeleted)
	}
	return d.describeError("write", d.commitNumbered(b.batch))
}
