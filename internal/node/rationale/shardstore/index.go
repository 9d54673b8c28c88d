package shardstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// IndexName carries the format version. A new format uses a new name, and is rebuilt.
	IndexName = "index-v1"
	// corruptionMarkerName is an empty file in an index in which a read or a compaction has found corruption.
	corruptionMarkerName = "CORRUPT"
	// MaxPageEntries is the size of a full page of ListShards.
	MaxPageEntries = 16384
	// MaxCursorBytes bounds the cursor that is stored for a peer.
	MaxCursorBytes = 64
)

// index locates the shards in the files and holds the progress of repair. All of it is derived
// from the files and the peers, so it has no write-ahead log: a crash returns it to an earlier
// state, from which replay and repair continue. It is safe for concurrent use, also with close.
type index struct {
	// fail receives every database error.
	fail func(error)
	// noteCorruption has the next openIndex discard the index if its argument is storage.ErrCorrupt.
	noteCorruption func(error)

	mutex    sync.RWMutex
	database *storage.Database

	// instance caches the prefixInstance row.
	instance []byte
	// storedBytes caches the prefixStoredBytes rows.
	storedBytes [cluster.MaxReplicaCount]atomic.Uint64
	// erasedPrefixes caches the prefixErasedHistory rows. It belongs to the goroutine that calls addEntries.
	erasedPrefixes erasedPrefixes
}

// openIndex opens the index in directory, or starts an empty one if it is absent or corrupt.
func openIndex(directory string, environment storage.Environment) (*index, error) {
	path := filepath.Join(directory, IndexName)
	markerPath := filepath.Join(path, corruptionMarkerName)
	noteCorruption := func(cause error) {
		if errors.Is(cause, storage.ErrCorrupt) {
			// If the marker is lost, the next process finds the corruption again.
			if marker, err := environment.FileSystem.Create(markerPath, vfs.WriteCategoryUnspecified); err == nil {
				_ = marker.Close()
			}
		}
	}
	options := storage.DatabaseOptions{
		Environment: environment, CacheBytes: 16 << 20, MemtableBytes: 4 << 20, DisableLog: true,
		RepairInstruction: "restart the node, which then rebuilds this directory from the shard files",
	}
	options.Abort = func(err error) {
		noteCorruption(err)
		environment.Abort(err)
	}
	var database *storage.Database
	err := storage.ErrCorrupt
	if _, statErr := environment.FileSystem.Stat(markerPath); statErr != nil {
		database, err = storage.OpenDatabase(path, options)
	}
	if errors.Is(err, storage.ErrCorrupt) {
		environment.Logger.Warn("rebuilding the corrupt rationale index", "path", path)
		// The rename is atomic, so a crash cannot leave part of the index in use.
		discardedPath, fileSystem := path+".corrupt", environment.FileSystem
		err = errors.Join(fileSystem.RemoveAll(discardedPath), fileSystem.Rename(path, discardedPath), storage.SyncDirectory(fileSystem, directory))
		if err != nil {
			return nil, fmt.Errorf("discard the corrupt index %s: %w", path, err)
		}
		database, err = storage.OpenDatabase(path, options)
	}
	return &index{database: database, fail: func(error) {}, noteCorruption: noteCorruption}, err
}

func (x *index) closeDatabase() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	database := x.database
	x.database = nil
	return database.Close()
}

// useStore calls operation unless the index is closed.
func (x *index) useStore(operation func(*storage.Database) error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.database == nil {
		return ErrClosed
	}
	err := operation(x.database)
	if err != nil {
		x.noteCorruption(err)
		x.fail(err)
	}
	return err
}

func (x *index) getValue(key []byte) (value []byte, err error) {
	err = x.useStore(func(store *storage.Database) error {
		value, err = store.Get(key)
		return err
	})
	return value, err
}

func (x *index) scanRows(lower, upper []byte, visit func(key, value []byte) bool) error {
	return x.useStore(func(store *storage.Database) error { return store.Scan(lower, upper, visit) })
}

func (x *index) writeRows(write func(kv.Batch)) error {
	return x.useStore(func(store *storage.Database) error {
		batch := store.NewBatch()
		write(batch)
		return batch.Commit()
	})
}

func (x *index) syncRows() error { return x.useStore((*storage.Database).Sync) }

// FindEntries returns the entry of each segment, or nil. It reads each ascending run of nearby segments
// with one scan, because a new scan costs as much as about maxSkippedRows steps.
func (x *index) FindEntries(segments []*wire.ShardSummary) ([]*Entry, error) {
	const maxSkippedRows = 32
	entries := make([]*Entry, len(segments))
	for next := 0; next < len(segments); {
		runEnd := next + 1
		for runEnd < len(segments) && codec.GetSegmentID(segments[runEnd-1]).CompareTo(codec.GetSegmentID(segments[runEnd])) <= 0 {
			runEnd++
		}
		for next < runEnd {
			skippedCount := 0
			err := x.scanRows(newShardKey(codec.GetSegmentID(segments[next])), newKey(prefixShard+1), func(key, value []byte) bool {
				id := codec.ParseSegmentID(key[1:])
				for skippedCount++; next < runEnd && codec.GetSegmentID(segments[next]).CompareTo(id) <= 0; next++ {
					if skippedCount = 0; codec.GetSegmentID(segments[next]) == id {
						entries[next] = new(parseEntry(id, value))
					}
				}
				return next < runEnd && skippedCount < maxSkippedRows
			})
			if err != nil {
				return nil, err
			}
			if skippedCount < maxSkippedRows {
				next = runEnd // The run or the index has ended.
			}
		}
	}
	return entries, nil
}

func (x *index) getReplayPosition() (position, error) {
	value, err := x.getValue(newKey(prefixReplayPosition))
	if value == nil {
		return position{}, err
	}
	return parsePosition(value), nil
}

func (x *index) loadInstance() (err error) {
	if x.instance, err = x.getValue(newKey(prefixInstance)); x.instance != nil || err != nil {
		return err
	}
	x.instance = make([]byte, 8)
	_, _ = rand.Read(x.instance)
	return x.writeRows(func(batch kv.Batch) { batch.Put(newKey(prefixInstance), x.instance) })
}

func (x *index) loadStoredBytes() error {
	return x.scanRows(newKey(prefixStoredBytes), newKey(prefixStoredBytes+1), func(key, value []byte) bool {
		x.storedBytes[binary.BigEndian.Uint32(key[1:])].Store(binary.BigEndian.Uint64(value))
		return true
	})
}

func (x *index) GetStoredBytes(author uint32) uint64 { return x.storedBytes[author].Load() }

func (x *index) SumStoredBytes() (byteCount uint64) {
	for author := range x.storedBytes {
		byteCount += x.storedBytes[author].Load()
	}
	return byteCount
}

// updateStoredBytes adds the lengths of entries, times sign, to their authors' totals.
func (x *index) updateStoredBytes(batch kv.Batch, entries []Entry, sign int64) {
	var authors replicaset.Set
	for _, changed := range entries {
		authors.Add(int(changed.id.Author))
		x.storedBytes[changed.id.Author].Add(uint64(sign * int64(changed.length)))
	}
	for author := range authors.All() {
		batch.Put(binary.BigEndian.AppendUint32(newKey(prefixStoredBytes), uint32(author)), binary.BigEndian.AppendUint64(nil, x.storedBytes[author].Load()))
	}
}

// addEntries indexes durable records, and notes that a replay may start at end. It must not overlap
// with itself or with removeEntries.
func (x *index) addEntries(entries []Entry, end position) error {
	superseded, err := x.listSuperseded(entries)
	if err != nil {
		return err
	}
	return x.writeRows(func(batch kv.Batch) {
		for _, record := range superseded {
			batch.Put(newSupersededKey(record), record.encodeValue())
		}
		x.updateStoredBytes(batch, entries, 1)
		for _, added := range entries {
			batch.Put(newShardKey(added.id), added.encodeValue())
			batch.Put(added.appendTo(newKey(prefixArrival)), binary.BigEndian.AppendUint32(added.id.AppendTo(nil), added.length))
			if x.erasedPrefixes.matchesEntry(added) {
				batch.Put(newCandidateKey(added.id), nil)
			}
		}
		batch.Put(newKey(prefixReplayPosition), end.appendTo(nil))
	})
}

// listEntries returns one batch of the entries that follow after, which may be nil.
func (x *index) listEntries(after *codec.SegmentID) (entries []Entry, err error) {
	byteCount := 0
	err = x.scanRows(newLowerBound(after, prefixShard), newKey(prefixShard+1), func(key, value []byte) bool {
		next := parseEntry(codec.ParseSegmentID(key[1:]), value)
		entries = append(entries, next)
		byteCount += int(next.length)
		return byteCount < BatchBytes
	})
	return entries, err
}

// ListArrivals returns the page after cursor. An unknown cursor dates from before a loss or
// rollback of this disk, so the list starts again. So does a cursor of another instance, because
// this one may have indexed further files before the cursor.
func (x *index) ListArrivals(cursor []byte) (*wire.ListShardsResponse, error) {
	lower := newKey(prefixArrival)
	if len(cursor) > positionBytes && bytes.Equal(cursor[positionBytes:], x.instance) {
		last := parsePosition(cursor)
		if value, err := x.getValue(last.appendTo(newKey(prefixArrival))); err != nil {
			return nil, err
		} else if value != nil {
			lower = append(last.appendTo(lower), 0)
		}
	}
	page := &wire.ListShardsResponse{}
	return page, x.scanRows(lower, newKey(prefixArrival+1), func(key, value []byte) bool {
		page.Segments = append(page.Segments, parseArrival(key, value).newSummary())
		page.Cursor = append(append(page.Cursor[:0], key[1:]...), x.instance...)
		return len(page.Segments) < MaxPageEntries
	})
}

func (x *index) findEntry(id codec.SegmentID) (found Entry, exists bool, err error) {
	value, err := x.getValue(newShardKey(id))
	if value == nil {
		return Entry{}, false, err
	}
	return parseEntry(id, value), true, nil
}
