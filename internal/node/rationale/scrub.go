package rationale

import (
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// scrubBytesPerSecond bounds the reads of a pass.
const scrubBytesPerSecond = 8 << 20

// runScrubber reads every local shard, which queues the corrupt ones for repair. A pass begins
// when the node starts and continues where the previous process stopped.
func (s *Service) runScrubber() {
	for {
		byteCount, isFinished, err := s.scrubPage()
		pause := time.Duration(byteCount) * time.Second / scrubBytesPerSecond
		if isFinished {
			pause = s.settings.scrubInterval
		}
		if err != nil || !delay.Sleep(s.ctx, pause) {
			return
		}
	}
}

func (s *Service) scrubPage() (byteCount int, isFinished bool, err error) {
	index := s.store.index
	cursor, err := index.getScrubCursor()
	if err != nil {
		return 0, false, err
	}
	entries, err := index.listEntries(cursor)
	if err != nil {
		return 0, false, err
	}
	if len(entries) == 0 {
		return 0, true, index.setScrubCursor(nil)
	}
	if _, err := s.store.readEntries(entries); err != nil {
		return 0, false, err
	}
	return sumLengths(entries), false, index.setScrubCursor(&entries[len(entries)-1].id)
}
