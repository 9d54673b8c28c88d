package consensus

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	roundDelaySampleCount = 15
	// timeoutRoundDelays is the timeout outside a back-off, as a multiple of the median round delay.
	timeoutRoundDelays = 4
	// minGracePeriod covers the scheduling and fsync delays of a healthy node on a busy machine.
	minGracePeriod = 25 * time.Millisecond
	// Only half of a median round delay above maxUndampedDelay counts toward the grace period. One
	// node's wait is part of the others' round delay, so at full weight faulty replicas could raise both without bound.
	maxUndampedDelay = 50 * time.Millisecond
	// The back-off starts at backoffRoundDelays median round delays, and at least minBackoffTimeout.
	// Faulty replicas can force a back-off and then use up each of its timeouts, so these start low.
	backoffRoundDelays = 2
	minBackoffTimeout  = 2 * fetchDelay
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
	dampedDelay := min(p.medianRoundDelay, (p.medianRoundDelay+maxUndampedDelay)/2)
	return min(max(minGracePeriod, dampedDelay), p.config.MinQuorumTimeout)
}

// computeTimeout returns, at level 0, the timeout for a quorum without equivocators. Each back-off
// level above 1 doubles the timeout of the one before.
func (p *pacemaker) computeTimeout(backoffLevel int) time.Duration {
	timeout := max(p.config.MinQuorumTimeout, timeoutRoundDelays*p.medianRoundDelay)
	if backoffLevel > 0 {
		timeout = max(minBackoffTimeout, backoffRoundDelays*p.medianRoundDelay) << min(backoffLevel-1, 10)
	}
	return min(timeout, p.config.MaxLeaderTimeout)
}
