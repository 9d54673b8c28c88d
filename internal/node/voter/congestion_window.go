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
)

// congestionWindow bounds the calls at a server that queues them and rejects none. By Little's law, the rate of replies times the
// latency without a queue is the number of its slots. The window is at least twice that, so it grows until the rate does not.
//
// Late replies alone may come from a slower model, which must cause no refusal. The window therefore applies to
// live claims only in a congestion, in which the backlog grows too.
type congestionWindow struct {
	replies backpressure.Meter
	// latency covers all replies, and baseLatency those with permit.isBaseline. Both are in seconds.
	latency, baseLatency             movingMean
	lastReplyTime, congestionEndTime time.Duration
	// lastReplyStartTime is the latest start of a call that has succeeded.
	lastReplyStartTime time.Duration
	// timelyCallCount calls were in flight when the replies became late, at timelyRate a second. Live calls alone have kept them so since lateStartTime.
	timelyCallCount int
	timelyRate      float64
	lateStartTime   time.Duration
}

// computeTargetLatency returns the seconds from which a reply is late.
func (w *congestionWindow) computeTargetLatency() float64 {
	return w.baseLatency.value + max(w.baseLatency.value, minEndpointQueueSeconds)
}

func (w *congestionWindow) computeSize(now time.Duration) int {
	return max(minWindowSize, int(w.replies.GetRate(now)*w.computeTargetLatency()))
}

// isDraining reports whether replies arrive, and even the latest call among them has queued.
func (w *congestionWindow) isDraining(now time.Duration) bool {
	return w.latency.sampleCount > 0 && now-w.lastReplyTime < maxReplyGap && (w.lastReplyTime-w.lastReplyStartTime).Seconds() > w.computeTargetLatency()
}

func (w *congestionWindow) isCongested(now time.Duration) bool { return now < w.congestionEndTime }

// isBaseline reports whether a call beside callCount others meets at most a short queue.
func (w *congestionWindow) isBaseline(now time.Duration, callCount int) bool {
	return float64(callCount) < min(minWindowSize, minBaselineCount+w.replies.GetRate(now)*w.baseLatency.value)
}

// recordReply takes the number of other calls in flight, and of those that are not live.
func (w *congestionWindow) recordReply(now time.Duration, call permit, callCount, backgroundCount int) {
	wasLate := w.latency.value > w.computeTargetLatency()
	seconds := max(time.Microsecond, now-call.startTime).Seconds()
	if w.latency.addSample(seconds); call.isBaseline || w.baseLatency.sampleCount == 0 {
		w.baseLatency.addSample(seconds)
	}
	w.replies.Horizon, w.lastReplyTime = max(minReplyHorizon, convertSeconds(w.baseLatency.value/2)), now
	w.replies.AddEvents(now, 1)
	w.lastReplyStartTime = max(w.lastReplyStartTime, call.startTime)
	isLate := w.latency.value > w.computeTargetLatency()
	if !wasLate {
		w.timelyCallCount, w.timelyRate = callCount, w.replies.GetRate(now)
	}
	// The backlog of a slow model also grows after a rise of the load, but its rate of replies then grows faster.
	hasBacklogGrown := float64(callCount) > backlogGrowthFactor*float64(w.timelyCallCount)*max(1, w.replies.GetRate(now)/w.timelyRate)+minWindowSize
	if w.isCongested(now) && callCount+1 >= w.computeSize(now) || isLate && hasBacklogGrown {
		w.congestionEndTime = now + learnedLimitLifetime
	}
	if !isLate || w.isCongested(now) || backgroundCount > minWindowSize {
		w.lateStartTime = now
	} else if now-w.lateStartTime > minSlowdownDuration+convertSeconds(w.latency.value) {
		w.baseLatency = w.latency
	}
}
