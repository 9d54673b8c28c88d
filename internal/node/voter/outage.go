package voter

import (
	"context"
	"errors"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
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
)

var probeClaim = &claim.Claim{
	Terms: claim.Terms{ID: "PROBE", Attempt: 1, LossDate: "2026-03-01", ClaimedCents: 100_000, Coverage: claim.Coverage{
		Type: "auto", LimitCents: 1_000_000, DeductibleCents: 50_000, EffectiveFrom: "2026-01-01", EffectiveTo: "2026-12-31",
	}},
	Narrative: "Hail dented the hood of the parked car.",
}

// outageDetector tracks whether the endpoint can answer. A failed first call only raises a
// suspicion, because its claim may be the cause. Probes then confirm the suspicion, unless the
// endpoint serves a probe or another call that started later.
type outageDetector struct {
	// policy is that of the latest ballot, so that a probe has the same prompt and schema.
	policy                   *checker.Policy
	isSuspected, isConfirmed bool
	suspicionTime            time.Duration
	failedProbeCount         int
	isProbing                bool
	nextProbeTime            time.Duration
}

func (o *outageDetector) raiseSuspicion(now time.Duration) {
	if !o.isSuspected && o.policy != nil {
		o.isSuspected, o.suspicionTime, o.failedProbeCount, o.nextProbeTime = true, now, 0, now+probeInterval
	}
}

// startProbe reports whether a probe is due, and records its start if so.
func (o *outageDetector) startProbe(now time.Duration) bool {
	if !o.isSuspected || o.isProbing || now < o.nextProbeTime {
		return false
	}
	o.isProbing = true
	return true
}

// recordEndpointSuccess takes a served call that started at startTime. It requires e.mutex.
func (e *ModelEvaluator) recordEndpointSuccess(startTime time.Duration) {
	if startTime < e.outage.suspicionTime {
		return
	}
	if e.outage.isConfirmed {
		e.config.Logger.Info("model endpoint has recovered")
		// The rejections of an endpoint that served nothing do not describe its capacity.
		e.limiter.learnedLimit = 0
	}
	e.outage.isSuspected, e.outage.isConfirmed = false, false
}

// probeEndpoint makes one probe. It takes no slot, because calls that hang may hold all of them.
func (e *ModelEvaluator) probeEndpoint(ctx context.Context) {
	e.lockState()
	startTime, servedCount, policy := e.now, e.limiter.servedCount, e.outage.policy
	e.mutex.Unlock()
	probeContext, cancel := context.WithTimeout(ctx, e.config.Timeout)
	defer cancel()
	_, err := e.askModel(probeContext, probeCall, model.Call{Claim: probeClaim, Policy: policy})

	e.lockState()
	defer e.mutex.Unlock()
	e.outage.isProbing, e.outage.nextProbeTime = false, e.now+probeInterval
	failure, isFailure := errors.AsType[*model.EndpointError](err)
	isTimeout := err != nil && probeContext.Err() != nil
	// An endpoint that is busy with this node's other calls may queue or reject the probe.
	isBusy := isTimeout && e.limiter.servedCount > servedCount || isFailure && failure.IsRateLimited && e.limiter.inFlightCount > 0
	switch {
	case !isFailure && !isTimeout:
		e.recordEndpointSuccess(startTime)
	case ctx.Err() == nil && !isBusy && e.outage.isSuspected:
		e.recordFailedProbe(err)
		if isFailure && e.outage.isConfirmed {
			e.outage.nextProbeTime = e.now + min(max(failure.RetryAfter, probeInterval), maxProbeInterval)
		}
	}
}

// recordFailedProbe requires e.mutex.
func (e *ModelEvaluator) recordFailedProbe(cause error) {
	o := &e.outage
	o.failedProbeCount++
	if !o.isConfirmed && o.failedProbeCount >= minFailedProbeCount && e.now-o.suspicionTime >= minOutageDuration {
		o.isConfirmed = true
		e.config.Logger.Error("model endpoint is unavailable; the replica abstains until a probe succeeds", "error", cause)
	}
}
