package rationale

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/storage"
)

// scrubber reads every local shard and rebuilds the corrupt ones. It is the repairer of the node's own queue.
type scrubber struct {
	repairer
	// lastRepairTime is when it last retried that queue, to which every read adds.
	lastRepairTime time.Time
}

// runScrubber makes one pass when the node starts, and one after each scrubInterval.
func (s *Service) runScrubber() {
	own := &scrubber{repairer: repairer{Service: s, source: s.config.Self}}
	for own.scrubShards() == nil {
		own.repairCorruptShards()
		s.startupCheck.isScrubbed.Store(true)
		for end := time.Now().Add(s.settings.scrubInterval); time.Now().Before(end); own.repairCorruptShards() {
			if !delay.Sleep(s.ctx, s.settings.pollInterval) {
				return
			}
		}
	}
}

func (s *scrubber) repairCorruptShards() {
	s.repairQueue(s.ctx, true)
	s.lastRepairTime = time.Now()
}

// scrubShards makes one pass. It starts where the previous process stopped and wraps around, so
// that frequent restarts cannot keep a shard from being read.
func (s *scrubber) scrubShards() error {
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
func (s *scrubber) scrubRange(cursor, last *segmentID) error {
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
		intact, err := s.store.readEntries(entries)
		if err != nil {
			return err
		}
		pause := storage.ComputeScrubPause(sumLengths(entries), time.Since(start), isFirstPass)
		s.startupCheck.scrubbedBytes.Add(uint64(sumLengths(entries)))
		// While too few holders answer, an attempt after each page would only slow the pass.
		if isFailing := s.peers[s.source].hasMissingShards.Load(); len(intact) < len(entries) && !isFailing || time.Since(s.lastRepairTime) >= s.settings.pollInterval {
			s.repairCorruptShards()
		}
		if err := s.store.index.setScrubCursor(cursor); err != nil {
			return err
		}
		if !delay.Sleep(s.ctx, pause) {
			return ErrClosed
		}
	}
	return nil
}
