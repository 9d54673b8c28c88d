package voter

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	probeInterval = 500 * time.Millisecond
	// During an outage, probes follow the endpoint's Retry-After up to maxProbeInterval.
	maxProbeInterval = 10 * time.Second
	// idleProbeInterval is the time without a call after which a probe checks a remote endpoint.
	idleProbeInterval = 5 * time.Second
	// Idle probes use the endpoint's quota, so beyond the initial ones, ballots must earn them.
	initialIdleProbeCount = 2
	ballotsPerIdleProbe   = 10
)

// probeTarget is what determines the request of a probe.
type probeTarget struct {
	// policy gives a probe the prompt and the schema of the next ballot.
	policy *checker.Policy
	// changeCount is the result of model.Remote.RefreshSettings.
	changeCount int
	isRemote    bool
}

// setTarget replaces the running probe, or ends the delay of the next, if the policy or the settings have changed.
// A change also allows one more idle probe.
func (o *outageDetector) setTarget(target probeTarget) {
	if target != o.probeTarget && o.cancelProbe != nil {
		o.cancelProbe()
		o.nextProbeTime, o.retryAfterTime, o.unusable.nextProbeTime = 0, 0, 0
		o.idleProbeCount--
	}
	o.probeTarget = target
}

func (o *outageDetector) mayStartProbe(now time.Duration) bool {
	return !o.isProbing && now >= max(o.nextProbeTime, o.retryAfterTime)
}

// startDueProbe requires e.mutex. A probe's timeout is that of a ballot, because a model that replies within it is only slow.
func (e *ModelEvaluator) startDueProbe(ctx context.Context) {
	o := &e.outage
	isIdle := o.isRemote && e.limiter.ballotCount == 0 && e.now-max(e.limiter.lastProgressTime, o.nextProbeTime) >= idleProbeInterval
	isIdleProbeDue := isIdle && o.idleProbeCount < initialIdleProbeCount+o.totalBallotCount/ballotsPerIdleProbe
	isReplyNeeded := o.isRemote && o.unusable.isProbeDue(e.now)
	if o.suspicion == nil && !isIdleProbeDue && !isReplyNeeded || !o.mayStartProbe(e.now) || e.findProbingRace() != nil || e.limiter.isProbeSlotTaken() {
		return
	}
	e.limiter.hasProbeSlot = false
	ctx, cancel := context.WithTimeout(ctx, e.config.Timeout)
	o.isProbing, o.probeStartTime, o.cancelProbe, o.isIdleProbe = true, e.now, cancel, o.suspicion == nil && !isReplyNeeded
	if o.isIdleProbe {
		o.idleProbeCount++
	}
	call := model.Call{Claim: model.ProbeClaim, Policy: o.policy, IsReplyUnused: o.isIdleProbe}
	// A probe that outlasts the usual latency may be lost, and becomes the one request beyond the limit.
	call.SlotTimeout = cmp.Or(e.hedging.latency.servedMedian*5/4, o.policy.GetAnswerWindow())
	e.workers.Go(func() {
		defer cancel()
		e.probeEndpoint(ctx, call)
	})
}

// sendProbe replaces an overdue request once if areSlotsFull, because only its reply opens the additional slot.
func (e *ModelEvaluator) sendProbe(ctx context.Context, call model.Call, areSlotsFull bool) (model.Reply, error) {
	if areSlotsFull {
		firstContext, cancel := context.WithTimeout(ctx, 2*max(call.SlotTimeout, minOutageDuration))
		defer cancel()
		if reply, err := e.askModel(firstContext, probeCall, call); err == nil || firstContext.Err() == nil || ctx.Err() != nil {
			return reply, err
		}
	}
	return e.askModel(ctx, probeCall, call)
}

// probeEndpoint makes one probe. It takes no slot, because calls that hang may hold all of them.
func (e *ModelEvaluator) probeEndpoint(ctx context.Context, call model.Call) {
	o := &e.outage
	e.lockState()
	startTime, servedCount := e.now, e.limiter.servedCount
	isOverLimit := e.limiter.inFlightCount > e.limiter.getLimit()
	areSlotsFull := e.limiter.inFlightCount >= e.limiter.getLimit()
	e.mutex.Unlock()
	reply, err := e.sendProbe(ctx, call, areSlotsFull)
	if !call.IsReplyUnused {
		e.evaluateAndRecordReply(ctx, call, reply, err)
	}

	e.lockState()
	defer e.mutex.Unlock()
	o.isProbing, o.nextProbeTime = false, e.now+probeInterval
	failure, isFailure := errors.AsType[*model.EndpointError](err)
	isTimeout := err != nil && ctx.Err() != nil
	if s := o.suspicion; s != nil && isFailure {
		s.maxErrorLatency, o.probeFailure = max(s.maxErrorLatency, e.now-startTime), failure
	}
	switch {
	case !isFailure && !isTimeout:
		e.recordRecovery(o.probeFailure)
		o.servedProbeStartTime, o.probeFailure = startTime, nil
		e.recordEndpointSuccess(startTime)
	case errors.Is(ctx.Err(), context.Canceled):
		o.nextProbeTime = e.now
	case isTimeout:
		// The probe proves nothing if it was queued behind other calls, or if the process was paused.
		isQueued := e.limiter.servedCount > servedCount || isOverLimit
		if !isQueued && e.now-startTime >= e.config.Timeout-timing.PauseThreshold {
			e.raiseSuspicion()
			if e.recordFailedProbe(err); !call.IsReplyUnused {
				e.confirmOutage(err)
			}
		}
	case o.suspicion == nil && o.unusable.isProbeDue(e.now):
		e.raiseSuspicion()
	case call.IsReplyUnused:
		// The server may refuse only the limit on the reply, which the next probe omits.
		e.raiseSuspicion()
	case o.suspicion == nil:
	case !failure.IsRateLimited || !o.suspicion.recordRejectedProbe(e.limiter.inFlightCount):
		if e.recordFailedProbe(err); failure.IsRateLimited {
			e.recordRateLimitedProbe(startTime)
		}
		if o.isConfirmed() {
			o.retryAfterTime = e.now + min(failure.RetryAfter, maxProbeInterval)
		}
	}
}
