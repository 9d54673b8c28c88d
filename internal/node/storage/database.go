package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/lorvane/quorate/internal/concurrency/ticketlock"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/config/descriptors"
)

// ErrCorrupt marks an error caused by stored bytes that fail their checksum or format.
var ErrCorrupt = errors.New("stored data is corrupt")

// minBlobValueBytes separates blocks, archive entries and records from their keys, but no index row.
const minBlobValueBytes = 256

// DatabaseOptions configures OpenDatabase.
type DatabaseOptions struct {
	Environment
	// CacheBytes bounds the block cache together with the memtables.
	CacheBytes    int64
	MemtableBytes uint64
	// DisableLog turns off the write-ahead log, which makes Commit cheaper and Sync a memtable
	// flush. It suits derived data that is synced rarely.
	DisableLog bool
	// ValueLogPrefixes lists the first bytes of the keys whose large values go to value files. Only
	// DeleteRange frees their space, and only from the lowest key of a prefix. It requires the write-ahead log.
	ValueLogPrefixes string
	// RepairInstruction tells the operator what to do about corruption. It is appended to such errors.
	RepairInstruction string
	// SyncPredecessor, unless it is nil, is called before any batch reaches the disk. It requires the write-ahead log.
	SyncPredecessor func() error
}

// Database is the Store that Pebble implements. It is safe for concurrent use.
type Database struct {
	engine  *pebble.DB
	path    string
	options DatabaseOptions
	values  *valueLog

	commitMutex sync.Mutex
	batchCount  uint64
	// untrackedEnds caches the rows of trackingKey, by key prefix.
	untrackedEnds map[byte][]byte

	reads readTracker
	// rangeDeleted wakes the file collector.
	rangeDeleted      chan struct{}
	fileCollector     sync.WaitGroup
	stopFileCollector context.CancelFunc
	// removalMutex is held while a value file is removed or erased.
	removalMutex ticketlock.Mutex
	// isErasing makes Pebble rewrite every blob file that holds a deleted value.
	isErasing atomic.Bool
	// valueCorrupted signals a read that failed with kv.ErrUnreadableValue.
	valueCorrupted chan struct{}
}

// OpenDatabase opens or creates the database in the directory path.
func OpenDatabase(path string, options DatabaseOptions) (*Database, error) {
	options.Environment = options.WithDefaults()
	values := &valueLog{fileSystem: options.FileSystem, directory: path, heads: map[byte]*valueFileHead{}}
	database := &Database{path: path, options: options, values: values, rangeDeleted: make(chan struct{}, 1), valueCorrupted: make(chan struct{}, 1)}
	engineOptions := &pebble.Options{
		FS:     abortingFS{valueOrderingFS{markerOrderingFS{nonRecyclingFS{options.FileSystem}}, values, options.SyncPredecessor}, options.Abort},
		Merger: batchTallyMerger,
		Logger: engineLogger{database},
		// This format records synced offsets in the write-ahead log, so that recovery can tell
		// corruption of synced data from a torn tail.
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   options.CacheBytes,
		MemTableSize:                options.MemtableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       48,
		LBaseMaxBytes:               8 * int64(options.MemtableBytes),
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		DisableWAL:                  options.DisableLog,
		MaxOpenFiles:                descriptors.GetDatabaseFileLimit(),
		EventListener: &pebble.EventListener{
			BackgroundError: database.handleBackgroundError,
			// The read that found the corruption returns it as an error.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
	}
	engineOptions.TargetFileSizes[0] = int64(options.MemtableBytes) / 4
	engineOptions.Levels[0] = pebble.LevelOptions{BlockSize: 16 << 10, IndexBlockSize: 64 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	engineOptions.Experimental.SpanPolicyFunc = splitByFirstByte
	engineOptions.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		// A flush writes each large value to a blob file, and compactions move only its reference.
		// A blob file holds one key range, whose rows stay or are deleted in order, so only erasure rewrites it.
		policy := pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: minBlobValueBytes, MaxBlobReferenceDepth: math.MaxInt16, TargetGarbageRatio: 1}
		if database.isErasing.Load() {
			policy.TargetGarbageRatio = 0
		}
		return policy
	}
	engineOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	engine, err := pebble.Open(path, engineOptions)
	// Pebble does not mark a missing, truncated or unparsable file as corruption.
	if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
		return nil, database.describeCorruption("open", err)
	} else if err != nil {
		return nil, database.describeError("open", err)
	}
	database.engine = engine
	if err := database.checkContinuity(); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	if err := database.reconcileValueFiles(); err != nil {
		return nil, errors.Join(database.describeError("open", err), engine.Close())
	}
	if err := database.openTracking(); err != nil {
		return nil, errors.Join(database.describeError("open", err), engine.Close())
	}
	var ctx context.Context
	ctx, database.stopFileCollector = context.WithCancel(context.Background())
	database.fileCollector.Go(func() { database.runFileCollector(ctx) })
	return database, nil
}

// splitByFirstByte ends a table where the first byte of the keys changes. Most key ranges only
// grow at their end, so their new tables overlap no old ones and a compaction rewrites no old rows.
func splitByFirstByte(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if len(startKey) > 0 && startKey[0] < math.MaxUint8 {
		endKey = []byte{startKey[0] + 1}
	}
	return policy, endKey, nil
}

// Get implements Store. It uses an iterator because Pebble's own Get ignores the Bloom filters of
// the last level, and so decompresses a block for every absent key, such as each new claim ID.
func (d *Database) Get(key []byte) (value []byte, err error) {
	defer d.reads.beginRead().endRead()
	iterator, err := d.engine.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, d.describeError("read", err)
	}
	defer d.abortOnBlobCorruption()
	// The prefix of a key is the whole key.
	if iterator.SeekPrefixGE(key) {
		if value, err = readRow(iterator); err == nil {
			value, err = d.resolveRow(key, append([]byte{}, value...))
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, d.describeError("read", err)
	}
	return value, nil
}

// Scan implements Store.
func (d *Database) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if lower = excludeReservedKeys(lower); upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	defer d.reads.beginRead().endRead()
	return d.describeError("scan", d.scanRows(lower, upper, func(key, row []byte) (bool, error) {
		value, err := d.resolveRow(key, row)
		return err == nil && visit(key, value), err
	}))
}

// scanRows visits the rows as Pebble holds them, reserved ones included, until visit returns false.
func (d *Database) scanRows(lower, upper []byte, visit func(key, row []byte) (bool, error)) error {
	iterator, err := d.engine.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer d.abortOnBlobCorruption()
	for proceeds := iterator.First(); proceeds; proceeds = proceeds && iterator.Next() {
		var row []byte
		if row, err = readRow(iterator); err != nil {
			break
		}
		proceeds, err = visit(iterator.Key(), row)
	}
	return errors.Join(err, iterator.Close())
}

// readRow returns the row at iterator. Only a row in a blob file can fail.
func readRow(iterator *pebble.Iterator) ([]byte, error) {
	row, err := iterator.ValueAndErr()
	if pebble.IsCorruptionError(err) {
		return nil, fmt.Errorf("%w: %w", errCorruptValue, err)
	}
	return row, err
}

// resolveRow returns the value that row refers to, or else row itself.
func (d *Database) resolveRow(key, row []byte) ([]byte, error) {
	if isValueReference(row) && d.usesValueLog(key) {
		return d.values.readValue(parseValueReference(row))
	}
	return row, nil
}

// Sync implements Store. Concurrent calls share one fsync.
func (d *Database) Sync() error {
	if d.options.DisableLog {
		return d.describeError("sync", d.engine.Flush())
	}
	return d.describeError("sync", d.engine.LogData(nil, pebble.Sync))
}

// Close syncs the write-ahead log and closes the database. No other call may be in progress or follow.
func (d *Database) Close() error {
	d.stopFileCollector()
	d.fileCollector.Wait()
	d.values.idleFiles.closeFiles(0)
	return d.describeError("close", d.engine.Close())
}

func (d *Database) describeError(operation string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errCorruptValue):
		wakeup.Send(d.valueCorrupted)
		return d.describeCorruption(operation, err)
	case pebble.IsCorruptionError(err):
		return d.describeCorruption(operation, err)
	default:
		return fmt.Errorf("%s %s: %w", operation, d.path, err)
	}
}

func (d *Database) describeCorruption(operation string, err error) error {
	// Pebble appends a line to the cause, and the last line of the node's log must name the repair.
	if corruption := pebble.ExtractDataCorruptionInfo(err); corruption != nil {
		err = corruption.Details
	}
	return fmt.Errorf("%s %s: %w; %s: %w", operation, d.path, ErrCorrupt, d.options.RepairInstruction, err)
}

// abortOnBlobCorruption, when deferred, names the cause and the repair of the panic with which
// Pebble 2.1 reports a blob file that it cannot open. It cannot return an error,
// because the engine has leaked an iterator.
func (d *Database) abortOnBlobCorruption() {
	switch value := recover(); value {
	case nil:
	case "unknown metadata type: <nil>":
		d.options.Abort(d.describeCorruption("read", errors.New("a blob file is missing or has a damaged footer")))
	default:
		panic(value)
	}
}

// handleBackgroundError aborts because Pebble would retry a failed flush or compaction forever,
// and writers would block without an error once the memtables are full.
func (d *Database) handleBackgroundError(err error) {
	d.options.Abort(d.describeError("flush or compact", err))
}
