package voter

import (
	"time"

	"github.com/lorvane/quorate/internal/node/backpressure"
)

const (
	minWindowSize = 16
	// Calls may queue at the endpoint for one base latency, and for at least minEndpointQueueSeconds.
	minEndpointQueueSeconds = 4.0
	minReplyHorizon         = 2 * time.Second
	// A congestion begins once the calls in flight have grown by backlogGrowthFactor while the replies were late.
	backlogGrowthFactor = 1.5
	// Replies that stay late for minSlowdownDuration without such growth come from a slower model.
	minSlowdownDuration = 2 * time.Minute
	// An endpoint that has not replied for maxReplyGap hangs, and has no queue that drains.
	maxReplyGap = 10 * time.Second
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
	// timelyCallCount calls were in flight when the replies became late. Live calls alone have kept them so since lateStartTime.
	timelyCallCount int
	lateStartTime   time.Duration
}

// computeTargetLatency returns the seconds from which a reply is late.
func (w *congestionWindow) computeTargetLatency() float64 {
	return w.baseLatency.value + max(w.baseLatency.value, minEndpointQueueSeconds)
}

func (w *congestionWindow) computeSize(now time.Duration) int {
	return max(minWindowSize, int(w.replies.GetRate(now)*w.computeTargetLatency()))
}

func (w *congestionWindow) isCongested(now time.Duration) bool { return now < w.congestionEndTime }

// estimateQueueSeconds returns the time for which calls wait at the endpoint.
func (w *congestionWindow) estimateQueueSeconds(now time.Duration) float64 {
	if w.latency.value <= w.computeTargetLatency() || now-w.lastReplyTime >= maxReplyGap {
		return 0
	}
	return w.latency.value - w.baseLatency.value
}

// recordReply takes the number of other calls in flight, and of those that are not live.
func (w *congestionWindow) recordReply(now time.Duration, call permit, callCount, backgroundCount int) {
	wasLate := w.latency.value > w.computeTargetLatency()
	seconds := max(time.Microsecond, now-call.startTime).Seconds()
	if w.latency.addSample(seconds); call.isBaseline {
		w.baseLatency.addSample(seconds)
	}
	w.replies.Horizon, w.lastReplyTime = max(minReplyHorizon, convertSeconds(w.baseLatency.value/2)), now
	w.replies.AddEvents(now, 1)
	isLate := w.latency.value > w.computeTargetLatency()
	if !wasLate {
		w.timelyCallCount = callCount
	}
	if w.isCongested(now) && callCount+1 >= w.computeSize(now) || isLate && float64(callCount) > backlogGrowthFactor*float64(w.timelyCallCount)+minWindowSize {
		w.congestionEndTime = now + learnedLimitLifetime
	}
	if !isLate || w.isCongested(now) || backgroundCount > minWindowSize {
		w.lateStartTime = now
	} else if now-w.lateStartTime > minSlowdownDuration+convertSeconds(w.latency.value) {
		w.baseLatency = w.latency
	}
}
