package voter

import (
	"context"
	"errors"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	probeInterval = 500 * time.Millisecond
	// During an outage, probes follow the endpoint's Retry-After up to maxProbeInterval.
	maxProbeInterval = 10 * time.Second
	// An outage is confirmed by minFailedProbeCount failed probes, once no new call has been served
	// for minOutageDuration.
	minFailedProbeCount = 2
	minOutageDuration   = 2 * time.Second
	// A working endpoint replies about once for each median latency that its calls spend in flight.
	// maxSilentLatencyCount of those without a reply raise a suspicion.
	maxSilentLatencyCount = 16
	// One probe that times out confirms an outage if minHangingCallCount calls hung with it.
	minHangingCallCount = 8
)

// suspicion lasts from a sign of an outage until the endpoint serves a call that started after it.
type suspicion struct {
	startTime        time.Duration
	failedProbeCount int
	// medianLatency is the estimate at startTime, before calls that hang have raised it.
	medianLatency time.Duration
	// newCallCount is the number of calls in flight that started during the suspicion.
	newCallCount int
	// busyCallCount is the highest number of calls in flight at which a probe was rate-limited.
	busyCallCount int
}

// addNewCalls accepts a nil receiver.
func (s *suspicion) addNewCalls(count int) {
	if s != nil {
		s.newCallCount += count
	}
}

// recordRejectedProbe reports whether the node's own calls can explain the rate limit. They cannot
// once half of them have ended and the endpoint has accepted no call in their stead.
func (s *suspicion) recordRejectedProbe(inFlightCount int) (isBusy bool) {
	s.busyCallCount = max(s.busyCallCount, inFlightCount)
	return s.newCallCount > 0 || 2*inFlightCount > s.busyCallCount
}

// outageDetector tracks whether the endpoint can answer. A failed first call or a silence only
// raises a suspicion, because the claims may be the cause. Probes then confirm the suspicion, unless
// the endpoint serves a probe or another call that started later.
type outageDetector struct {
	// policy is that of the latest ballot, so that a probe has the same prompt and schema.
	policy *checker.Policy
	// suspicion is nil while there is none.
	suspicion              *suspicion
	isConfirmed, isProbing bool
	nextProbeTime          time.Duration
	// silentCallTime is the total time that calls have spent in flight since the last reply.
	silentCallTime time.Duration
}

// raiseSuspicion requires e.mutex.
func (e *ModelEvaluator) raiseSuspicion() {
	if o := &e.outage; o.suspicion == nil && o.policy != nil {
		o.suspicion, o.nextProbeTime = &suspicion{startTime: e.now, medianLatency: e.hedging.latency.median}, e.now+probeInterval
	}
}

// startProbe reports whether a probe is due, and records its start if so.
func (o *outageDetector) startProbe(now time.Duration) bool {
	if o.suspicion == nil || o.isProbing || now < o.nextProbeTime {
		return false
	}
	o.isProbing = true
	return true
}

// isSilenceUnusual requires e.mutex.
func (e *ModelEvaluator) isSilenceUnusual() bool {
	latency := &e.hedging.latency
	return e.limiter.isSilent(e.now) || latency.isReliable() && e.outage.silentCallTime > maxSilentLatencyCount*latency.median
}

// recordEndpointSuccess takes a served call that started at startTime. It requires e.mutex.
func (e *ModelEvaluator) recordEndpointSuccess(startTime time.Duration) {
	o := &e.outage
	o.silentCallTime = 0
	if o.suspicion == nil || startTime < o.suspicion.startTime {
		return
	}
	if o.isConfirmed {
		e.config.Logger.Info("model endpoint has recovered")
		// The rejections of an endpoint that served nothing do not describe its capacity.
		e.limiter.learnedLimit = 0
	}
	o.suspicion, o.isConfirmed = nil, false
}

// probeEndpoint makes one probe. It takes no slot, because calls that hang may hold all of them. Its
// timeout is that of a ballot, because a model that replies within it is only slow.
func (e *ModelEvaluator) probeEndpoint(ctx context.Context) {
	o := &e.outage
	e.lockState()
	startTime, servedCount, policy := e.now, e.limiter.servedCount, o.policy
	e.mutex.Unlock()
	probeContext, cancel := context.WithTimeout(ctx, e.config.Timeout)
	defer cancel()
	_, err := e.askModel(probeContext, probeCall, model.Call{Claim: model.ProbeClaim, Policy: policy})

	e.lockState()
	defer e.mutex.Unlock()
	o.isProbing, o.nextProbeTime = false, e.now+probeInterval
	failure, isFailure := errors.AsType[*model.EndpointError](err)
	isTimeout := err != nil && probeContext.Err() != nil
	switch {
	case !isFailure && !isTimeout:
		e.recordEndpointSuccess(startTime)
	case ctx.Err() != nil || o.suspicion == nil:
	case isTimeout:
		// The probe proves nothing if it was queued behind served calls, or if the process was paused.
		isQueued := e.limiter.servedCount > servedCount && e.now-e.limiter.lastProgressTime < max(e.config.Timeout/2, 4*o.suspicion.medianLatency)
		if !isQueued && e.now-startTime >= e.config.Timeout-maxClockStep {
			e.recordFailedProbe(err, o.silentCallTime >= minHangingCallCount*e.config.Timeout)
		}
	case !failure.IsRateLimited || !o.suspicion.recordRejectedProbe(e.limiter.inFlightCount):
		e.recordFailedProbe(err, false)
		if o.isConfirmed {
			o.nextProbeTime = e.now + min(max(failure.RetryAfter, probeInterval), maxProbeInterval)
		}
	}
}

// recordFailedProbe requires e.mutex.
func (e *ModelEvaluator) recordFailedProbe(cause error, isConclusive bool) {
	o := &e.outage
	o.suspicion.failedProbeCount++
	isConclusive = isConclusive || o.suspicion.failedProbeCount >= minFailedProbeCount
	if !o.isConfirmed && isConclusive && e.now-o.suspicion.startTime >= minOutageDuration {
		o.isConfirmed = true
		e.config.Logger.Error("model endpoint is unavailable; the replica abstains until a probe succeeds", "error", cause)
	}
}
