package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble reads a damaged manifest up to the damage and then replays the write-ahead log, which
// drops batches from the middle of the history without an error. To detect that, every batch
// merges its number into one reserved row, which holds the count and the highest of the numbers.
// They are equal exactly when the stored batches are a prefix of the committed ones.
var (
	continuityKey = []byte{0}
	// firstUserKey is the lowest key of a Store.
	firstUserKey = []byte{1}
)

const batchTallyBytes = 16

// batchTally is the value of the reserved row, and its pebble.ValueMerger.
type batchTally struct{ count, highestNumber uint64 }

var batchTallyMerger = &pebble.Merger{
	Name: "quorate.batch_tally.v1",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		tally := &batchTally{}
		return tally, tally.MergeNewer(value)
	},
}

func (t *batchTally) encodeValue() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, batchTallyBytes), t.count), t.highestNumber)
}

func (t *batchTally) MergeNewer(value []byte) error {
	if len(value) != batchTallyBytes {
		return fmt.Errorf("the batch tally has %d bytes, not %d", len(value), batchTallyBytes)
	}
	t.count += binary.BigEndian.Uint64(value)
	t.highestNumber = max(t.highestNumber, binary.BigEndian.Uint64(value[8:]))
	return nil
}

func (t *batchTally) MergeOlder(value []byte) error { return t.MergeNewer(value) }

func (t *batchTally) Finish(bool) ([]byte, io.Closer, error) { return t.encodeValue(), nil, nil }

// checkContinuity sets d.batchCount, or returns ErrCorrupt if a batch is missing before the last.
func (d *Database) checkContinuity() error {
	value, err := d.Get(continuityKey)
	if value == nil {
		return err
	}
	var tally batchTally
	if err := tally.MergeNewer(value); err != nil || tally.count != tally.highestNumber {
		return d.describeCorruption("open", fmt.Errorf("only %d of the first %d batches are stored", tally.count, tally.highestNumber))
	}
	d.batchCount = tally.count
	return nil
}

// commitNumbered requires commitMutex, so that batches enter the log in the order of their numbers.
func (d *Database) commitNumbered(batch *pebble.Batch) error {
	d.batchCount++
	if err := batch.Merge(continuityKey, (&batchTally{1, d.batchCount}).encodeValue(), nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// excludeReservedKeys raises the lower bound of a range to firstUserKey.
func excludeReservedKeys(lower []byte) []byte {
	if bytes.Compare(lower, firstUserKey) < 0 {
		return firstUserKey
	}
	return lower
}
