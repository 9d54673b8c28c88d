package voter

// One probe may exceed the concurrency limit. While requests that are probably lost hold every slot, calls use that
// additional slot, one at a time. Canceling such a request instead would discard a slow answer that is still in time.

// updateProbeSlot opens the additional slot if the endpoint has served a probe since the start of overdue
// requests that fill the limit, or if one of them replaces the probe. It requires e.mutex.
func (e *ModelEvaluator) updateProbeSlot() {
	l, o := &e.limiter, &e.outage
	if o.probingRace != nil && len(l.callStartTimes) >= l.getLimit() {
		l.hasProbeSlot = e.now-l.callStartTimes[l.getLimit()-1] >= o.probingRace.getUsualLatency()
		return
	}
	if l.hasProbeSlot = false; o.isProbing || o.servedProbeStartTime == 0 || len(l.callStartTimes) < l.getLimit() {
		return
	}
	startTime := l.callStartTimes[l.getLimit()-1]
	l.hasProbeSlot = startTime < o.servedProbeStartTime && e.now-startTime >= max(o.policy.GetAnswerWindow(), 2*e.hedging.latency.servedMedian)
}

// getSlotCount returns the limit plus the additional slot, if that is open.
func (l *concurrencyLimiter) getSlotCount() int {
	if l.hasProbeSlot {
		return l.getLimit() + 1
	}
	return l.getLimit()
}

func (l *concurrencyLimiter) isProbeSlotTaken() bool {
	return l.hasProbeSlot && l.inFlightCount > l.getLimit()
}
