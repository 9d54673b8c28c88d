package voter

import (
	"math"
	"time"

	"github.com/lorvane/quorate/internal/node/backpressure"
)

const (
	// The load exceeds the proven capacity if calls start at overloadFactor times the highest rate of replies, which decays in peakRateHorizon.
	overloadFactor, peakRateHorizon = 2, 10 * time.Minute
	// The lag shows a queue once it has grown by minLagGrowth, over minLagSampleCount replies, to baseLagFactor base latencies.
	minLagGrowth, minLagSampleCount, baseLagFactor = 2 * time.Second, 8, 1.25
	// One reply adds at most maxLagStep to that growth, because longer claims raise the lag in a single step, and a queue in many.
	maxLagStep = minLagGrowth / 4
	// A lag that starts above maxInitialLag varies by more than minLagGrowth without a queue.
	maxInitialLag = 4 * time.Second
)

// queueDetector notices a server's queue before its replies are late, by when a steep overload has queued over 30 s of calls.
//
// The lag is the age of the latest call that has a reply. After a rise of the load, a server without a limit keeps its lag,
// and one that serves its calls in order does not. A slowdown raises the lag too, but not the load.
type queueDetector struct {
	// startCount calls have started, of which the first passedCount end with the latest one that has a reply.
	startCount, passedCount int
	peakRate                float64
	// minLag and sampleCount cover the consecutive replies at which the load has exceeded the proven capacity.
	minLag      time.Duration
	sampleCount int
	// lagGrowth sums the changes of the lag since minLag, up to lastLag, at the replies that raised passedCount.
	lagGrowth, lastLag time.Duration
	// starts measures the load, which last exceeded the proven capacity at surgeTime.
	starts    backpressure.Meter
	surgeTime time.Duration
	// isQueueExcluded is true if the latest call that has a reply was timely, and the load has stayed within the proven capacity since its start.
	isQueueExcluded bool
}

// recordStart returns the number of earlier calls.
func (d *queueDetector) recordStart(now time.Duration) (startCount int) {
	d.starts.Horizon = minReplyHorizon
	if d.starts.AddEvents(now, 1); d.starts.GetCount(now) > minWindowSize+overloadFactor*d.peakRate*minReplyHorizon.Seconds() {
		d.surgeTime, d.isQueueExcluded = now, false
	}
	d.startCount++
	return d.startCount - 1
}

// recordReply must follow the update of w for a reply to call, which is the first since elapsed. callCount others are in flight.
func (d *queueDetector) recordReply(w *congestionWindow, elapsed time.Duration, call permit, callCount int) (hasQueue bool) {
	lag := w.lastReplyTime - w.lastReplyStartTime
	if call.startCount >= d.passedCount {
		d.passedCount = call.startCount + 1
		d.lagGrowth, d.lastLag = max(0, d.lagGrowth+min(lag-d.lastLag, maxLagStep)), lag
		d.isQueueExcluded = call.startTime > d.surgeTime && lag.Seconds() <= w.computeTargetLatency() && !w.isCongested(w.lastReplyTime)
	}
	d.peakRate = max(w.replies.GetRate(w.lastReplyTime), d.peakRate*math.Exp(-elapsed.Seconds()/peakRateHorizon.Seconds()))
	if laterCount := min(callCount, d.startCount-d.passedCount); float64(laterCount) <= minWindowSize+overloadFactor*d.peakRate*lag.Seconds() {
		d.sampleCount = 0
		return false
	}
	if d.sampleCount++; d.sampleCount == 1 || lag < d.minLag {
		d.minLag, d.lastLag, d.lagGrowth = lag, lag, 0
	}
	return d.sampleCount >= minLagSampleCount && d.minLag <= maxInitialLag && d.lagGrowth > minLagGrowth && lag.Seconds() > baseLagFactor*w.baseLatency.value
}
