package rationale

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/storage"
)

// runScrubber reads every local shard when the node starts, and once in each scrubInterval. The survey
// rebuilds the unreadable ones.
func (s *Service) runScrubber() {
	for start := time.Now(); s.scrubShards() == nil; start = time.Now() {
		s.startupCheck.isScrubbed.Store(true)
		if !delay.Sleep(s.ctx, s.settings.scrubInterval-time.Since(start)) {
			return
		}
	}
}

// scrubShards makes one pass. It starts where the previous process stopped and wraps around, so
// that frequent restarts cannot keep a shard from being read.
func (s *Service) scrubShards() error {
	start, err := s.store.index.getScrubCursor()
	if err == nil {
		err = s.scrubRange(start, nil)
	}
	if err == nil && start != nil {
		err = s.scrubRange(nil, start)
	}
	return err
}

// scrubRange reads the shards that follow cursor, at least up to last. Either bound may be nil.
func (s *Service) scrubRange(cursor, last *segmentID) error {
	isFirstPass := !s.startupCheck.isScrubbed.Load()
	for cursor == nil || last == nil || cursor.compareTo(*last) < 0 {
		start := time.Now()
		entries, err := s.store.index.listEntries(cursor)
		if err != nil || len(entries) == 0 {
			return err
		}
		// A pass that waited for an empty page would never end on a busy node.
		if cursor = new(entries[len(entries)-1].id); sumLengths(entries) < batchBytes {
			last = cursor
		}
		if isFirstPass {
			entries = slices.DeleteFunc(entries, func(stored entry) bool { return stored.file >= s.store.firstOwnNumber })
		}
		if _, err := s.store.readEntries(entries); err != nil {
			return err
		}
		pause := storage.ScrubPauseFactor * time.Since(start)
		s.startupCheck.scrubbedBytes.Add(uint64(sumLengths(entries)))
		if err := s.store.index.setScrubCursor(cursor); err != nil {
			return err
		}
		if !delay.Sleep(s.ctx, pause) {
			return ErrClosed
		}
	}
	return nil
}
