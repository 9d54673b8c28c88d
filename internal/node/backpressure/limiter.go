// Package backpressure computes how many more claims a node can accept.
//
// An attempt costs a node almost nothing while its model runs, so the number of attempts in flight
// says nothing about overload. The signal is the vote delay: the time from the model's reply until
// the ledger has executed the vote. It covers compression, dispersal, consensus and execution, and
// no model latency. Once it shows a standing queue, the node limits its outstanding votes by
// Little's law, to its smoothed vote rate times the model latency plus a queueing allowance. Below
// capacity that product exceeds the outstanding votes, so the limit grows until it meets capacity.
// In overload a token bucket also paces the admissions.
package backpressure

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	// A node is congested from a vote delay of congestedDelay. It is also overloaded from
	// overloadedDelay, or if its outstanding votes were at fullFraction of their limit in the last
	// releaseTime. It stays so until the delay has been below uncongestedDelay for releaseTime.
	fullFraction     = 0.9
	congestedDelay   = time.Second
	overloadedDelay  = 2 * time.Second
	uncongestedDelay = 500 * time.Millisecond
	releaseTime      = 10 * time.Second
	// queueingAllowance is what admission and voting may together add to the latency of a claim.
	queueingAllowance = 2500 * time.Millisecond
	// minLimit holds 2,000 claims in flight and the late votes on decided ones, on any machine.
	minLimit = 3000
	// growthFactor multiplies the limit of a node that is not overloaded, because the vote rate
	// lags a rising load by the model latency.
	growthFactor = 2
	// The cold-start limit applies until congestion. It bounds the work that is accepted before the
	// first replies show overload. That work grows with the replies, so it bounds their expected bytes.
	coldStartReplyBytes = 256 << 20
	maxColdStartLimit   = 40_000
	// minBurstCount bounds what a client may send before any of it has been admitted.
	minBurstCount = 8192
	// An overloaded node spreads its admissions with a token bucket, at pacingFactor times the
	// capacity. Clients deduct their unadmitted claims, so its depth covers the admission latency.
	pacingFactor = 1.5
	pacingDepth  = 2500 * time.Millisecond
	// A node whose votes have been executed with a delay for minStandingTime has shown its capacity.
	// Clients then hold the claims that would wait for longer than maxQueueingTime, also within minLimit.
	minStandingTime = 1500 * time.Millisecond
	maxQueueingTime = 8 * time.Second
	minProvenLimit  = 384
	// A node near either minLimit or its proven limit is saturated from a vote delay of saturatedDelay.
	saturatedDelay = 400 * time.Millisecond

	probeInterval = 50 * time.Millisecond
	// rateAveragingTime is the time constant of the vote rate. A gap between executed votes counts
	// as at most maxRateGap, because a partition is no evidence of a lower capacity.
	rateAveragingTime = time.Second
	maxRateGap        = time.Second
	// The capacity follows the vote rate with these time constants. The rate peaks while a queue
	// drains and collapses in a stall, and a limit that followed either would oscillate.
	capacityRiseTime = 3 * time.Second
	capacityFallTime = 6 * time.Second
	// replyAveragingTime is the time constant of the means over replies. It exceeds a model's
	// latency, because the last replies to a burst are the slowest.
	replyAveragingTime = 10 * time.Second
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

	// replyWeight is the number of replies in the two means, discounted by their age at lastReplyTime.
	replyWeight, meanLatencySeconds, meanReplyBytes float64
	lastReplyTime                                   time.Duration
	// Both rates are in votes per second.
	voteRate, capacity float64
	lastExecutionTime  time.Duration
	voteDelay          time.Duration
	// executedDelay is the delay of the last sampled vote that was executed. The delays have been
	// at least congestedDelay for standingTime, which excludes stalls.
	executedDelay, standingTime time.Duration
	// hasShownCapacity holds from minStandingTime until the congestion ends.
	hasShownCapacity bool
	// congestedUntil is after lastUpdateTime while the node is congested, and 0 otherwise.
	congestedUntil time.Duration
	fullUntil      time.Duration
	isOverloaded   bool
	tokenCount     float64
	lastUpdateTime time.Duration
}

// SuspendColdStartLimit treats the node as congested, so that its limit follows the measured vote rate
// from minLimit. Clients resend their whole backlog after an outage, before any vote delay can show.
func (l *Limiter) SuspendColdStartLimit(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.congestedUntil = now + releaseTime
}

// StartCall counts a call of the model. FinishCall or AbandonCall must follow.
func (l *Limiter) StartCall() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount++
	l.tokenCount = max(0, l.tokenCount-1)
}

// AbandonCall ends a call that leads to no vote.
func (l *Limiter) AbandonCall() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount--
}

// FinishCall ends a call that leads to a vote on subject.
func (l *Limiter) FinishCall(now, latency time.Duration, replyBytes int, subject claim.Digest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount--
	l.replyCount++
	l.replyWeight += 1 - l.replyWeight*computeWeight(max(0, now-l.lastReplyTime), replyAveragingTime)
	l.lastReplyTime = max(l.lastReplyTime, now)
	l.meanLatencySeconds += (latency.Seconds() - l.meanLatencySeconds) / l.replyWeight
	l.meanReplyBytes += (float64(replyBytes) - l.meanReplyBytes) / l.replyWeight
	if now >= l.nextProbeTime {
		l.nextProbeTime = now + probeInterval
		l.probes = append(l.probes, probe{subject, now, l.replyCount - l.probedCount})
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
		l.executedDelay = now - sample.replyTime
		return true
	})
	if l.executedCount > previousCount {
		gap := min(max(now-l.lastExecutionTime, time.Microsecond), maxRateGap)
		l.updateCapacity(l.executedCount-previousCount, gap)
		l.lastExecutionTime = now
		if l.standingTime += gap; l.executedDelay < congestedDelay {
			l.standingTime = 0
		}
	}
	l.voteDelay = 0
	if len(l.probes) > 0 {
		l.voteDelay = now - l.probes[0].replyTime
	}
	if l.voteDelay >= congestedDelay || l.voteDelay >= uncongestedDelay && l.congestedUntil != 0 {
		l.congestedUntil = now + releaseTime
	} else if now >= l.congestedUntil {
		l.congestedUntil = 0
	}
	l.hasShownCapacity = l.congestedUntil != 0 && (l.hasShownCapacity || l.standingTime >= minStandingTime)
	l.isOverloaded = l.congestedUntil != 0 && (l.isOverloaded || l.voteDelay >= overloadedDelay || now < l.fullUntil)
	if float64(l.countOutstanding()) >= fullFraction*float64(l.computeLimit()) {
		l.fullUntil = now + releaseTime
	}
	l.tokenCount = min(l.tokenCount+pacingFactor*l.capacity*(now-l.lastUpdateTime).Seconds(), l.capacity*pacingDepth.Seconds())
	l.lastUpdateTime = now
}

func (l *Limiter) updateCapacity(voteCount int, gap time.Duration) {
	l.voteRate += computeWeight(gap, rateAveragingTime) * (float64(voteCount)/gap.Seconds() - l.voteRate)
	weight := 1.0
	switch {
	case l.voteRate < l.capacity:
		weight = computeWeight(gap, capacityFallTime)
	case l.isOverloaded && l.voteDelay >= uncongestedDelay:
		weight = computeWeight(gap, capacityRiseTime)
	case l.isOverloaded:
		// There is no standing queue, so the limit and not the machine bounds the vote rate.
		weight = computeWeight(gap, rateAveragingTime)
	}
	l.capacity += weight * (l.voteRate - l.capacity)
}

// computeWeight returns the weight of a sample that covers gap in an exponential moving average.
func computeWeight(gap, timeConstant time.Duration) float64 {
	return -math.Expm1(-gap.Seconds() / timeConstant.Seconds())
}

// GetHeadroom returns the number of claims that the node can accept beyond those admitted so far.
func (l *Limiter) GetHeadroom() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	outstandingCount := l.countOutstanding()
	return max(0, min(l.computeLimit()-outstandingCount, max(minBurstCount, outstandingCount)))
}

// GetProvenHeadroom returns the number of further claims that the node has been shown to vote on in
// time, or math.MaxInt if it has met no such bound.
func (l *Limiter) GetProvenHeadroom() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasShownCapacity {
		return math.MaxInt
	}
	return max(0, l.computeProvenLimit()-l.countOutstanding())
}

func (l *Limiter) computeProvenLimit() int {
	return max(minProvenLimit, int(l.capacity*(l.meanLatencySeconds+maxQueueingTime.Seconds())))
}

// GetCongestion returns the time that a reply now takes to become an executed vote, and whether the
// node has no capacity to spare for extra model calls.
func (l *Limiter) GetCongestion() (voteDelay time.Duration, isSaturated bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	voteDelay, limit := max(l.voteDelay, l.executedDelay), minLimit
	if l.hasShownCapacity {
		limit = min(limit, l.computeProvenLimit())
	}
	return voteDelay, voteDelay >= saturatedDelay && float64(l.countOutstanding()) >= fullFraction*float64(limit)
}

func (l *Limiter) countOutstanding() int { return l.callCount + l.replyCount - l.executedCount }

func (l *Limiter) computeLimit() int {
	window := int(l.capacity * (l.meanLatencySeconds + queueingAllowance.Seconds()))
	switch {
	case l.isOverloaded:
		return max(minLimit, min(window, l.countOutstanding()+int(l.tokenCount)))
	case l.congestedUntil != 0:
		return max(minLimit, growthFactor*window)
	default:
		return max(minLimit, growthFactor*window, int(min(maxColdStartLimit, coldStartReplyBytes/max(1, l.meanReplyBytes))))
	}
}

// GetVoteDelay returns the age, at the last Update, of the oldest reply whose vote is not executed.
func (l *Limiter) GetVoteDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.voteDelay
}
