package batch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

const (
	initialBackoff = 250 * time.Millisecond
	maxBackoff     = 4 * time.Second
	// Each open request takes a connection of HTTP/1.1, of which the gateway, a proxy and the ports of a host allow only some thousands.
	// At most maxLongPollCount submissions wait for their decision, and maxAdmissionCount others for their admission.
	maxLongPollCount, maxAdmissionCount = 8192, 4096
)

// poster retries the requests of one run.
type poster struct {
	gateway      Gateway
	retryTimeout time.Duration
	// limiter is needed only for bulk submissions.
	limiter *rowLimiter
	// These are needed only for submissions.
	longPolls, admissions *semaphore.Weighted
	// successCount counts the requests that the gateway answered with 200 or 202, and the bulk ones that it answered with 429.
	successCount atomic.Uint64
	hasResponded atomic.Bool
}

// postWithRetries returns the result of subject. With returnAtAdmission, it
// returns a nil result and a nil error if subject is admitted and undecided.
func (p *poster) postWithRetries(ctx context.Context, subject *claim.Claim, returnAtAdmission bool) (result *verify.Result, err error) {
	wait := api.DefaultWait
	if returnAtAdmission {
		wait = 0
	}
	isAdmitted := false
	err = p.sendWithRetries(ctx, NewLongPoll(wait, func(ctx context.Context, wait time.Duration) (err error) {
		result, err = p.postClaim(ctx, subject, wait, isAdmitted)
		if isAdmitted = isAdmitted || errors.Is(err, client.ErrPending); returnAtAdmission && isAdmitted {
			return nil
		}
		return err
	}))
	return result, p.attributeFailure(ctx, err)
}

// postClaim makes one request. While all long polls are in use, a new claim is only admitted, and an admitted one awaits its turn.
func (p *poster) postClaim(ctx context.Context, subject *claim.Claim, wait time.Duration, isAdmitted bool) (_ *verify.Result, err error) {
	slots := p.longPolls
	if wait > 0 && isAdmitted {
		err = slots.Acquire(ctx, 1)
	} else if wait == 0 || !slots.TryAcquire(1) {
		slots, wait = p.admissions, 0
		err = slots.Acquire(ctx, 1)
	}
	if err != nil {
		return nil, context.Cause(ctx)
	}
	defer slots.Release(1)
	return p.gateway.PostClaim(ctx, subject, wait)
}

// NewLongPoll returns a request that calls send with wait, or with 0 after a failure. That response ends the retry timeout at once,
// which would otherwise continue for the whole wait. If it is a 503, the next call has wait again, which a slow admission needs.
func NewLongPoll(wait time.Duration, send func(ctx context.Context, wait time.Duration) error) func(context.Context) error {
	nextWait := wait
	return func(ctx context.Context) error {
		err := send(ctx, nextWait)
		if errors.Is(err, api.ErrUnreachable) || nextWait > 0 && errors.Is(err, client.ErrUnavailable) {
			nextWait = 0
		} else {
			nextWait = wait
		}
		return err
	}
}

func newPoster(gateway Gateway, retryTimeout time.Duration, limiter *rowLimiter) *poster {
	return &poster{
		gateway: gateway, retryTimeout: retryTimeout, limiter: limiter,
		longPolls: semaphore.NewWeighted(maxLongPollCount), admissions: semaphore.NewWeighted(maxAdmissionCount),
	}
}

// NewRetrier returns a function that repeats a request as Submit repeats its submissions.
// A command uses one for all its requests, because only a gateway that has responded before is awaited.
func NewRetrier(retryTimeout time.Duration) func(ctx context.Context, send func(context.Context) error) error {
	return (&poster{retryTimeout: retryTimeout}).sendWithRetries
}

func (p *poster) sendWithRetries(ctx context.Context, send func(context.Context) error) error {
	// The first response can take as long as the models do, so a connection already counts as one.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { p.hasResponded.Store(true) }})
	backoff, lastSuccessCount := initialBackoff, p.successCount.Load()
	// firstFailureTime follows the last success. A request can wait for a decision until shortly before it fails.
	var firstFailureTime time.Time
	for ctx.Err() == nil {
		err := send(ctx)
		if !errors.Is(err, api.ErrUnreachable) {
			p.hasResponded.Store(true)
		}
		isPending := errors.Is(err, client.ErrPending)
		switch {
		case err == nil || isPending:
			p.successCount.Add(1)
			if !isPending {
				return nil
			}
		case errors.Is(err, client.ErrOverloaded) && client.GetSubmitOptions(ctx).IsBulk:
			p.successCount.Add(1)
			p.limiter.recordRefusal()
			isPending = true
		case !isTransient(err):
			return err
		case !p.hasResponded.Load():
			// A gateway that has never responded is more likely a wrong URL than an outage.
			return err
		}
		if !isPending {
			if count := p.successCount.Load(); count != lastSuccessCount || firstFailureTime.IsZero() {
				lastSuccessCount, firstFailureTime = count, time.Now()
			}
			if time.Since(firstFailureTime) >= p.retryTimeout {
				return fmt.Errorf("no request succeeded within the retry timeout of %v: %w", p.retryTimeout, err)
			}
		}
		retryDelay := rand.N(backoff)
		if problem, ok := errors.AsType[*api.Problem](err); ok {
			retryDelay += problem.RetryAfter
		}
		backoff = min(2*backoff, maxBackoff)
		delay.Sleep(ctx, retryDelay)
	}
	return context.Cause(ctx)
}

func isTransient(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable)
}

// isRowError reports whether err concerns one claim, so that other rows can proceed.
func isRowError(err error) bool {
	_, isConflict := errors.AsType[*client.ConflictError](err)
	_, isInvalid := errors.AsType[*claim.FieldError](err)
	_, hasAlias := errors.AsType[aliasError](err)
	return isConflict || isInvalid || hasAlias || errors.Is(err, claim.ErrTooLarge) || errors.Is(err, errRowBlocked)
}
