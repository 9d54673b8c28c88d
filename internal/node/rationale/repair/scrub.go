package repair

import (
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// runScrubber reads every local shard when the node starts, and once in each scrubInterval. The scan
// rebuilds the unreadable ones.
func (s *Repairer) runScrubber() {
	for start := time.Now(); s.store.ScrubShards(s.ctx) == nil; start = time.Now() {
		if !delay.Sleep(s.ctx, s.config.ScrubInterval-time.Since(start)) {
			return
		}
	}
}
