package consensus

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/replicaset"
)

const (
	roundDelaySampleCount = 15
	// timeoutRoundDelays is the leader timeout as a multiple of the median round delay.
	timeoutRoundDelays = 4
	// minGracePeriod covers the spread of a round's blocks on a local network.
	minGracePeriod = 10 * time.Millisecond
)

// pacemaker holds the measurements that determine how long a proposal waits for which peers.
type pacemaker struct {
	config Config
	// latestRounds is the highest accepted round of each author.
	latestRounds []uint64

	// roundDelays is a ring of the times from an own proposal to the quorum of its round. The
	// median ignores the one long sample that an outage produces.
	roundDelays      [roundDelaySampleCount]time.Duration
	nextSampleIndex  int
	medianRoundDelay time.Duration

	// blockers are the replicas whose block of blockedRound the next proposal awaits until the
	// leader timeout.
	blockers     replicaset.Set
	blockedRound uint64
	timeoutCount uint64
}

func newPacemaker(config Config) pacemaker {
	return pacemaker{config: config, latestRounds: make([]uint64, config.ReplicaCount)}
}

func (p *pacemaker) recordRound(author int, round uint64) {
	p.latestRounds[author] = max(p.latestRounds[author], round)
}

func (p *pacemaker) recordRoundDelay(delay time.Duration) {
	p.roundDelays[p.nextSampleIndex] = delay
	p.nextSampleIndex = (p.nextSampleIndex + 1) % roundDelaySampleCount
	sorted := p.roundDelays
	slices.Sort(sorted[:])
	p.medianRoundDelay = sorted[roundDelaySampleCount/2]
}

// computeGracePeriod returns how long after a round's quorum its other blocks are awaited. A block
// that misses it delays commits by a few rounds, so a longer wait would cost more than it saves.
func (p *pacemaker) computeGracePeriod() time.Duration {
	return min(max(minGracePeriod, p.medianRoundDelay), p.config.MinLeaderTimeout)
}

// computeTimeout doubles the timeout for each back-off level above 1.
func (p *pacemaker) computeTimeout(backoffLevel int) time.Duration {
	timeout := max(p.config.MinLeaderTimeout, timeoutRoundDelays*p.medianRoundDelay)
	return min(timeout<<min(max(backoffLevel-1, 0), 10), p.config.MaxLeaderTimeout)
}
