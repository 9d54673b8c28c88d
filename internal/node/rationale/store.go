package rationale

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// After a burst, fsyncs are syncInterval apart, so that a busy node commits larger groups.
const (
	syncInterval = 10 * time.Millisecond
	syncBurst    = 2
)

// A group of under batchBytes whose fsync takes over slowSyncDuration shows a disk that is limited by its
// operations and not by its bandwidth. The writer then leaves that disk to the block log for as long as
// the fsync took, up to maxSyncPause.
const (
	slowSyncDuration = 50 * time.Millisecond
	maxSyncPause     = stallTimeout / 2
)

type appendRequest struct {
	shards []*wire.Shard
	// result receives whether each shard was accepted, once the accepted ones are durable.
	result chan []bool
}

// shardStore holds the node's shards. A record is fsynced and read back before it is indexed or acknowledged.
type shardStore struct {
	self      int
	files     shardFiles
	index     *index
	damage    *damageTracker
	fileBytes int64
	// firstOwnNumber is above the numbers of the files that earlier processes wrote.
	firstOwnNumber uint64
	requests       chan appendRequest
	// tasks are run by runWriter, between two groups of requests.
	tasks    chan func() error
	warnings rate.Sometimes

	// ctx ends at close or at the first storage failure, and stopped is closed after that.
	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}

	// The remaining fields belong to runWriter. writer is nil until a file is needed.
	writer     *fileWriter
	lastNumber uint64
	// syncPause follows the last fsync. It is 0 unless that was slow.
	syncPause time.Duration
}

// openShardStore calls fail at most once, with the first storage failure after it has returned.
func openShardStore(directory string, self int, settings settings, fail func(error)) (*shardStore, error) {
	store, err := openShardStoreOnce(directory, self, settings, fail)
	if errors.Is(err, storage.ErrCorrupt) {
		// The replay has marked the index as corrupt, so this attempt rebuilds it.
		return openShardStoreOnce(directory, self, settings, fail)
	}
	return store, err
}

func openShardStoreOnce(directory string, self int, settings settings, fail func(error)) (*shardStore, error) {
	store := &shardStore{
		self: self, files: shardFiles{settings.environment, directory}, fileBytes: settings.fileBytes,
		requests: make(chan appendRequest), tasks: make(chan func() error), stopped: make(chan struct{}),
		warnings: rate.Sometimes{Interval: 10 * time.Second}, damage: newDamageTracker(),
	}
	err := storage.CreateDirectory(store.files.FileSystem, directory)
	if err == nil {
		store.index, err = openIndex(directory, settings.environment)
	}
	if err != nil {
		return nil, fmt.Errorf("open the rationale store: %w", err)
	}
	if err := store.replayFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("replay the shard files in %s: %w", directory, err), store.index.closeDatabase())
	}
	store.firstOwnNumber = store.lastNumber + 1
	store.ctx, store.cancel = context.WithCancel(context.Background())
	var firstFailure sync.Once
	store.index.fail = func(err error) {
		firstFailure.Do(func() {
			store.cancel()
			fail(fmt.Errorf("rationale store %s: %w", directory, err))
		})
	}
	go store.runWriter()
	return store, nil
}

// replayFiles indexes the records that were written after the index was last synced.
func (s *shardStore) replayFiles() error {
	if err := errors.Join(s.index.loadStoredBytes(), s.index.loadInstance(), s.index.resetMissing(s.self)); err != nil {
		return err
	}
	start, err := s.index.getReplayPosition()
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
		if err := s.index.addEntries(entries, position{file: s.lastNumber}); err != nil {
			return err
		}
	}
	return errors.Join(storage.SyncDirectory(s.files.FileSystem, s.files.directory), s.index.syncRows())
}

// appendShards makes verified shards durable, and returns for each whether it was accepted. A
// shard is refused if its segment is stored with another root. A repeated shard is written again,
// because the earlier record may be corrupt.
func (s *shardStore) appendShards(shards []*wire.Shard) ([]bool, error) {
	if len(shards) == 0 {
		return nil, nil
	}
	request := appendRequest{shards, make(chan []bool, 1)}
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
func (s *shardStore) runOnWriter(task func() error) error {
	result := make(chan error, 1)
	select {
	case s.tasks <- func() error { err := task(); result <- err; return err }:
		return <-result
	case <-s.stopped:
		return ErrClosed
	}
}

func (s *shardStore) runWriter() {
	defer close(s.stopped)
	limiter := rate.NewLimiter(rate.Every(syncInterval), syncBurst)
	for {
		var group []appendRequest
		select {
		case request := <-s.requests:
			group = append(group, request)
		case task := <-s.tasks:
			if err := task(); err != nil {
				s.index.fail(err)
				return
			}
			continue
		case <-s.ctx.Done():
			return
		}
		if limiter.Wait(s.ctx) != nil {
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
			s.index.fail(err)
			return
		}
		time.Sleep(s.syncPause)
	}
}

// commitGroup repeats group in a new file if it cannot be read back. A second failure is an error.
func (s *shardStore) commitGroup(group []appendRequest) (err error) {
	var entries []entry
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
	if err := s.index.addEntries(entries, s.writer.end); err != nil {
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
func (s *shardStore) writeGroup(group []appendRequest) (entries []entry, results [][]bool, err error) {
	if s.writer == nil {
		if s.writer, err = s.files.createFile(s.lastNumber); err != nil {
			return nil, nil, err
		}
		s.lastNumber = s.writer.end.file
	} else if end := s.writer.end; !s.files.hasLength(end.file, end.offset) {
		s.damage.reportDamage(end.file) // The write restores the length of a truncated file.
	}
	results = make([][]bool, len(group))
	groupEntries := map[segmentID]entry{}
	for index, request := range group {
		segments := make([]*wire.ShardSummary, len(request.shards))
		for shardIndex, shard := range request.shards {
			segments[shardIndex] = &wire.ShardSummary{Author: shard.GetAuthor(), Segment: shard.GetSegment()}
		}
		indexed, err := s.index.findEntries(segments)
		if err != nil {
			return nil, nil, err
		}
		for shardIndex, shard := range request.shards {
			previous, exists := groupEntries[getSegmentID(shard)]
			if !exists && indexed[shardIndex] != nil {
				previous, exists = *indexed[shardIndex], true
			}
			isAccepted := !exists || previous.rootPrefix == getRootPrefix(shard)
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
	if s.syncPause = min(time.Since(start), maxSyncPause); s.syncPause < slowSyncDuration || sumLengths(entries) >= batchBytes {
		s.syncPause = 0
	}
	return entries, results, nil
}

// finishFile closes the current file, if any, and syncs the index so that no restart replays it.
func (s *shardStore) finishFile() error {
	if writer := s.writer; writer != nil {
		s.writer = nil
		if err := errors.Join(writer.file.Close(), s.index.addEntries(nil, position{file: writer.end.file + 1})); err != nil {
			return err
		}
	}
	return s.index.syncRows()
}

func (s *shardStore) Close() error {
	hasFailed := s.ctx.Err() != nil
	s.cancel()
	<-s.stopped
	var err error
	if !hasFailed {
		err = s.finishFile()
	} else if s.writer != nil {
		err = s.writer.file.Close()
	}
	return errors.Join(err, s.index.closeDatabase())
}
