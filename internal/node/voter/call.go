package voter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
)

// callKind is the purpose of a call, and the value of its metrics label.
type callKind string

const (
	firstCall  callKind = "first"
	retryCall  callKind = "retry"
	hedgeCall  callKind = "hedge"
	revoteCall callKind = "revote"
	probeCall  callKind = "probe"
	// The model makes a contextProbeCall by itself, to detect a truncated prompt.
	contextProbeCall callKind = "context_probe"
)

const (
	// The back-off doubles from minBackOff, also if the endpoint asks for a shorter delay.
	minBackOff         = 500 * time.Millisecond
	maxBackOffExponent = 4
)

// errConcurrencyExceeded marks a rate-limit response that the node's other calls may have caused.
var errConcurrencyExceeded = errors.New("too many concurrent calls")

// callWithRetries makes the primary call of a ballot. It repeats the call after a transient failure,
// and after an outage that ends while the ballot is held.
func (r *race) callWithRetries() Evaluation {
	e, call, kind, retryCount := r.evaluator, r.newCall(0), firstCall, 0
	if r.attempt.isSecondBallot() {
		kind = revoteCall
	}
	defer func() {
		e.lockState()
		defer e.mutex.Unlock()
		r.finishBallotProbe(nil)
	}()
	// lastSuspicion is that of the latest failure. isRejectionCounted is true once the limiter has seen a rejection of this ballot.
	lastSuspicion, isRejectionCounted := &suspicion{}, false
	for wasRateLimited := false; ; kind = retryCall {
		// The first request ignores an outage, which may have ended before a probe can show it.
		if call.RetryCount > 0 && !r.waitForEndpoint() {
			return Evaluation{AbstentionReason: ReasonModelUnavailable}
		}
		e.lockState()
		if lastSuspicion.isConfirmed {
			// The outage has caused the failures so far, and has reset the limit. The ballots that it held are a new burst.
			isRejectionCounted = false
		}
		e.mutex.Unlock()
		r.waitForPacer()
		if reason := r.waitForSlot(r.ctx); reason != "" {
			return Evaluation{AbstentionReason: reason}
		}
		reply, err := r.makePrimaryCall(kind, call, isRejectionCounted || r.attempt.isSecondBallot())
		failure, isFailure := errors.AsType[*model.EndpointError](err)
		if !isFailure {
			if r.lastFailure != nil && r.ctx.Err() == nil {
				e.lockState()
				if e.recordRecovery(r.lastFailure); wasRateLimited {
					e.limiter.confirmationEndTime = e.now + limitLifetime
				}
				e.mutex.Unlock()
			}
			return e.evaluateAndRecordReply(r.ctx, call, reply, err)
		}
		wasRateLimited = wasRateLimited || failure.IsRateLimited
		if failure.IsRateLimited && !isRejectionCounted {
			retryCount, isRejectionCounted = 0, true // The earlier failures had another cause.
		}
		call.RetryCount++
		r.hasFailedCall.Store(true)
		e.lockState()
		r.lastFailure, r.lastFailureTime = failure, e.now
		r.finishBallotProbe(err)
		if failure.IsRateLimited {
			if e.pacer.recordRejectedCall(r.callNumber); e.pacer.isLimitExceeded && e.now < r.getLastCallTime() {
				e.pacer.recordRejection(e.now, r.callStartTime)
			}
		}
		e.raiseSuspicion()
		lastSuspicion = e.outage.suspicion
		remainingTime := r.deadline - e.timeoutTime
		isOutage := e.outage.isConfirmed()
		e.mutex.Unlock()
		if isOutage {
			continue // The probes pace the calls, and a back-off could outlast the outage.
		}
		backOff := minBackOff << min(retryCount, maxBackOffExponent)
		backOff -= rand.N(backOff / 4)
		// The limiter or the pacer has reacted to errConcurrencyExceeded, so that retry does not count.
		if !errors.Is(err, errConcurrencyExceeded) {
			retryCount++
		}
		// A delay beyond the deadline is not awaited, so that no replica waits for the abstention.
		mayRetry := failure.IsTransient && retryCount <= *r.settings.MaxRetries && max(backOff, failure.RetryAfter) < remainingTime
		isFirstFailure := call.RetryCount == 1
		if mayRetry && !r.waitForRetry(backOff, failure.RetryAfter, lastSuspicion, isFirstFailure) || !mayRetry && !r.waitForRecovery(r.ctx, lastSuspicion, isFirstFailure) {
			return EvaluateReply(call, reply, err)
		}
	}
}

// getLastRetryTime returns the value of now from which a new call may miss the expiry. It requires the evaluator's mutex.
func (r *race) getLastRetryTime() time.Duration {
	return r.getExpiryTime() - backupMargin - max(r.attempt.Policy.GetAnswerWindow(), r.evaluator.hedging.latency.servedMedian)
}

// waitForRetry waits for the longer of backOff and retryAfter, and returns false if the ballot has ended.
// From getLastRetryTime, a recovery from s ends retryAfter.
func (r *race) waitForRetry(backOff, retryAfter time.Duration, s *suspicion, isFirstFailure bool) bool {
	ctx, cancel := context.WithTimeout(r.ctx, max(backOff, retryAfter))
	defer cancel()
	r.evaluator.lockState()
	minDelay := max(backOff, r.getLastRetryTime()-r.evaluator.now)
	r.evaluator.mutex.Unlock()
	if minDelay >= retryAfter || !delay.Sleep(ctx, minDelay) || !r.waitForRecovery(ctx, s, isFirstFailure) {
		<-ctx.Done()
	}
	return r.ctx.Err() == nil
}

// waitForEndpoint holds the ballot during a confirmed outage, and reports whether it may make a call.
func (r *race) waitForEndpoint() bool {
	e := r.evaluator
	e.lockState()
	suspicion, isOutage := e.outage.suspicion, e.outage.isConfirmed()
	e.mutex.Unlock()
	return !isOutage || r.waitForRecovery(r.ctx, suspicion, false)
}

// makePrimaryCall requires a slot.
func (r *race) makePrimaryCall(kind callKind, call model.Call, isFurtherCall bool) (model.Reply, error) {
	e := r.evaluator
	e.lockState()
	r.callStartTime, r.callNumber = e.now, e.pacer.recordCallStart()
	e.mutex.Unlock()
	r.isCallInFlight.Store(true)
	defer r.isCallInFlight.Store(false)
	return e.callInSlot(r.ctx, kind, call, isFurtherCall)
}

// waitForSlot takes a slot for a primary or backup call, or returns the reason to abstain. Second ballots
// are served first, because their attempts are the oldest, and then first ballots by their age.
func (r *race) waitForSlot(ctx context.Context) (abstentionReason string) {
	if ctx.Err() != nil {
		return ReasonModelTimeout
	}
	e := r.evaluator
	e.lockState()
	priorityTime := r.startTime
	if r.attempt.isSecondBallot() {
		priorityTime -= e.config.Timeout
	}
	request := e.limiter.requestSlot(e.now, priorityTime)
	e.mutex.Unlock()
	if request == nil {
		return ""
	}
	r.waitForGrant(ctx, request)
	e.lockState()
	defer e.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
		abstentionReason = ReasonModelTimeout
	case r.attempt.isDecided.Load() && e.now-r.startTime > (r.attempt.Policy.GetAnswerWindow()+e.config.Timeout)/2:
		// In a queue that keeps growing, every call would otherwise start just before its timeout.
		abstentionReason = ReasonStoppedAtDecision
	default:
		return ""
	}
	e.limiter.withdrawRequest(e.now, request)
	return abstentionReason
}

// waitForGrant returns once request is granted or ctx has ended. An undecided ballot exceeds a learned limit from its last call time,
// but not within the answer window. Rejections that do not depend on the calls in flight can make that limit far too low.
func (r *race) waitForGrant(ctx context.Context, request *slotRequest) {
	e := r.evaluator
	for {
		var exemption <-chan time.Time
		e.lockState()
		if duration := max(r.getLastCallTime(), r.startTime+r.attempt.Policy.GetAnswerWindow()) - e.now; duration > 0 {
			exemption = time.After(max(duration, updateInterval)) // duration does not shrink while ordering stalls.
		} else if !r.attempt.isDecided.Load() && !r.attempt.isWaiting.Load() {
			e.limiter.grantBeyondLearnedLimit(e.now, request)
		}
		e.mutex.Unlock()
		select {
		case <-request.granted:
			return
		case <-ctx.Done():
			return
		case <-exemption:
		}
	}
}

// callInSlot makes one call in a slot that the caller has taken. It releases the slot, and updates
// the measurements of the endpoint. isFurtherCall is true if another call may already have shown that the endpoint rejects this claim.
func (e *ModelEvaluator) callInSlot(ctx context.Context, kind callKind, call model.Call, isFurtherCall bool) (model.Reply, error) {
	e.lockState()
	sample := &latencySample{startTime: e.now}
	e.limiter.startedCount++
	e.limiter.callStartTimes = append(e.limiter.callStartTimes, e.now)
	startTime, callNumber, recordCallEnd := e.now, e.limiter.startedCount, e.outage.suspicion.recordCallStart()
	if kind == firstCall {
		e.hedging.latency.addSample(sample)
	}
	e.mutex.Unlock()

	reply, err := e.askModel(ctx, kind, call)
	failure, isFailure := errors.AsType[*model.EndpointError](err)
	isServed := !isFailure && (err == nil || ctx.Err() == nil)

	e.lockState()
	defer e.mutex.Unlock()
	defer e.limiter.releaseSlot(e.now)
	index, _ := slices.BinarySearch(e.limiter.callStartTimes, startTime)
	e.limiter.callStartTimes = slices.Delete(e.limiter.callStartTimes, index, index+1)
	e.updateProbeSlot()
	e.hedging.latency.finishSample(sample, e.now, isServed)
	recordCallEnd()
	switch {
	case isServed:
		e.limiter.dequeuedCount = max(e.limiter.dequeuedCount, callNumber)
		e.limiter.recordReply(e.now, startTime)
		e.recordEndpointSuccess(startTime)
	case !isFailure:
		e.limiter.canceledCount++
	case !failure.IsRateLimited || e.outage.isConfirmed():
	case e.isPacingCalls():
		// The pacer keeps few calls in flight, so a limit learned from their number would be far too low.
		err = fmt.Errorf("%w: %w", errConcurrencyExceeded, err)
	default:
		if e.limiter.recordRejection(e.now, isFurtherCall); e.limiter.learnedLimit != 0 && e.now < e.limiter.confirmationEndTime {
			err = fmt.Errorf("%w: %w", errConcurrencyExceeded, err)
		}
	}
	return reply, err
}

// askModel makes one call and counts its cost.
func (e *ModelEvaluator) askModel(ctx context.Context, kind callKind, call model.Call) (model.Reply, error) {
	e.metrics.calls[kind].Inc()
	call.RecordContextProbe, call.ConcurrencyLimit = e.recordContextProbe, e.GetState().ConcurrencyLimit
	defer time.AfterFunc(minAcceptedDuration, func() {
		e.lockState()
		defer e.mutex.Unlock()
		e.outage.acceptedStartTime = e.now - minAcceptedDuration
	}).Stop()
	start := time.Now()
	reply, err := e.config.Model.Ask(ctx, call)
	e.metrics.recordUsage(reply, time.Since(start))
	return reply, err
}

// recordContextProbe charges the budget, but never refuses a probe, because an answer depends on it.
func (e *ModelEvaluator) recordContextProbe(usage model.Reply, duration time.Duration) {
	e.metrics.recordContextProbe(usage, duration)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hedging.budget.spendCall()
	if usage.PromptTokenCount > 0 {
		e.limiter.lastProgressTime = e.now
	}
}
