package voter

import (
	"time"

	"github.com/lorvane/quorate/internal/node/backpressure"
)

const (
	minWindowSize, minBaselineCount = 16, 4
	// Calls may queue at the endpoint for one base latency, and for at least minEndpointQueueSeconds.
	minEndpointQueueSeconds = 4.0
	minReplyHorizon         = 2 * time.Second
	// A congestion begins once the calls in flight have grown by backlogGrowthFactor while the replies were late.
	backlogGrowthFactor = 1.5
	// Replies that stay late for minSlowdownDuration without such growth come from a slower model.
	minSlowdownDuration = 2 * time.Minute
	// An endpoint that has not replied for maxReplyGap hangs, and has no queue that drains.
	maxReplyGap = 20 * time.Second
	// A queue keeps its throughput while it drains. If both the calls in flight and the throughput have
	// fallen by slowdownFactor for minSlowReplyCount late replies, the model has become slower.
	slowdownFactor, minSlowReplyCount = 2, 24
)

// congestionWindow bounds the calls at a server that queues them and rejects none. By Little's law, the rate of replies times the
// latency without a queue is the number of its slots. The window is at least twice that, so it grows until the rate does not.
//
// Late replies alone may come from a slower model, which must cause no refusal. The window therefore applies to
// live claims only in a congestion, in which the backlog grows too.
type congestionWindow struct {
	replies    backpressure.Meter
	replyCount int
	// latency covers all replies, and baseLatency those that met no queue. Both are in seconds.
	latency, baseLatency             movingMean
	lastReplyTime, congestionEndTime time.Duration
	// lastReplyStartTime is the latest start of a call that has succeeded.
	lastReplyStartTime time.Duration
	// timelyCallCount calls were in flight when the replies became late, at timelyRate a second. Live calls alone have kept them so since lateStartTime.
	timelyCallCount int
	timelyRate      float64
	lateStartTime   time.Duration
	// The calls in flight had their peak in this congestion at peakCallCount, with a latency of peakLatency.
	// slowReplyCount is the excess of the recent replies that suggest a slower model over the others.
	peakCallCount, slowReplyCount int
	peakLatency                   float64
	detector                      queueDetector
}

// computeTargetLatency returns the seconds from which a reply is late.
func (w *congestionWindow) computeTargetLatency() float64 {
	return w.baseLatency.value + max(w.baseLatency.value, minEndpointQueueSeconds)
}

func (w *congestionWindow) computeSize(now time.Duration) int {
	return max(minWindowSize, int(w.replies.GetRate(now)*w.computeTargetLatency()))
}

// isLate reports whether the last replies were late, and so was the latest answered call. The first condition
// does not suffice, because the last replies of any batch are its slowest.
func (w *congestionWindow) isLate() bool {
	return min(w.latency.value, (w.lastReplyTime-w.lastReplyStartTime).Seconds()) > w.computeTargetLatency()
}

func (w *congestionWindow) isDraining(now time.Duration) bool {
	return w.isLate() && now-w.lastReplyTime < maxReplyGap
}

func (w *congestionWindow) isCongested(now time.Duration) bool { return now < w.congestionEndTime }

// isBaseline reports whether an answered call has met at most a short queue. Few calls in flight at its
// start do not suffice, because the requests of a burst arrive in any order.
func (w *congestionWindow) isBaseline(now time.Duration, call permit) bool {
	maxCallCount := min(minWindowSize, minBaselineCount+int(w.replies.GetRate(now)*w.baseLatency.value))
	return w.replyCount == 0 || call.callCount < maxCallCount && w.replyCount-call.replyCount < call.callCount+minBaselineCount
}

// detectSlowdown ends a congestion in which a smaller window has not lowered the latency.
// It takes the latency of a reply, and the larger number of calls in flight at its start and its end.
func (w *congestionWindow) detectSlowdown(now time.Duration, seconds float64, callCount int) {
	if !w.isCongested(now) || callCount >= w.peakCallCount {
		w.peakCallCount, w.peakLatency = callCount, seconds
	}
	// Little's law gives a throughput that the bunching of replies does not distort.
	isSlow := slowdownFactor*callCount < w.peakCallCount && slowdownFactor*float64(callCount)/seconds < min(w.timelyRate, float64(w.peakCallCount)/w.peakLatency)
	if isSlow && w.isCongested(now) && w.isLate() {
		w.slowReplyCount++
	} else {
		w.slowReplyCount = max(0, w.slowReplyCount-1)
	}
	if w.slowReplyCount > minSlowReplyCount {
		w.baseLatency, w.congestionEndTime, w.slowReplyCount = w.latency, 0, 0
	}
}

// recordReply takes the number of other calls in flight, and of those that are not live.
func (w *congestionWindow) recordReply(now time.Duration, call permit, callCount, backgroundCount int) {
	wasLate, elapsed := w.isLate(), now-w.lastReplyTime
	seconds := max(time.Microsecond, now-call.startTime).Seconds()
	if w.latency.addSample(seconds); w.isBaseline(now, call) {
		w.baseLatency.addSample(seconds)
	}
	w.replies.Horizon, w.lastReplyTime = max(minReplyHorizon, convertSeconds(w.baseLatency.value/2)), now
	w.replies.AddEvents(now, 1)
	w.replyCount++
	w.lastReplyStartTime = max(w.lastReplyStartTime, call.startTime)
	w.detectSlowdown(now, seconds, max(call.callCount, callCount))
	isLate := w.isLate()
	if !wasLate {
		w.timelyCallCount, w.timelyRate = callCount, w.replies.GetRate(now)
	}
	// The backlog of a slow model also grows after a rise of the load, but its rate of replies then grows faster.
	hasBacklogGrown := float64(callCount) > backlogGrowthFactor*float64(w.timelyCallCount)*max(1, w.replies.GetRate(now)/w.timelyRate)+minWindowSize
	if w.isCongested(now) && callCount+1 >= w.computeSize(now) || isLate && hasBacklogGrown {
		w.congestionEndTime = now + learnedLimitLifetime
	}
	if seconds <= w.computeTargetLatency() && call.callCount > 2*w.computeSize(now) {
		w.congestionEndTime = 0 // The calls before this one have not delayed it.
	}
	if w.detector.recordReply(w, elapsed, call, callCount) {
		w.congestionEndTime = now + learnedLimitLifetime
	}
	if !isLate || w.isCongested(now) || backgroundCount > minWindowSize {
		w.lateStartTime = now
	} else if now-w.lateStartTime > minSlowdownDuration+convertSeconds(w.latency.value) {
		w.baseLatency = w.latency
	}
}
