package repair

import (
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// runScrubber reads every local shard when the node starts, when it moves to other shards, and once in each scrubInterval. The scan
// rebuilds the unreadable and the misplaced ones.
func (s *Repairer) runScrubber() {
	for {
		holders, timeout := s.GetHolders(), time.After(s.config.ScrubInterval)
		if s.store.ScrubShards(s.ctx, func(shard *wire.Shard) bool { return holders.IsMisplaced(shard, s.Self) }) != nil {
			return
		}
		if !s.waitForNextScrub(holders, timeout) {
			return
		}
	}
}

// waitForNextScrub publishes that the shards agree with holders, and with their successors until one moves this node.
// It returns false if the repairer stops.
func (s *Repairer) waitForNextScrub(holders *clusterview.Holders, timeout <-chan time.Time) bool {
	for {
		if s.scrubbedHolders.Swap(holders) != holders {
			wakeup.Send(s.scrubSignal)
		}
		select {
		case <-holders.Replaced:
			previous := holders
			if holders = s.GetHolders(); holders.HasMoved(previous, s.Self) {
				return true
			}
		case <-timeout:
			return true
		case <-s.ctx.Done():
			return false
		}
	}
}

// isScrubbed reports whether this process has read every shard since the node last moved to other shards.
func (s *Repairer) isScrubbed(holders *clusterview.Holders) bool {
	scrubbed := s.scrubbedHolders.Load()
	return scrubbed != nil && !holders.HasMoved(scrubbed, s.Self)
}
