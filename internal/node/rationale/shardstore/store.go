// Package shardstore keeps one holder's shards in append-only files, with an index that can be rebuilt from them.
package shardstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// GroupCommitDelay is how long a request waits for others to share its fsync. Authors seal their segments
// at the same instants, so the shards from one site arrive within it.
const GroupCommitDelay = 10 * time.Millisecond

// A group of under BatchBytes whose fsync takes over slowSyncDuration shows a disk that is limited by its
// operations and not by its bandwidth. The writer then leaves that disk to the block log for as long as
// the fsync took, up to maxSyncPause.
const (
	slowSyncDuration = 50 * time.Millisecond
	maxSyncPause     = 500 * time.Millisecond
)

// A batch of a read ends with the shard that reaches BatchBytes or MaxBatchShards.
const (
	BatchBytes     = 1 << 20
	MaxBatchShards = 256
)

// ErrClosed is the error of a call that Close or a storage failure interrupted.
var ErrClosed = errors.New("the rationale service has stopped")

type appendRequest struct {
	shards      []*wire.Shard
	arrivalTime time.Time
	// result receives whether each shard was accepted, once the accepted ones are durable.
	result chan []bool
	// replacesRoot accepts a shard whose segment is stored with another root.
	replacesRoot bool
}

// Store holds the node's shards. A record is fsynced and read back before it is indexed or acknowledged.
type Store struct {
	*index
	self      int
	files     shardFiles
	damage    *damageTracker
	fileBytes int64
	// firstOwnNumber is above the numbers of the files that earlier processes wrote.
	firstOwnNumber uint64
	requests       chan appendRequest
	// tasks are run by runWriter, between two groups of requests.
	tasks    chan func() error
	warnings rate.Sometimes

	scrubbedBytes atomic.Uint64
	isScrubbed    atomic.Bool

	highRateMutex sync.Mutex
	// highRateEnd exceeds the segment numbers that HasHighRateShards covers.
	highRateEnd uint64

	// ctx ends at close or at the first storage failure, and stopped is closed after that.
	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}

	// The remaining fields belong to runWriter. writer is nil until a file is needed.
	writer        *fileWriter
	readBackPages []byte
	lastNumber    uint64
	// syncPause follows the last fsync. It is 0 unless that was slow.
	syncPause time.Duration
}

// Config configures Open.
type Config struct {
	Environment storage.Environment
	Directory   string
	Self        int
	// FileBytes is the size at which a shard file is closed. It bounds the replay at a restart.
	FileBytes int64
	// Fail is called at most once, with the first storage failure after Open has returned.
	Fail func(error)
}

// Open recovers the shards in config.Directory.
func Open(config Config) (*Store, error) {
	store, err := openOnce(config)
	if errors.Is(err, storage.ErrCorrupt) {
		// The replay has marked the index as corrupt, so this attempt rebuilds it.
		return openOnce(config)
	}
	return store, err
}

func openOnce(config Config) (*Store, error) {
	directory := config.Directory
	store := &Store{
		self: config.Self, files: shardFiles{config.Environment, directory}, fileBytes: config.FileBytes,
		requests: make(chan appendRequest), tasks: make(chan func() error), stopped: make(chan struct{}),
		warnings: rate.Sometimes{Interval: 10 * time.Second}, damage: newDamageTracker(),
	}
	err := storage.CreateDirectory(store.files.FileSystem, directory)
	if err == nil {
		store.index, err = openIndex(directory, config.Environment)
	}
	if err != nil {
		return nil, fmt.Errorf("open the rationale store: %w", err)
	}
	if err := store.replayFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("replay the shard files in %s: %w", directory, err), store.closeDatabase())
	}
	store.firstOwnNumber = store.lastNumber + 1
	store.ctx, store.cancel = context.WithCancel(context.Background())
	var firstFailure sync.Once
	store.fail = func(err error) {
		firstFailure.Do(func() {
			store.cancel()
			config.Fail(fmt.Errorf("rationale store %s: %w", directory, err))
		})
	}
	go store.runWriter()
	return store, nil
}

// replayFiles indexes the records that were written after the index was last synced.
func (s *Store) replayFiles() error {
	if err := errors.Join(s.loadStoredBytes(), s.loadInstance(), s.loadErasedPrefixes(), s.resetMissing(s.self)); err != nil {
		return err
	}
	start, err := s.getReplayPosition()
	if err != nil {
		return err
	}
	numbers, err := s.files.listNumbers()
	if err != nil {
		return err
	}
	s.lastNumber = start.file
	for _, number := range numbers {
		if number < start.file {
			continue
		}
		if number > start.file {
			start = position{file: number}
		}
		entries, err := s.files.replayFile(start)
		if err != nil {
			return err
		}
		s.lastNumber = number + 1
		if err := s.addEntries(entries, position{file: s.lastNumber}); err != nil {
			return err
		}
	}
	return errors.Join(storage.SyncDirectory(s.files.FileSystem, s.files.directory), s.syncRows())
}

// AppendShards makes verified shards durable, and returns for each whether it was accepted. A
// shard is refused if its segment is stored with another root. A repeated shard is written again,
// because the earlier record may be corrupt.
func (s *Store) AppendShards(shards []*wire.Shard) ([]bool, error) {
	if len(shards) == 0 {
		return nil, nil
	}
	request := appendRequest{shards, time.Now(), make(chan []bool, 1), false}
	select {
	case s.requests <- request:
	case <-s.stopped:
		return nil, ErrClosed
	}
	select {
	case accepted := <-request.result:
		return accepted, nil
	case <-s.stopped:
		return nil, ErrClosed
	}
}

// runOnWriter runs task on the writer's goroutine. An error of task stops the store.
func (s *Store) runOnWriter(task func() error) error {
	result := make(chan error, 1)
	select {
	case s.tasks <- func() error { err := task(); result <- err; return err }:
		return <-result
	case <-s.stopped:
		return ErrClosed
	}
}

func (s *Store) runWriter() {
	defer close(s.stopped)
	for {
		var group []appendRequest
		select {
		case request := <-s.requests:
			group = append(group, request)
		case task := <-s.tasks:
			if err := task(); err != nil {
				s.fail(err)
				return
			}
			continue
		case <-s.ctx.Done():
			return
		}
		if !delay.Sleep(s.ctx, GroupCommitDelay-time.Since(group[0].arrivalTime)) {
			return
		}
		// Every caller waits for its result, so the group has one request per author at most,
		// and a few of repair and retention.
		for isDrained := false; !isDrained; {
			select {
			case request := <-s.requests:
				group = append(group, request)
			default:
				isDrained = true
			}
		}
		if err := s.commitGroup(group); err != nil {
			s.fail(err)
			return
		}
		time.Sleep(s.syncPause)
	}
}

// commitGroup repeats group in a new file if it cannot be read back. A second failure is an error.
func (s *Store) commitGroup(group []appendRequest) (err error) {
	var entries []Entry
	var results [][]bool
	for isRetry := false; ; isRetry = true {
		if entries, results, err = s.writeGroup(group); err != nil {
			return err
		}
		if err = s.verifyWrittenRecords(entries); err == nil {
			break
		} else if isRetry {
			return err
		}
		s.files.Logger.Warn("the current shard file is damaged; continuing in a new file", "error", err)
		s.damage.reportDamage(s.writer.end.file)
		if err := s.finishFile(); err != nil {
			return err
		}
	}
	if err := s.addEntries(entries, s.writer.end); err != nil {
		return err
	}
	for index, request := range group {
		request.result <- results[index]
	}
	if int64(s.writer.end.offset) >= s.fileBytes {
		return s.finishFile()
	}
	return nil
}

// writeGroup syncs the accepted shards of group to the current file.
func (s *Store) writeGroup(group []appendRequest) (entries []Entry, results [][]bool, err error) {
	if s.writer == nil {
		if s.writer, err = s.files.createFile(s.lastNumber); err != nil {
			return nil, nil, err
		}
		s.lastNumber = s.writer.end.file
	} else if end := s.writer.end; !s.files.hasLength(end.file, end.offset) {
		s.damage.reportDamage(end.file) // The write restores the length of a truncated file.
	}
	results = make([][]bool, len(group))
	groupEntries := map[codec.SegmentID]Entry{}
	for index, request := range group {
		segments := make([]*wire.ShardSummary, len(request.shards))
		for shardIndex, shard := range request.shards {
			segments[shardIndex] = &wire.ShardSummary{Author: shard.GetAuthor(), Segment: shard.GetSegment()}
		}
		indexed, err := s.FindEntries(segments)
		if err != nil {
			return nil, nil, err
		}
		for shardIndex, shard := range request.shards {
			previous, exists := groupEntries[codec.GetSegmentID(shard)]
			if !exists && indexed[shardIndex] != nil {
				previous, exists = *indexed[shardIndex], true
			}
			isAccepted := !exists || request.replacesRoot || previous.rootPrefix == getRootPrefix(shard)
			results[index] = append(results[index], isAccepted)
			if isAccepted {
				added := s.writer.addRecord(shard)
				entries, groupEntries[added.id] = append(entries, added), added
			}
		}
	}
	start := time.Now()
	if err := s.writer.syncRecords(); err != nil {
		return nil, nil, err
	}
	if s.syncPause = min(time.Since(start), maxSyncPause); s.syncPause < slowSyncDuration || sumLengths(entries) >= BatchBytes {
		s.syncPause = 0
	}
	return entries, results, nil
}

// finishFile closes the current file, if any, and syncs the index so that no restart replays it.
func (s *Store) finishFile() error {
	if writer := s.writer; writer != nil {
		s.writer = nil
		if err := errors.Join(writer.file.Close(), s.addEntries(nil, position{file: writer.end.file + 1})); err != nil {
			return err
		}
	}
	return s.syncRows()
}

// Close stops the writer and saves the index.
func (s *Store) Close() error {
	hasFailed := s.ctx.Err() != nil
	s.cancel()
	<-s.stopped
	var err error
	if !hasFailed {
		err = s.finishFile()
	} else if s.writer != nil {
		err = s.writer.file.Close()
	}
	return errors.Join(err, s.closeDatabase())
}

// LacksDictionary reports whether the shard of a dictionary of shards is absent or known to be unreadable.
func (s *Store) LacksDictionary(shards []*wire.Shard) (bool, error) {
	var checkedID codec.SegmentID
	for _, shard := range shards {
		id := codec.SegmentID{Number: shard.GetDictionarySegment(), Author: shard.GetAuthor()}
		if id.Number == 0 || id == checkedID {
			continue
		}
		value, err := s.getValue(newShardKey(id))
		if value == nil {
			return true, err
		}
		stored := parseEntry(id, value)
		unreadable, err := s.getValue(newMissingKey(id))
		if err != nil || bytes.Equal(unreadable, stored.appendTo(nil)) || !s.files.hasLength(stored.file, stored.getEnd()) {
			return true, err
		}
		checkedID = id
	}
	return false, nil
}
