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

	// A block is late by the time that it trails its round's quorum, less a tolerance of twice
	// the median round delay and at least minLatenessTolerance. Each replica's lateness
	// accumulates as a debt that drains at 1/debtDrainDivisor of real time. A replica whose debt
	// exceeds half the minimum timeout is marked, so no pattern of delays stalls the cluster for
	// more than that fraction of the time.
	minLatenessTolerance = 25 * time.Millisecond
	debtDrainDivisor     = 64
	// maxDebtTimeouts caps the debt, in minimum timeouts, so that a mark expires.
	maxDebtTimeouts = 2
)

// pacemaker holds the measurements that determine how long a proposal waits for which peers.
type pacemaker struct {
	config Config
	// latestRounds is the highest accepted round of each author.
	latestRounds []uint64
	// debtEndTimes is the time at which each replica's lateness debt reaches 0.
	debtEndTimes []time.Duration

	// roundDelays is a ring of the times from an own proposal to the quorum of its round. The
	// median ignores the one long sample that an outage produces.
	roundDelays      [roundDelaySampleCount]time.Duration
	nextSampleIndex  int
	medianRoundDelay time.Duration

	// blockers are the replicas whose block of blockedRound the next proposal is waiting for.
	blockers     replicaset.Set
	blockedRound uint64
	timeoutCount uint64
}

func newPacemaker(config Config) pacemaker {
	return pacemaker{
		config:       config,
		latestRounds: make([]uint64, config.ReplicaCount),
		debtEndTimes: make([]time.Duration, config.ReplicaCount),
	}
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

// computeTimeout doubles the timeout for each back-off level above 1. Level 1 only suspends the
// lateness marks.
func (p *pacemaker) computeTimeout(backoffLevel int) time.Duration {
	timeout := max(p.config.MinLeaderTimeout, timeoutRoundDelays*p.medianRoundDelay)
	return min(timeout<<min(max(backoffLevel-1, 0), 10), p.config.MaxLeaderTimeout)
}

func (p *pacemaker) addLateness(now time.Duration, replica int, delay time.Duration) {
	if lateness := delay - max(minLatenessTolerance, 2*p.medianRoundDelay); lateness > 0 {
		limit := now + debtDrainDivisor*maxDebtTimeouts*p.config.MinLeaderTimeout
		p.debtEndTimes[replica] = min(max(p.debtEndTimes[replica], now)+debtDrainDivisor*lateness, limit)
	}
}

// isMarkedLate marks only the maxMarkCount largest debts. If more replicas are late, then honest
// ones are, and not waiting for them would prevent commits.
func (p *pacemaker) isMarkedLate(now time.Duration, replica, maxMarkCount int) bool {
	endTime := p.debtEndTimes[replica]
	if endTime-now <= debtDrainDivisor*p.config.MinLeaderTimeout/2 {
		return false
	}
	rank := 0
	for other, otherEndTime := range p.debtEndTimes {
		if otherEndTime > endTime || otherEndTime == endTime && other < replica {
			rank++
		}
	}
	return rank < maxMarkCount
}
