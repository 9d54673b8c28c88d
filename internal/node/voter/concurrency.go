package voter

import (
	"slices"
	"sort"
	"time"
)

const (
	// A call is late once it has used lateTimeoutShare of the time between the base latency and the timeout.
	lateTimeoutShare = 0.4
	// The endpoint has a standing queue once every call has been late for minLateDuration.
	minLateDuration = 2 * time.Second
	minLateCount    = 3
	// A shorter queue shows when minQueuedCount calls in a row exceed the base latency by minQueueDelay.
	// It counts for queueMemory, so that the last calls in it are served by then.
	minQueueDelay  = 1500 * time.Millisecond
	minQueuedCount = 32
	queueMemory    = 10 * time.Second
	// limitIncrease is the growth of a limit in use for each prompt reply: a quarter per round trip.
	limitIncrease = 0.25
	// A limit that has not been in use for limitLifetime is forgotten, because the endpoint may
	// have grown, and nothing else would show that.
	limitLifetime = 10 * time.Minute
)

// slotRequest is a primary call that waits for the limit. The earliest priorityTime is served first.
type slotRequest struct {
	priorityTime time.Duration
	granted      chan struct{}
}

// concurrencyLimiter adapts the number of calls in flight to the endpoint, as TCP adapts its window
// to a link. It starts at the ceiling, because a burst must not wait for an endpoint that could
// serve it at once. An endpoint shows its capacity in one of two ways:
//
//   - It rejects a call. The limit becomes the number of calls that it has accepted.
//   - It queues calls, so that all of them are late or time out. By Little's law, the limit becomes
//     the rate of replies times the latency to aim for.
//
// The limit grows again while it is in use and replies are prompt.
type concurrencyLimiter struct {
	timeout time.Duration
	ceiling int
	// learnedLimit is 0 while only the ceiling applies.
	learnedLimit float64
	lastUseTime  time.Duration

	inFlightCount int
	// ballotCount is the number of ballots that are queued, in flight or in a back-off.
	ballotCount int
	// requests is sorted by priorityTime.
	requests []*slotRequest

	servedCount int
	// lastProgressTime is the time of the last reply, or of the first call after an idle period.
	lastProgressTime time.Duration

	// baseLatency is the latency without queuing. isBaseVerified is false until a call that
	// started after reductionTime, and therefore met no long queue, has been served.
	baseLatency    time.Duration
	isBaseVerified bool
	reductionTime  time.Duration
	// The last lateCount calls were all late, the first of them at firstLateTime.
	lateCount, firstLateServedCount int
	firstLateTime                   time.Duration
	// queuedCount calls that started after unqueuedStartTime have all had a delay.
	queuedCount                     int
	unqueuedStartTime, queueEndTime time.Duration
	wasLastReplyLate                bool
}

func (l *concurrencyLimiter) getLimit() int {
	if l.learnedLimit == 0 {
		return l.ceiling
	}
	return min(l.ceiling, int(l.learnedLimit))
}

// hasSpareSlot reports whether an extra call would take a slot that no primary call needs.
func (l *concurrencyLimiter) hasSpareSlot() bool {
	return max(l.inFlightCount, l.ballotCount) < l.getLimit()
}

func (l *concurrencyLimiter) takeSlot(now time.Duration) {
	if l.inFlightCount++; l.inFlightCount == 1 {
		l.lastProgressTime = now
	}
}

func (l *concurrencyLimiter) releaseSlot(now time.Duration) {
	l.inFlightCount--
	l.grantRequests(now)
}

// requestSlot returns nil if it could take a slot at once.
func (l *concurrencyLimiter) requestSlot(now, priorityTime time.Duration) *slotRequest {
	if len(l.requests) == 0 && l.inFlightCount < l.getLimit() {
		l.takeSlot(now)
		return nil
	}
	request := &slotRequest{priorityTime: priorityTime, granted: make(chan struct{})}
	index := sort.Search(len(l.requests), func(index int) bool { return l.requests[index].priorityTime > priorityTime })
	l.requests = slices.Insert(l.requests, index, request)
	l.grantRequests(now)
	return request
}

// withdrawRequest releases the slot of request if it has been granted in the meantime.
func (l *concurrencyLimiter) withdrawRequest(now time.Duration, request *slotRequest) {
	if index := slices.Index(l.requests, request); index >= 0 {
		l.requests = slices.Delete(l.requests, index, index+1)
	} else {
		l.releaseSlot(now)
	}
}

func (l *concurrencyLimiter) grantRequests(now time.Duration) {
	for len(l.requests) > 0 && l.inFlightCount < l.getLimit() {
		l.takeSlot(now)
		close(l.requests[0].granted)
		l.requests = l.requests[1:]
	}
}

// recordRejection takes a rate-limit response to a call that still holds its slot.
func (l *concurrencyLimiter) recordRejection(now time.Duration) {
	l.learnedLimit, l.lastUseTime = float64(min(l.getLimit(), l.inFlightCount-1)), now
}

// getAllowance returns the time beyond the base latency after which a call is late.
func (l *concurrencyLimiter) getAllowance() time.Duration {
	return time.Duration(lateTimeoutShare * float64(max(l.timeout-l.baseLatency, l.timeout/8)))
}

func (l *concurrencyLimiter) isLate(latency time.Duration) bool {
	return latency > l.baseLatency+l.getAllowance()
}

func (l *concurrencyLimiter) getTargetLatency() time.Duration {
	return l.baseLatency + l.getAllowance()/2
}

// recordReply takes a served call that still holds its slot.
func (l *concurrencyLimiter) recordReply(now time.Duration, start callStart) {
	l.servedCount++
	l.lastProgressTime = now
	latency := now - start.time
	if !l.isBaseVerified && start.time >= l.reductionTime {
		l.isBaseVerified = true
		// A reply that is late even under the reduced limit shows a slower model, and not a queue.
		if l.servedCount == 1 {
			l.baseLatency = latency
		} else if l.isLate(latency) {
			l.baseLatency, l.learnedLimit = latency, 0
		}
	}
	l.baseLatency = min(l.baseLatency, latency)
	l.detectQueue(now, start.time)
	if l.wasLastReplyLate = l.isLate(latency); l.wasLastReplyLate {
		l.recordLateCall(now, start)
		return
	}
	l.lateCount = 0
	if latency < l.getTargetLatency() && l.isLimitInUse() {
		l.learnedLimit += limitIncrease
	}
}

// detectQueue takes the replies in the order of their starts, because the last replies to a burst are
// all slow even without a queue.
func (l *concurrencyLimiter) detectQueue(now, startTime time.Duration) {
	switch {
	case startTime <= l.unqueuedStartTime:
	case now-startTime < l.baseLatency+minQueueDelay:
		l.unqueuedStartTime, l.queuedCount = startTime, 0
	default:
		l.queuedCount++
	}
	if l.queuedCount >= minQueuedCount || len(l.requests) > 0 {
		l.queueEndTime = now + queueMemory
	}
}

func (l *concurrencyLimiter) isQueuing(now time.Duration) bool { return now < l.queueEndTime }

// recordCancellation takes a call that the node has ended. A queue can be so long that calls only
// time out, and the limit must then fall too, once for each such queue. Without any reply in the
// call's lifetime, the endpoint hangs.
func (l *concurrencyLimiter) recordCancellation(now time.Duration, start callStart) {
	if start.time >= l.reductionTime && l.servedCount > start.servedCount && l.isLate(now-start.time) {
		l.recordLateCall(now, start)
	}
}

// recordRecovery forgets the limit, because the rejections and timeouts of an outage do not describe
// the endpoint's capacity.
func (l *concurrencyLimiter) recordRecovery(now time.Duration) {
	l.learnedLimit, l.lateCount, l.reductionTime = 0, 0, now
}

// recordLateCall refines the limit with every call for as long as all calls are late.
func (l *concurrencyLimiter) recordLateCall(now time.Duration, start callStart) {
	if l.lateCount++; l.lateCount == 1 {
		l.firstLateTime, l.firstLateServedCount = now, l.servedCount
	}
	if l.lateCount < minLateCount || now-l.firstLateTime < minLateDuration {
		return
	}
	// The first rate is too low while calls time out, and the second just after the model has slowed.
	replyRate := max(
		float64(l.servedCount-l.firstLateServedCount)/(now-l.firstLateTime).Seconds(),
		float64(l.servedCount-start.servedCount)/(now-start.time).Seconds(),
	)
	limit := max(1, replyRate*l.getTargetLatency().Seconds())
	// The last replies to a burst are also all late, but few calls remain behind them.
	if l.learnedLimit != 0 || float64(l.ballotCount) > 2*limit {
		if l.isBaseVerified {
			l.isBaseVerified, l.reductionTime = false, now
		}
		l.learnedLimit, l.lastUseTime = limit, now
	}
}

func (l *concurrencyLimiter) isLimitInUse() bool {
	return l.learnedLimit != 0 && float64(l.inFlightCount) >= l.learnedLimit/2
}

// updateLimit applies the configured ceiling and the passage of time.
func (l *concurrencyLimiter) updateLimit(now time.Duration, ceiling int) {
	l.ceiling = ceiling
	if l.isLimitInUse() {
		l.lastUseTime = now
	} else if now-l.lastUseTime > limitLifetime {
		l.learnedLimit = 0
	}
	l.grantRequests(now)
}

// isSilent reports whether calls have been in flight for half the timeout without any reply.
func (l *concurrencyLimiter) isSilent(now time.Duration) bool {
	return l.inFlightCount > 0 && now-l.lastProgressTime > l.timeout/2
}
