package voter

import "time"

const (
	// At its highest rate of replies, the endpoint must serve all admitted claims within
	// rateTimeoutShare of the timeout. The rest covers the last call's latency and the error of the rate.
	rateTimeoutShare = 0.55
	// slotTimeoutShare is that share for the slots that a burst shows, which are a lower bound.
	slotTimeoutShare = 0.75
	// A reply within unqueuedLatencyShare of the median latency cannot have waited in a long queue.
	unqueuedLatencyShare = 0.35
	// Fewer than minUnqueuedCount such replies prove nothing, because the calls of a burst may reach
	// the endpoint out of order, and a late one then takes a slot that earlier ones did not get.
	minUnqueuedCount = 5
	// The rate of replies must justify the admitted claims within maxUnprovenLatencyCount median latencies.
	maxUnprovenLatencyCount = 1.5
)

// callStart is the state of the endpoint at the start of a call.
type callStart struct {
	time                       time.Duration
	inFlightCount, servedCount int
}

// throughputEstimator tracks how many claims may await the endpoint. An admission cannot be undone,
// so clients send no more than that.
//
// The rate of replies proves a number, but only after a burst has been admitted. The initial limit and
// the first replies to a burst therefore give an estimate, which lapses unless the rate confirms it.
type throughputEstimator struct {
	// provenCount is a maximum, because a low rate of replies usually reflects a low demand.
	provenCount, estimatedCount float64
	// unqueuedCount replies since firstUnqueuedTime have shown more than the limit, up to candidateCount.
	unqueuedCount     int
	firstUnqueuedTime time.Duration
	candidateCount    float64
	// proofDeadline is when the ballots must be within provenCount again.
	proofDeadline   time.Duration
	isOverestimated bool
}

// recordUnqueuedReply takes a call that started at once, which shows that the endpoint can serve
// shownCount claims in time.
func (t *throughputEstimator) recordUnqueuedReply(now time.Duration, shownCount float64, medianLatency time.Duration) {
	if now-t.firstUnqueuedTime > medianLatency {
		t.unqueuedCount, t.firstUnqueuedTime, t.candidateCount = 0, now, 0
	}
	t.candidateCount = max(t.candidateCount, shownCount)
	if t.unqueuedCount++; t.unqueuedCount >= minUnqueuedCount {
		t.estimatedCount = max(t.estimatedCount, t.candidateCount)
	}
}

// checkEstimate withdraws the estimate while the ballots have exceeded provenCount for too long, and
// until half of them have been served.
func (t *throughputEstimator) checkEstimate(now time.Duration, ballotCount int, latency *latencyEstimator) {
	if float64(ballotCount) <= t.provenCount || !latency.isReliable() {
		t.proofDeadline = now + time.Duration(maxUnprovenLatencyCount*float64(max(latency.median, time.Second)))
		t.isOverestimated = t.isOverestimated && float64(ballotCount) > t.provenCount/2
	} else if now >= t.proofDeadline {
		t.isOverestimated, t.estimatedCount = true, 0
	}
}

// recordThroughput takes a served call. It requires e.mutex.
func (e *ModelEvaluator) recordThroughput(start callStart) {
	t, estimator, latency, timeout := &e.throughput, &e.hedging.latency, e.now-start.time, e.config.Timeout.Seconds()
	replyRate := float64(e.limiter.servedCount-start.servedCount) / max(latency, estimator.median).Seconds()
	// Without the second term, the count could not grow if every call took most of the timeout.
	t.provenCount = max(t.provenCount, replyRate*max(rateTimeoutShare*timeout, 2*e.limiter.baseLatency.Seconds()))
	if estimator.isReliable() && float64(latency) < unqueuedLatencyShare*float64(estimator.median) {
		// The endpoint has a slot for each of the calls that were in flight.
		if shownCount := float64(start.inFlightCount) * slotTimeoutShare * timeout / estimator.median.Seconds(); shownCount > float64(e.getAdmissionLimit()) {
			t.recordUnqueuedReply(e.now, shownCount, estimator.median)
		}
	}
	// An endpoint at its limit may have shrunk, so it must prove more again once that limit is forgotten.
	if e.limiter.learnedLimit != 0 {
		t.provenCount, t.estimatedCount = e.limiter.learnedLimit, 0
	}
}

// getAdmissionLimit requires e.mutex.
func (e *ModelEvaluator) getAdmissionLimit() int {
	t := &e.throughput
	limit := max(1, int(t.provenCount))
	if !t.isOverestimated {
		limit = max(limit, int(t.estimatedCount), e.settings.InitialAdmissionLimit)
	}
	return min(limit, e.limiter.getLimit())
}
