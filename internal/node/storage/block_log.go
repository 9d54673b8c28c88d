package storage

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/google/btree"
	"github.com/minio/minlz"

	"github.com/lorvane/quorate/internal/core/kv"
)

// maxRelocatedBytes is the size up to which the live rows of the oldest segment are written again, so
// that a few rows that never change do not keep its file.
const maxRelocatedBytes = 64 << 10

// minCompressedValueBytes leaves out the headers and the blocks of an idle committee, which are mostly hashes.
const minCompressedValueBytes = 1 << 10

// blockLog is the kv.Store of the orderer. A Sync appends all batches since the last one as one frame,
// with one write and one fdatasync, and nothing else ever writes to its files. The index of all keys
// is in memory, and files are removed oldest first, so it suits rows that are soon deleted.
// It is safe for concurrent use.
type blockLog struct {
	environment Environment
	directory   string

	// syncMutex serializes Sync, and guards segments, obsolete and spareBuffer.
	syncMutex sync.Mutex
	// segments is ordered by age, and ends with the segment of pending.
	segments []*logSegment
	// obsolete holds the segments whose files await their removal.
	obsolete    []*logSegment
	spareBuffer []byte

	// removalMutex is held for reading while a read may use a segment's file.
	removalMutex sync.RWMutex

	// mutex guards the following fields, logFrame.data and logSegment.liveBytes.
	mutex   sync.Mutex
	index   *btree.BTreeG[logRow]
	pending *logFrame
	// err is the first failure of a write. It is permanent.
	err error
}

// logRow locates the value of key within a frame.
type logRow struct {
	key            string
	frame          *logFrame
	offset, length int
	checksum       uint32
	kind           byte
}

func openBlockLog(environment Environment, directory string) (*blockLog, error) {
	l := &blockLog{environment: environment, directory: directory, index: btree.NewG(16, func(a, b logRow) bool { return a.key < b.key })}
	nextSequence, err := l.loadSegments()
	if err != nil {
		return nil, errors.Join(l.describeError("open", err), l.closeFiles())
	}
	l.pending = l.startSegment(nextSequence)
	return l, nil
}

// startSegment returns the first frame of a new segment.
func (l *blockLog) startSegment(firstSequence uint64) *logFrame {
	segment := newLogSegment(firstSequence)
	l.segments = append(l.segments, segment)
	return l.startFrame(segment, firstSequence, 0)
}

func (l *blockLog) startFrame(segment *logSegment, sequence uint64, offset int) *logFrame {
	buffer := l.spareBuffer[:0]
	l.spareBuffer = nil
	return &logFrame{segment: segment, sequence: sequence, offset: offset, data: append(buffer, make([]byte, frameHeaderBytes)...)}
}

// applyOperation updates the index. It requires mutex.
func (l *blockLog) applyOperation(operation logOperation) {
	var removed []logRow
	if operation.kind != operationDeleteRange {
		operation.frame.segment.liveBytes += len(operation.key) + operation.length
		if replaced, found := l.index.ReplaceOrInsert(operation.logRow); found {
			removed = append(removed, replaced)
		}
	} else {
		operation.frame.hasDeletion = true
		removed = l.listRows([]byte(operation.key), []byte(operation.upperBound))
		for _, row := range removed {
			l.index.Delete(row)
		}
	}
	for _, row := range removed {
		row.frame.segment.liveBytes -= len(row.key) + row.length
	}
}

// listRows requires mutex.
func (l *blockLog) listRows(lower, upper []byte) (rows []logRow) {
	l.index.AscendGreaterOrEqual(logRow{key: string(lower)}, func(row logRow) bool {
		isInRange := upper == nil || row.key < string(upper)
		if isInRange {
			rows = append(rows, row)
		}
		return isInRange
	})
	return rows
}

// Get implements kv.Store.
func (l *blockLog) Get(key []byte) (result []byte, err error) {
	err = l.Scan(key, buildSuccessorKey(key), func(_, value []byte) bool {
		result = value
		return false
	})
	return result, err
}

func buildSuccessorKey(key []byte) []byte { return append(bytes.Clone(key), 0) }

// Scan implements kv.Store.
func (l *blockLog) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	l.removalMutex.RLock()
	defer l.removalMutex.RUnlock()
	l.mutex.Lock()
	rows := l.listRows(lower, upper)
	l.mutex.Unlock()
	for _, row := range rows {
		value, err := l.readValue(row)
		if err == nil && row.kind == operationPutCompressed {
			value, err = minlz.Decode(nil, value)
		}
		if err != nil || !visit([]byte(row.key), value) {
			return l.describeError("read", err)
		}
	}
	return nil
}

// readValue returns the value as it is stored.
func (l *blockLog) readValue(row logRow) ([]byte, error) {
	value := make([]byte, row.length)
	l.mutex.Lock()
	isBuffered := row.frame.data != nil
	if isBuffered {
		copy(value, row.frame.data[row.offset:])
	}
	l.mutex.Unlock()
	if isBuffered {
		return value, nil
	}
	segment, offset := row.frame.segment, row.frame.offset+row.offset
	if err := segment.readBytes(value, offset); err != nil {
		return nil, err
	}
	if crc32.Checksum(value, checksumTable) != row.checksum {
		return nil, fmt.Errorf("%w: the value at offset %d of %s has a wrong checksum", errCorruptValue, offset, segment.getName())
	}
	return value, nil
}

type blockLogBatch struct {
	log                 *blockLog
	encoded, compressed []byte
}

var blockLogBatches = sync.Pool{New: func() any { return &blockLogBatch{} }}

// NewBatch implements kv.Store.
func (l *blockLog) NewBatch() kv.Batch {
	batch := blockLogBatches.Get().(*blockLogBatch)
	batch.log, batch.encoded = l, batch.encoded[:0]
	return batch
}

func (b *blockLogBatch) Put(key, value []byte) {
	if len(value) < minCompressedValueBytes || len(value) > minlz.MaxBlockSize {
		b.encoded = appendOperation(b.encoded, operationPut, key, value)
		return
	}
	b.compressed = encodeRecord(b.compressed, value)
	b.encoded = appendOperation(b.encoded, operationPutCompressed, key, b.compressed)
}

func (b *blockLogBatch) Delete(key []byte) { b.DeleteRange(key, buildSuccessorKey(key)) }

func (b *blockLogBatch) DeleteRange(lower, upper []byte) {
	b.encoded = appendOperation(b.encoded, operationDeleteRange, lower, upper)
}

func (b *blockLogBatch) Commit() error {
	l := b.log
	l.mutex.Lock()
	l.addOperations(b.encoded)
	pendingBytes, err := len(l.pending.data), l.err
	l.mutex.Unlock()
	blockLogBatches.Put(b)
	if pendingBytes > maxPendingBytes {
		return l.Sync()
	}
	return err
}

// addOperations requires mutex.
func (l *blockLog) addOperations(encoded []byte) {
	offset := len(l.pending.data)
	l.pending.data = append(l.pending.data, encoded...)
	for _, operation := range parseOperations(l.pending, l.pending.data, offset) {
		l.applyOperation(operation)
	}
}

// Sync implements kv.Store. Calls that wait for the same running Sync share the next one.
func (l *blockLog) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	isEmpty, err := len(l.pending.data) == frameHeaderBytes, l.err
	l.mutex.Unlock()
	if isEmpty || err != nil {
		return err
	}
	err = l.describeError("sync", l.writePendingFrame())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = err
	return err
}

func (l *blockLog) writePendingFrame() error {
	if err := l.retireSegments(); err != nil {
		return err
	}
	l.mutex.Lock()
	frame := l.pending
	if end := frame.offset + 2*RoundUpToPage(len(frame.data)); end >= maxSegmentBytes || frame.hasDeletion ||
		frame.sequence-frame.segment.firstSequence >= maxSegmentFrames {
		l.pending = l.startSegment(frame.sequence + 1)
	} else {
		l.pending = l.startFrame(frame.segment, frame.sequence+1, end)
	}
	l.mutex.Unlock()
	buffer, err := l.writeFrame(frame, l.segments[0].firstSequence)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	frame.data = nil
	l.mutex.Unlock()
	if cap(buffer) <= maxPendingBytes {
		l.spareBuffer = buffer
	}
	return l.removeObsoleteFiles()
}

// retireSegments makes the oldest segments obsolete once the pending frame is durable.
func (l *blockLog) retireSegments() error {
	for {
		oldest := l.segments[0]
		var rows []logRow
		l.mutex.Lock()
		isRetained := oldest == l.pending.segment || oldest.liveBytes > maxRelocatedBytes
		if !isRetained && oldest.liveBytes > 0 {
			rows = l.listRows(nil, nil)
		}
		l.mutex.Unlock()
		if isRetained {
			return nil
		}
		for _, row := range rows {
			if row.frame.segment == oldest {
				if err := l.relocateRow(row); err != nil {
					return err
				}
			}
		}
		l.segments, l.obsolete = l.segments[1:], append(l.obsolete, oldest)
	}
}

// relocateRow adds row to the pending frame, unless a batch has replaced or deleted it meanwhile.
func (l *blockLog) relocateRow(row logRow) error {
	value, err := l.readValue(row)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current, _ := l.index.Get(row); err == nil && current == row {
		l.addOperations(appendOperation(nil, row.kind, []byte(row.key), value))
	}
	return err
}

// Close syncs the log and closes its files. No other call may be in progress or follow.
func (l *blockLog) Close() error { return errors.Join(l.Sync(), l.closeFiles()) }

func (l *blockLog) describeError(operation string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errCorruptValue):
		return fmt.Errorf("%s the block log of %s: %w; %s: %w", operation, l.directory, ErrCorrupt, storeRepairInstruction, err)
	default:
		return fmt.Errorf("%s the block log of %s: %w", operation, l.directory, err)
	}
}
