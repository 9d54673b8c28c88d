package voter

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// A call is late once it has used lateTimeoutShare of the time between the base latency and the timeout.
	lateTimeoutShare = 0.4
	// A queue at the endpoint shows when minQueuedCount calls in a row exceed the base latency by minQueueDelay.
	// It counts for queueHoldDuration, so that the last calls in it are served by then.
	minQueueDelay     = 1500 * time.Millisecond
	minQueuedCount    = 32
	queueHoldDuration = 10 * time.Second
	// A lasting delay is a queue if at least maxLateShare of the replies are late.
	maxLateShare = 0.05
	// Rate-limit responses show a limit once minRejectedBallotCount more ballots have had one than have been
	// served. Fewer may be caused by the claims themselves.
	minRejectedBallotCount = 4
	// limitIncrease is the growth of the limit for each reply: a quarter per round trip.
	limitIncrease = 0.25
	// limitLifetime is the time without a rate-limit response after which the limit doubles at each update,
	// until no call waits for it.
	limitLifetime = 10 * time.Second
)

// slotRequest is a primary call that waits for the limit. The earliest priorityTime is served first.
type slotRequest struct {
	priorityTime time.Duration
	granted      chan struct{}
}

// concurrencyLimiter keeps the calls in flight within the configured ceiling, and within the number that a
// rate-limiting endpoint accepts. It refuses no claim: the calls beyond the limit wait in order, and the
// admission controller sees only the resulting rate of replies.
type concurrencyLimiter struct {
	timeout time.Duration
	ceiling int
	// learnedLimit is 0 while only the ceiling applies.
	learnedLimit float64
	// A learned limit falls by at most a quarter and a few calls between two replies. The return of many claims frees their
	// slots at once, and a limit on the rate of calls then rejects new ones although few are in flight.
	limitAtLastReply    float64
	lastRejectionTime   time.Duration
	rejectedBallotCount int
	// Until confirmationEndTime, rate limits are known to depend on the load and not on the claim, because
	// the endpoint has served a ballot that it had rejected.
	confirmationEndTime time.Duration

	inFlightCount int
	// callStartTimes holds the start of each call in flight, in ascending order.
	callStartTimes []time.Duration
	// hasProbeSlot allows one call beyond the limit. See updateProbeSlot.
	hasProbeSlot bool
	// canceledCount estimates the canceled calls on which a server that ignores cancellation still works.
	canceledCount  float64
	lastUpdateTime time.Duration
	// ballotCount is the number of ballots that are queued, in flight or in a back-off.
	ballotCount int
	// requests is sorted by priorityTime.
	requests []*slotRequest

	// Of the startedCount calls, the first dequeuedCount started no later than a call that has been served.
	startedCount, dequeuedCount int
	servedCount                 int
	// servedStartTime is the latest start of a call that has been served.
	servedStartTime time.Duration
	// lastProgressTime is the time of the last reply, or of the first call after an idle period.
	lastProgressTime time.Duration
	// baseLatency is the lowest latency so far.
	baseLatency      time.Duration
	wasLastReplyLate bool
	// queuedCount calls that started after unqueuedStartTime have all had a delay.
	queuedCount                     int
	unqueuedStartTime, queueEndTime time.Duration
	delayed                         delayedReplies
}

// delayedReplies describes the consecutive replies since startTime that exceeded the base latency.
type delayedReplies struct {
	startTime, minLatency time.Duration
	replyCount, lateCount int
}

func (l *concurrencyLimiter) getLimit() int {
	return min(l.ceiling, cmp.Or(int(l.learnedLimit), l.ceiling))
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
	if len(l.requests) == 0 && l.inFlightCount < l.getSlotCount() {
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
	for len(l.requests) > 0 && l.inFlightCount < l.getSlotCount() {
		l.takeSlot(now)
		close(l.requests[0].granted)
		l.requests = l.requests[1:]
	}
}

// grantBeyondLearnedLimit grants request if it still waits and the ceiling allows another call.
func (l *concurrencyLimiter) grantBeyondLearnedLimit(now time.Duration, request *slotRequest) {
	if index := slices.Index(l.requests, request); index >= 0 && l.inFlightCount < l.ceiling {
		l.requests = slices.Delete(l.requests, index, index+1)
		l.takeSlot(now)
		close(request.granted)
	}
}

// recordRejection takes a rate-limit response to a call that still holds its slot. If
// the node's other calls are the likely cause, the limit becomes the number of those calls. A further
// call for the same claim never establishes a limit, and lowers only a confirmed one, if it took the last slot.
func (l *concurrencyLimiter) recordRejection(now time.Duration, isFurtherCall bool) {
	if !isFurtherCall {
		l.rejectedBallotCount = min(l.rejectedBallotCount+1, minRejectedBallotCount)
	} else if now >= l.confirmationEndTime {
		return
	}
	isAtLimit := l.learnedLimit != 0 && l.inFlightCount >= l.getLimit()
	if l.inFlightCount == 1 || !isAtLimit && (isFurtherCall || l.rejectedBallotCount < minRejectedBallotCount) {
		return
	}
	l.learnedLimit, l.lastRejectionTime = min(float64(l.getLimit()), max(float64(l.inFlightCount-1), l.limitAtLastReply*3/4-minRejectedBallotCount)), now
}

// recordReply takes a served call that still holds its slot.
func (l *concurrencyLimiter) recordReply(now, startTime time.Duration) {
	latency := now - startTime
	l.servedStartTime = max(l.servedStartTime, startTime)
	if l.servedCount++; l.servedCount == 1 || latency < l.baseLatency {
		l.baseLatency = latency
	}
	l.lastProgressTime, l.rejectedBallotCount = now, max(0, l.rejectedBallotCount-1)
	l.wasLastReplyLate = float64(latency-l.baseLatency) > lateTimeoutShare*float64(max(l.timeout-l.baseLatency, l.timeout/8))
	if l.learnedLimit != 0 {
		l.learnedLimit += limitIncrease
	}
	l.limitAtLastReply = l.learnedLimit
	l.detectQueue(now, startTime)
}

// detectQueue takes the replies in the order of their starts, because the last replies to a burst are
// all slow even without a queue.
func (l *concurrencyLimiter) detectQueue(now, startTime time.Duration) {
	switch {
	case startTime <= l.unqueuedStartTime:
	case now-startTime < l.baseLatency+minQueueDelay:
		l.unqueuedStartTime, l.queuedCount, l.delayed = startTime, 0, delayedReplies{}
	default:
		l.queuedCount++
		l.reviseBaseLatency(now, now-startTime)
	}
	if l.queuedCount >= minQueuedCount || len(l.requests) > 0 {
		l.queueEndTime = now + queueHoldDuration
	}
}

// reviseBaseLatency adopts a delay that has lasted for a whole timeout and has made hardly any reply late.
// The base latency may come from one unusually fast reply, or from a model that has been replaced.
func (l *concurrencyLimiter) reviseBaseLatency(now, latency time.Duration) {
	d := &l.delayed
	if d.replyCount++; d.replyCount == 1 {
		d.startTime, d.minLatency = now, latency
	}
	if d.minLatency = min(d.minLatency, latency); l.wasLastReplyLate {
		d.lateCount++
	}
	if now-d.startTime < l.timeout {
		return
	}
	if l.queuedCount >= minQueuedCount && float64(d.lateCount) < maxLateShare*float64(d.replyCount) {
		l.baseLatency = d.minLatency
	}
	*d = delayedReplies{}
}

func (l *concurrencyLimiter) isQueuing(now time.Duration) bool { return now < l.queueEndTime }

// resetLimit forgets the limit, because the rejections of an outage do not describe the endpoint's capacity.
func (l *concurrencyLimiter) resetLimit() { l.learnedLimit, l.rejectedBallotCount = 0, 0 }

// updateLimit applies the configured ceiling and the passage of time. A canceled call is assumed to run for
// another fifth of the timeout.
func (l *concurrencyLimiter) updateLimit(now time.Duration, ceiling int) {
	l.canceledCount *= math.Exp(-5 * float64(now-l.lastUpdateTime) / float64(l.timeout))
	l.ceiling, l.lastUpdateTime = ceiling, now
	if now-l.lastRejectionTime > limitLifetime {
		// If all queued calls started at once, the endpoint would accept a random few instead of the oldest.
		if l.learnedLimit *= 2; len(l.requests) == 0 || l.getLimit() == ceiling {
			l.learnedLimit = 0
		}
	}
	l.grantRequests(now)
}

// isSilent reports whether calls have been in flight for half the timeout without any reply.
func (l *concurrencyLimiter) isSilent(now time.Duration) bool {
	return l.inFlightCount > 0 && now-l.lastProgressTime > l.timeout/2
}

// estimateCallCount includes the ballots that need a slot, and canceled calls, because some servers finish them.
func (l *concurrencyLimiter) estimateCallCount() int {
	return max(l.inFlightCount, l.ballotCount) + int(math.Round(l.canceledCount))
}

// hasSpareCapacity reports whether a racing call may start. Those use only half of the slots, because
// new claims arrive while they run. It requires e.mutex.
func (e *ModelEvaluator) hasSpareCapacity() bool {
	l := &e.limiter
	callCount := l.estimateCallCount()
	// The admission window follows the rate of ballots, which understates a large endpoint. It therefore
	// bounds only the calls that may still be in the endpoint's queue.
	maxQueuedCount := min(callCount, l.startedCount-l.dequeuedCount)
	// The more consecutive replies were slow, the likelier it is that those calls are queued.
	maxQueuedCount += maxQueuedCount * l.queuedCount * l.queuedCount / minQueuedCount
	return callCount < (l.getLimit()+1)/2 && l.queuedCount < minQueuedCount && !e.outage.isConfirmed() &&
		(e.config.GetAdmission == nil || maxQueuedCount < e.config.GetAdmission().ExtraCallLimit)
}
