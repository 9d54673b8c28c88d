package mempool

import (
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// releaseTimes lets the new items of a busy committee share one pair of rounds. They start no round before the
// next release, an instant on which the hosts of all replicas agree. Everything else that needs a round, such as a
// peer's block, an undecided slot or a report, gets it as if no item waited.
type releaseTimes struct {
	// votes and batches are the releases of the oldest queued item of each kind.
	votes, batches time.Duration
	// batchLead is the maximum lead of the release of batches, and roundDelay that of the last StartBlock.
	batchLead, roundDelay time.Duration
	// hasNewBatch is set by AddClientItem, which does not know the time.
	hasNewBatch bool
}

// AddVote queues an encoded vote. One that comes over the maximum lead before a release has
// missed the previous one, and does not wait again.
func (m *Pool) AddVote(now time.Duration, release timing.Release, encoded []byte) {
	if m.GetVoteBytes() == 0 {
		if m.releases.votes = now; release.Delay <= release.GetMaxLead() {
			m.releases.votes += release.Delay
		}
	}
	var item wire.Item
	if item.UnmarshalVTUnsafe(encoded) == nil && item.GetVote().GetOrdinal() == decision.LateOrdinal {
		m.late.pushItem(encoded)
	} else {
		m.urgent.pushItem(encoded)
	}
}

// ScheduleBatches sets the release of the batches that have entered an empty queue since the last call.
func (m *Pool) ScheduleBatches(now time.Duration, release timing.Release) {
	if m.releases.hasNewBatch {
		m.releases.batches, m.releases.batchLead, m.releases.hasNewBatch = now+release.Delay, release.GetMaxLead(), false
	}
}

// mayTakeBatches keeps new batches out of the second block of a release, where they would need a third round.
// That saves no round if a pair of rounds lasts until the next release, as it does across sites.
func (m *Pool) mayTakeBatches(now time.Duration) bool {
	return m.releases.batches-now <= max(m.releases.batchLead, 2*m.releases.roundDelay)
}

// GetReleaseTime returns the time from which the queued items start a round, or consensus.NoDeadline if there are none.
func (m *Pool) GetReleaseTime() time.Duration {
	if len(m.admin.items)+len(m.accusations.items) > 0 {
		return 0
	}
	releaseTime := consensus.NoDeadline
	if m.GetVoteBytes() > 0 {
		releaseTime = m.releases.votes
	}
	if len(m.client.keys) > 0 {
		releaseTime = min(releaseTime, m.releases.batches)
	}
	return releaseTime
}
