package model

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	maxProbeRetryCount = 2
	minProbeBackOff    = 250 * time.Millisecond
)

var errProbeOverdue error = &EndpointError{Cause: errors.New("context probe is overdue"), IsTransient: true}

// probeResult is what a server has read of a probe's text.
type probeResult struct {
	tokenCount int
	// minTruncatedCount is the fewest tokens that the server kept of a filler probe, or 0 if it kept all.
	minTruncatedCount int
	// hasFalseCounts is true if the model lost markers of a filler probe that the reported count includes.
	// tokenCount is then the lower bound on the context that the repeated markers give.
	hasFalseCounts bool
	// isPartial is true if the search has ended early, because tokenCount sufficed for the call that started it.
	isPartial bool
}

// isInsufficient reports whether a prompt of tokenCount needs a further search.
func (r probeResult) isInsufficient(tokenCount int) bool {
	return r.isPartial && tokenCount > r.tokenCount
}

// contextProbe is a running or finished probe. result, err and endTime are final once done is closed.
type contextProbe struct {
	done    chan struct{}
	result  probeResult
	err     error
	endTime time.Time
	// isFailureConfirmed is set if this filler probe has had no result although the endpoint has served a call and its
	// split probes. Any other failure may come from an outage.
	isFailureConfirmed atomic.Bool
}

func startProbe(runProbe func() (probeResult, error)) *contextProbe {
	probe := &contextProbe{done: make(chan struct{})}
	go func() {
		defer close(probe.done)
		probe.result, probe.err = runProbe()
		probe.endTime = time.Now()
	}()
	return probe
}

func (p *contextProbe) waitForResult(ctx context.Context) (probeResult, error) {
	select {
	case <-ctx.Done():
		return probeResult{}, ctx.Err()
	case <-p.done:
		return p.result, p.err
	}
}

// waitUntilDeadline returns errProbeOverdue if p still runs at deadline.
func (p *contextProbe) waitUntilDeadline(ctx context.Context, deadline time.Time) (probeResult, error) {
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, errProbeOverdue)
	defer cancel()
	_, _ = p.waitForResult(ctx) // A result takes precedence over a deadline in the past.
	select {
	case <-p.done:
		return p.result, p.err
	default:
		return probeResult{}, context.Cause(ctx)
	}
}

func (p *contextProbe) hasInsufficientResult(tokenCount int) bool {
	select {
	case <-p.done:
		return p.result.isInsufficient(tokenCount)
	default:
		return false
	}
}

// isReusable reports whether p runs, has succeeded after startTime, or has failed less than retryDelay ago.
func (p *contextProbe) isReusable(startTime time.Time, retryDelay time.Duration) bool {
	select {
	case <-p.done:
		return p.err == nil && p.endTime.After(startTime) || p.err != nil && time.Since(p.endTime) < retryDelay
	default:
		return true
	}
}

// sendProbe repeats request after a transient failure, because a failed probe would discard the model's answer.
func (e *endpoint) sendProbe(ctx context.Context, kind requestKind, request chatRequest) (Reply, error) {
	for retryCount := 0; ; retryCount++ {
		reply, err := e.postProbe(ctx, &probeSlot{kind: kind}, request)
		for errors.Is(err, errPreempted) {
			reply, err = e.postProbe(ctx, &probeSlot{kind: kind, isOverdue: true}, request)
		}
		failure, isFailure := errors.AsType[*EndpointError](err)
		if !isFailure || !failure.IsTransient || retryCount == maxProbeRetryCount || failure.RetryAfter > time.Second ||
			!delay.Sleep(ctx, max(failure.RetryAfter, minProbeBackOff<<retryCount)) {
			return reply, err
		}
	}
}

// postProbe makes one request and reports its cost. The reply has a text only if that is complete.
func (e *endpoint) postProbe(ctx context.Context, slot *probeSlot, request chatRequest) (reply Reply, err error) {
	ctx, slot.cancel = context.WithCancelCause(ctx)
	defer slot.cancel(nil)
	releaseSlot, err := e.limiter.acquireProbeSlot(ctx, slot)
	if err != nil {
		return reply, err
	}
	defer releaseSlot()
	if request.recordProbe != nil {
		defer func(startTime time.Time) { request.recordProbe(reply, time.Since(startTime)) }(time.Now())
	}
	response, err := e.postRequest(ctx, request)
	if err != nil {
		return reply, cmp.Or(context.Cause(ctx), err)
	}
	reply.PromptTokenCount, reply.CompletionTokenCount = response.Usage.countTokens()
	if text, err := response.extractText(e.allowSimulator, false); err == nil || len(text) > 0 && response.Choices[0].FinishReason == "" {
		reply.Text = text
	} else if reply.PromptTokenCount == 0 {
		return reply, err
	}
	return reply, nil
}
