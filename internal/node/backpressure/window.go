package backpressure

import (
	"cmp"
	"math"
	"sort"
	"time"
)

const (
	// A rate is measured over at least minRateInterval, because completions arrive in groups.
	minRateInterval = time.Second
	// historyResolution is the least time between two elements of windowEstimator.history.
	historyResolution = 20 * time.Millisecond
	// meanSampleCount is the number of recent completions that a moving average represents.
	meanSampleCount = 32
)

// windowEstimator measures the rate at which one stage completes ballots. By Little's law, that rate times
// a target latency is the window: the number of ballots that the stage may hold.
//
// Each completion gives a sample, which is the rate during its own latency. The estimate is the highest
// sample of two periods, because a low sample usually reflects a low demand. A period lasts until a ballot
// that began in it completes, so a stage that becomes slower keeps its estimate until it can give a new one.
type windowEstimator struct {
	timeout time.Duration

	completedCount int
	// history covers the last timeout, in ascending order.
	history     []historyPoint
	meanLatency time.Duration

	rate, previousRate                  float64
	periodStartTime, lastCompletionTime time.Duration
	// The stage counts as queuing until queueEndTime.
	queueEndTime time.Duration
}

// historyPoint says that completedCount ballots had completed before time, and that the next had begun at startTime.
type historyPoint struct {
	time, startTime time.Duration
	completedCount  int
}

func (w *windowEstimator) recordCompletion(now, latency, minInterval time.Duration) {
	if len(w.history) == 0 || now-w.history[len(w.history)-1].time >= historyResolution {
		w.history = append(w.history[w.searchHistory(now-w.timeout):], historyPoint{now, now - latency, w.completedCount})
	}
	w.completedCount++
	latency = min(latency, w.timeout)
	weight := max(1/float64(min(w.completedCount, meanSampleCount)), min(1, float64(now-w.lastCompletionTime)/float64(w.timeout/5)))
	w.meanLatency += time.Duration(weight * float64(latency-w.meanLatency))
	switch {
	case !w.hasEstimate(now) || latency > cmp.Or(2*minInterval, w.timeout*9/10):
		// A ballot that has nearly timed out, or has queued for twice minInterval, refutes the earlier samples.
		w.previousRate, w.rate, w.periodStartTime = 0, 0, now
	case now-w.periodStartTime >= max(latency, w.timeout/5):
		w.previousRate, w.rate, w.periodStartTime = w.rate, 0, now
	}
	count, seconds := w.measureInterval(now, latency, max(w.meanLatency, minRateInterval, minInterval))
	w.rate, w.lastCompletionTime = max(w.rate, count/seconds), now
	// The first completions of a burst show a higher rate over their own latency. So does chance, which
	// three standard deviations cover.
	count, seconds = w.measureInterval(now, latency, max(minRateInterval/2, minInterval))
	w.rate = max(w.rate, (count-3*math.Sqrt(count))/seconds)
}

// measureInterval counts the completions during the latency of the last one, or during minInterval. One commit
// can execute the votes of many seconds, so the time in which those ballots began counts if it is longer.
func (w *windowEstimator) measureInterval(now, latency, minInterval time.Duration) (count, seconds float64) {
	interval := max(latency, minInterval)
	first := w.history[w.searchHistory(now-interval)]
	return float64(w.completedCount - first.completedCount), max(interval, now-latency-first.startTime).Seconds()
}

func (w *windowEstimator) countCompletionsAfter(startTime time.Duration) int {
	if index := w.searchHistory(startTime); index < len(w.history) {
		return w.completedCount - w.history[index].completedCount
	}
	return 0
}

// searchHistory returns the index of the first point after startTime.
func (w *windowEstimator) searchHistory(startTime time.Duration) int {
	return sort.Search(len(w.history), func(index int) bool { return w.history[index].time > startTime })
}

func (w *windowEstimator) hasEstimate(now time.Duration) bool {
	return w.rate > 0 && now-w.lastCompletionTime < w.timeout
}

// computeWindow returns the number of ballots that the stage completes in targetLatency, or 0 without an estimate.
func (w *windowEstimator) computeWindow(now, targetLatency time.Duration) int {
	if !w.hasEstimate(now) {
		return 0
	}
	return int(math.Ceil(max(w.rate, w.previousRate) * targetLatency.Seconds()))
}

// baseLatencyEstimator tracks the latency of a model without queuing. That is the lowest latency so far,
// unless a higher one has persisted while the calls in flight fell. A queue would have shrunk with them.
type baseLatencyEstimator struct {
	latency time.Duration
	// lateCount replies in a row have exceeded the target, the fastest of them with minLateLatency. mean is
	// their moving average, and peak its value at the highest call count.
	lateCount      int
	minLateLatency time.Duration
	mean, peak     struct{ callCount, seconds float64 }
}

// recordReply takes the number of calls that were in flight at the start of the reply's call.
// The latency rises only after minLateCount consecutive replies have exceeded targetLatency.
func (b *baseLatencyEstimator) recordReply(latency, targetLatency time.Duration, callCount, minLateCount int) {
	if b.latency == 0 || latency < b.latency {
		b.latency = max(latency, time.Nanosecond)
	}
	if latency <= targetLatency {
		*b = baseLatencyEstimator{latency: b.latency}
		return
	}
	b.lateCount++
	b.minLateLatency = min(latency, cmp.Or(b.minLateLatency, latency))
	weight := 1 / float64(min(b.lateCount, meanSampleCount))
	b.mean.callCount += weight * (float64(callCount) - b.mean.callCount)
	b.mean.seconds += weight * (latency.Seconds() - b.mean.seconds)
	if b.mean.callCount >= b.peak.callCount {
		b.peak = b.mean
	} else if b.lateCount >= minLateCount && b.mean.callCount <= 0.75*b.peak.callCount && b.mean.seconds >= 0.95*b.peak.seconds {
		*b = baseLatencyEstimator{latency: b.minLateLatency}
	}
}
