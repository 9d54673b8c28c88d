package voter

import (
	"slices"
	"sort"
	"time"
)

const (
	// A reply is late if its latency exceeds the base latency by lateTimeoutShare of the timeout.
	lateTimeoutShare = 0.4
	// The endpoint has a standing queue once every reply has been late for minLateDuration.
	minLateDuration = 2 * time.Second
	minLateCount    = 3
	// limitIncrease is the growth of a limit in use for each prompt reply: a quarter per round trip.
	limitIncrease = 0.25
	// A limit that has not been in use for limitLifetime is forgotten, because the endpoint may
	// have grown, and nothing else would show that.
	limitLifetime = 10 * time.Minute
	// maxBacklogDuration bounds the time for which one backlog stops the timers.
	maxBacklogDuration = 2 * time.Minute
)

// slotRequest is a first call that waits for the limit.
type slotRequest struct {
	ballotStartTime time.Duration
	granted         chan struct{}
}

// concurrencyLimiter adapts the number of calls in flight to the endpoint, as TCP adapts its window
// to a link. It starts at the ceiling, because a burst must not wait for an endpoint that could
// serve it at once. An endpoint shows its capacity in one of two ways:
//
//   - It rejects a call. The limit becomes the number of calls that it has accepted.
//   - It queues calls, so that all replies are late. By Little's law, the limit becomes the rate of
//     these replies times the latency to aim for.
//
// The limit grows again while it is in use and replies are prompt.
type concurrencyLimiter struct {
	timeout time.Duration
	ceiling int
	// learnedLimit is 0 while only the ceiling applies.
	learnedLimit float64
	lastUseTime  time.Duration

	inFlightCount int
	// ballotCount is the number of first ballots that are queued, in flight or in a back-off.
	ballotCount int
	// requests is sorted by ballotStartTime.
	requests []*slotRequest

	servedCount int
	// lastProgressTime is the time of the last reply, or of the first call after an idle period.
	lastProgressTime time.Duration

	// baseLatency is the latency without queuing. isBaseVerified is false until a call that
	// started after reductionTime, and therefore met no long queue, has been served.
	baseLatency    time.Duration
	isBaseVerified bool
	reductionTime  time.Duration
	// The last lateCount replies were all late, the first of them at firstLateTime.
	lateCount     int
	firstLateTime time.Duration

	hasBacklog       bool
	backlogStartTime time.Duration
}

func (l *concurrencyLimiter) getLimit() int {
	if l.learnedLimit == 0 {
		return l.ceiling
	}
	return min(l.ceiling, int(l.learnedLimit))
}

// hasSpareSlot reports whether an extra call would take a slot that no first call needs.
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

func (l *concurrencyLimiter) requestSlot(now, ballotStartTime time.Duration) *slotRequest {
	request := &slotRequest{ballotStartTime: ballotStartTime, granted: make(chan struct{})}
	index := sort.Search(len(l.requests), func(index int) bool { return l.requests[index].ballotStartTime > ballotStartTime })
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

// recordReply takes a served call that started at startTime and still holds its slot.
func (l *concurrencyLimiter) recordReply(now, startTime time.Duration) {
	l.servedCount++
	l.lastProgressTime = now
	latency, allowance := now-startTime, time.Duration(lateTimeoutShare*float64(l.timeout))
	if !l.isBaseVerified && startTime >= l.reductionTime {
		l.isBaseVerified = true
		// A reply that is late even under the reduced limit shows a slower model, and not a queue.
		if l.servedCount == 1 {
			l.baseLatency = latency
		} else if latency > l.baseLatency+allowance {
			l.baseLatency, l.learnedLimit = latency, 0
		}
	}
	l.baseLatency = min(l.baseLatency, latency)
	targetLatency := l.baseLatency + allowance/2
	if latency > l.baseLatency+allowance {
		l.recordLateReply(now, targetLatency)
		return
	}
	l.lateCount = 0
	if latency < targetLatency && l.isLimitInUse() {
		l.learnedLimit += limitIncrease
	}
}

// recordLateReply refines the limit with every reply for as long as all replies are late.
func (l *concurrencyLimiter) recordLateReply(now, targetLatency time.Duration) {
	if l.lateCount++; l.lateCount == 1 {
		l.firstLateTime = now
	}
	if l.lateCount < minLateCount || now-l.firstLateTime < minLateDuration {
		return
	}
	limit := max(1, float64(l.lateCount-1)*float64(targetLatency)/float64(now-l.firstLateTime))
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
	if limit := l.getLimit(); l.ballotCount <= limit {
		l.hasBacklog = false
	} else if !l.hasBacklog && l.learnedLimit != 0 && l.ballotCount > 2*limit {
		l.hasBacklog, l.backlogStartTime = true, now
	}
	l.grantRequests(now)
}

// isBacklogged reports whether the endpoint is working off far more ballots than the limit admits.
func (l *concurrencyLimiter) isBacklogged(now time.Duration) bool {
	return l.hasBacklog && now-l.backlogStartTime < maxBacklogDuration && !l.isSilent(now)
}

// isSilent reports whether calls have been in flight for half the timeout without any reply.
func (l *concurrencyLimiter) isSilent(now time.Duration) bool {
	return l.inFlightCount > 0 && now-l.lastProgressTime > l.timeout/2
}
