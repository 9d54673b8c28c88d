package voter

import "time"

const (
	// drainTime is the time in which the endpoint must serve all admitted claims. The rest of the 30 s
	// of promise 5 covers the client's hold, the last call's latency and the error of the estimate.
	drainTime = 16 * time.Second
	// A reply within unqueuedLatencyShare of the median latency cannot have waited in a long queue.
	unqueuedLatencyShare = 0.35
	// Fewer than minUnqueuedCount such replies prove nothing, because the calls of a burst may reach
	// the endpoint out of order, and a late one then takes a slot that earlier ones did not get.
	minUnqueuedCount = 5
)

// callStart is the state of the endpoint at the start of a call.
type callStart struct{ inFlightCount, servedCount int }

// throughputEstimator tracks how many calls the endpoint has been shown to serve within drainTime.
// An admission cannot be undone, so clients send no more than that.
type throughputEstimator struct {
	// provenCount is a maximum, because a low rate of replies usually reflects a low demand.
	provenCount float64
	// unqueuedCount replies since firstUnqueuedTime have shown more than the limit, up to candidateCount.
	unqueuedCount     int
	firstUnqueuedTime time.Duration
	candidateCount    float64
}

// recordReplyRate takes the replyCount replies of the last interval.
func (t *throughputEstimator) recordReplyRate(replyCount int, interval, minLatency time.Duration) {
	// Without the second term, the count could not grow if every call took most of drainTime.
	t.provenCount = max(t.provenCount, float64(replyCount)*float64(max(drainTime, 2*minLatency))/float64(interval))
}

// recordUnqueuedReply takes a call that started at once as one of inFlightCount, so the endpoint has
// that many slots. The first replies to a burst show this, long before their rate does.
func (t *throughputEstimator) recordUnqueuedReply(now time.Duration, inFlightCount, currentLimit int, medianLatency time.Duration) {
	shownCount := float64(inFlightCount) * float64(drainTime) / float64(medianLatency)
	if shownCount <= float64(currentLimit) {
		return
	}
	if now-t.firstUnqueuedTime > medianLatency {
		t.unqueuedCount, t.firstUnqueuedTime, t.candidateCount = 0, now, 0
	}
	t.candidateCount = max(t.candidateCount, shownCount)
	if t.unqueuedCount++; t.unqueuedCount >= minUnqueuedCount {
		t.provenCount = max(t.provenCount, t.candidateCount)
	}
}

// recordThroughput takes a served call. It requires e.mutex.
func (e *ModelEvaluator) recordThroughput(start callStart, latency time.Duration) {
	estimator := &e.hedging.latency
	e.throughput.recordReplyRate(e.limiter.servedCount-start.servedCount, max(latency, estimator.median), e.limiter.baseLatency)
	if estimator.isReliable() && float64(latency) < unqueuedLatencyShare*float64(estimator.median) {
		e.throughput.recordUnqueuedReply(e.now, start.inFlightCount, e.getAdmissionLimit(), estimator.median)
	}
	// An endpoint at its limit may have shrunk, so it must prove more again once that limit is forgotten.
	if e.limiter.learnedLimit != 0 {
		e.throughput.provenCount = e.limiter.learnedLimit
	}
}

// getAdmissionLimit requires e.mutex.
func (e *ModelEvaluator) getAdmissionLimit() int {
	return max(e.settings.InitialAdmissionLimit, int(e.throughput.provenCount))
}
