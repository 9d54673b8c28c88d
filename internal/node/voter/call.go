package voter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
)

const (
	// The back-off doubles from minBackOff, also if the endpoint asks for a shorter delay.
	minBackOff         = 500 * time.Millisecond
	maxBackOffExponent = 4
)

// errConcurrencyExceeded marks a rate-limit response that the node's other calls may have caused.
var errConcurrencyExceeded = errors.New("too many concurrent calls")

// callWithRetries makes the first call of a first ballot, and repeats it after transient failures.
func (r *race) callWithRetries(ctx context.Context) Evaluation {
	e, call, retryCount := r.evaluator, r.newCall(0), 0
	for kind := firstCall; ; kind = retryCall {
		if !e.waitForSlot(ctx, r.startTime) {
			return Evaluation{AbstentionReason: ReasonModelTimeout}
		}
		reply, err := e.callInSlot(ctx, kind, call)
		failure, isFailure := errors.AsType[*model.EndpointError](err)
		if !isFailure || !failure.IsTransient {
			return EvaluateReply(call, reply, err)
		}
		r.hasFailedCall.Store(true)
		backOff := minBackOff << min(retryCount, maxBackOffExponent)
		backOff = max(failure.RetryAfter, backOff-rand.N(backOff/4))
		// The limiter has reacted to errConcurrencyExceeded, so that retry does not count.
		if !errors.Is(err, errConcurrencyExceeded) {
			retryCount++
		}
		// A delay beyond the deadline ends the ballot now, so that no replica waits for the abstention.
		if retryCount > *r.settings.MaxRetries || backOff >= e.getTimeUntil(r.deadline) || !delay.Sleep(ctx, backOff) {
			return EvaluateReply(call, reply, err)
		}
	}
}

// waitForSlot reports whether it took a slot before ctx ended. The oldest ballot is served first.
func (e *ModelEvaluator) waitForSlot(ctx context.Context, ballotStartTime time.Duration) bool {
	e.lockState()
	request := e.limiter.requestSlot(e.now, ballotStartTime)
	e.mutex.Unlock()
	select {
	case <-request.granted:
		return true
	case <-ctx.Done():
		e.lockState()
		defer e.mutex.Unlock()
		e.limiter.withdrawRequest(e.now, request)
		return false
	}
}

// callInSlot makes one call in a slot that the caller has taken. It releases the slot, and updates
// the measurements of the endpoint.
func (e *ModelEvaluator) callInSlot(ctx context.Context, kind callKind, call model.Call) (model.Reply, error) {
	e.lockState()
	sample := &latencySample{startTime: e.now}
	start := callStart{inFlightCount: e.limiter.inFlightCount, servedCount: e.limiter.servedCount}
	suspicion := e.outage.suspicion
	suspicion.addNewCalls(1)
	if kind == firstCall {
		e.hedging.latency.addSample(sample)
	}
	e.mutex.Unlock()

	reply, err := e.askModel(ctx, kind, call)

	e.lockState()
	defer e.mutex.Unlock()
	defer e.limiter.releaseSlot(e.now)
	failure, isFailure := errors.AsType[*model.EndpointError](err)
	isServed := !isFailure && (err == nil || ctx.Err() == nil)
	e.hedging.latency.finishSample(sample, e.now, isServed)
	suspicion.addNewCalls(-1)
	if isFailure && call.Index == 0 {
		e.raiseSuspicion()
	}
	switch {
	case isServed:
		e.limiter.recordReply(e.now, sample.startTime)
		e.recordThroughput(start, sample.duration)
		e.recordEndpointSuccess(sample.startTime)
	case isFailure && failure.IsRateLimited && e.limiter.inFlightCount > 1:
		e.limiter.recordRejection(e.now)
		err = fmt.Errorf("%w: %w", errConcurrencyExceeded, err)
	}
	return reply, err
}

// askModel makes one call and counts its cost.
func (e *ModelEvaluator) askModel(ctx context.Context, kind callKind, call model.Call) (model.Reply, error) {
	e.metrics.calls[kind].Inc()
	start := time.Now()
	reply, err := e.config.Model.Ask(ctx, call)
	e.metrics.seconds.Add(time.Since(start).Seconds())
	e.metrics.promptTokens.Add(float64(reply.PromptTokenCount))
	e.metrics.completionTokens.Add(float64(reply.CompletionTokenCount))
	return reply, err
}
