// Package backpressure computes how many more claims a node can accept.
//
// An attempt costs a node almost nothing while its model runs, so the number of attempts in flight
// says nothing about overload. The signal is the vote delay: the time from the model's reply until
// the ledger has executed the vote. It covers compression, dispersal, consensus and execution, and
// no model latency. Once it shows a standing queue, the node limits its outstanding votes by
// Little's law, to its measured vote rate times the model latency plus a queueing allowance. Below
// capacity that product exceeds the outstanding votes, so the limit grows until it meets capacity.
package backpressure

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	// The limit applies from a vote delay of congestedDelay, until the delay has stayed below
	// uncongestedDelay for releaseTime.
	congestedDelay   = time.Second
	uncongestedDelay = 500 * time.Millisecond
	releaseTime      = 10 * time.Second
	// queueingAllowance is what admission and voting may together add to the latency of a claim.
	queueingAllowance = 3 * time.Second
	// minLimit holds 2,000 claims in flight and the late votes on decided ones, on any machine.
	minLimit = 3000
	// Without congestion the limit is a multiple of the usual one, and at least minUncongestedLimit.
	// That bounds the work which is accepted in the seconds before the first replies show overload.
	uncongestedLimitFactor = 2
	minUncongestedLimit    = 16384
	// minUncongestedHeadroom bounds what a client may send before any of it has been admitted.
	minUncongestedHeadroom = 4096

	probeInterval = 50 * time.Millisecond
	// rateAveragingTime is the time constant of the vote rate. A gap between executed votes counts
	// as at most maxRateGap, because a partition is no evidence of a lower capacity.
	rateAveragingTime = 2 * time.Second
	maxRateGap        = time.Second
	// latencyAveragingCount is the number of replies over which the model latency is averaged.
	latencyAveragingCount = 1024
)

// probe is one sampled reply, which stands for the replyCount replies since the previous sample.
type probe struct {
	subject    claim.Digest
	replyTime  time.Duration
	replyCount int
}

// Limiter is safe for concurrent use, and its zero value is ready. All times are monotonic.
type Limiter struct {
	mutex sync.Mutex
	// An attempt is counted in callCount, and then between executedCount and replyCount.
	callCount, replyCount, executedCount int
	probes                               []probe
	probedCount                          int
	nextProbeTime                        time.Duration

	modelLatency      time.Duration
	votesPerSecond    float64
	lastExecutionTime time.Duration
	voteDelay         time.Duration
	// limitedUntil is after the time of the last Update while the limit applies, and 0 otherwise.
	limitedUntil time.Duration
}

// StartCall counts a call of the model. FinishCall or AbandonCall must follow.
func (l *Limiter) StartCall() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount++
}

// AbandonCall ends a call that leads to no vote.
func (l *Limiter) AbandonCall() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount--
}

// FinishCall ends a call that leads to a vote. It calls computeSubject for a sample of the calls.
func (l *Limiter) FinishCall(now, latency time.Duration, computeSubject func() claim.Digest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount--
	l.replyCount++
	l.modelLatency += (latency - l.modelLatency) / time.Duration(min(l.replyCount, latencyAveragingCount))
	if now >= l.nextProbeTime {
		l.nextProbeTime = now + probeInterval
		l.probes = append(l.probes, probe{computeSubject(), now, l.replyCount - l.probedCount})
		l.probedCount = l.replyCount
	}
}

// Update measures the vote delay and the vote rate. needsVote reports whether the ledger still
// lacks this node's vote on a subject.
func (l *Limiter) Update(now time.Duration, needsVote func(claim.Digest) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousCount := l.executedCount
	l.probes = slices.DeleteFunc(l.probes, func(sample probe) bool {
		if needsVote(sample.subject) {
			return false
		}
		l.executedCount += sample.replyCount
		return true
	})
	if l.executedCount > previousCount {
		gap := min(max(now-l.lastExecutionTime, time.Microsecond), maxRateGap).Seconds()
		weight := -math.Expm1(-gap / rateAveragingTime.Seconds())
		l.votesPerSecond += weight * (float64(l.executedCount-previousCount)/gap - l.votesPerSecond)
		l.lastExecutionTime = now
	}
	l.voteDelay = 0
	if len(l.probes) > 0 {
		l.voteDelay = now - l.probes[0].replyTime
	}
	if l.voteDelay >= congestedDelay || l.voteDelay >= uncongestedDelay && l.limitedUntil != 0 {
		l.limitedUntil = now + releaseTime
	} else if now >= l.limitedUntil {
		l.limitedUntil = 0
	}
}

// GetHeadroom returns the number of claims that the node can accept beyond those admitted so far.
func (l *Limiter) GetHeadroom() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	outstandingCount := l.callCount + l.replyCount - l.executedCount
	limit := int(l.votesPerSecond * (l.modelLatency + queueingAllowance).Seconds())
	if l.limitedUntil != 0 {
		return max(0, max(minLimit, limit)-outstandingCount)
	}
	limit = max(minUncongestedLimit, uncongestedLimitFactor*limit)
	return max(0, min(limit-outstandingCount, max(minUncongestedHeadroom, outstandingCount)))
}

// GetVoteDelay returns the age, at the last Update, of the oldest reply whose vote is not executed.
func (l *Limiter) GetVoteDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.voteDelay
}
