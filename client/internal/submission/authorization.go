package submission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

type authorizationKey struct{}

// authorization caches the result of a caller's check. The nil value always authorizes.
type authorization struct {
	check func(context.Context) (time.Time, error)
	// checkLock lets the submissions of one context share a check.
	checkLock *semaphore.Weighted
	expiry    atomic.Pointer[time.Time]
}

// WithAuthorization lets the submissions of ctx be signed and sent only before the expiry that check has last returned.
func WithAuthorization(ctx context.Context, check func(context.Context) (expiry time.Time, err error)) context.Context {
	return context.WithValue(ctx, authorizationKey{}, &authorization{check: check, checkLock: semaphore.NewWeighted(1)})
}

func (a *authorization) isCurrent() bool {
	if a == nil {
		return true
	}
	expiry := a.expiry.Load()
	return expiry != nil && time.Now().Before(*expiry)
}

// renewExpiry calls check unless the authorization is current.
func (a *authorization) renewExpiry(ctx context.Context) error {
	if a.isCurrent() {
		return nil
	}
	if a.checkLock.Acquire(ctx, 1) != nil {
		return quorumclient.NewUnavailableError(quorumclient.GetContextError(ctx))
	}
	defer a.checkLock.Release(1)
	if a.isCurrent() {
		return nil
	}
	expiry, err := a.check(ctx)
	if err == nil {
		a.expiry.Store(&expiry)
	}
	return err
}

// renewAuthorizationsLocked keeps each submission of h whose authorization has expired out of runs until it is renewed.
func (b *Submitter) renewAuthorizationsLocked(h *history) {
	for _, s := range h.queue {
		if s.isPrepared && !s.authorization.isCurrent() {
			s.isPrepared = false
			hint := historyHint{isAttemptTaken: s.isAttemptTaken}
			go func() { b.finishPreparation(s, hint, s.authorization.renewExpiry(s.ctx)) }()
		}
	}
}

// authorizeBatches reports whether the signed batches may be sent now. It also checks the submissions whose
// callers have left, because the signature covers them. A batch with a denied submission is never sent again.
func (b *Submitter) authorizeBatches(batches []*batch) bool {
	ctx, cancel := context.WithTimeout(b.committee.Runtime.Lifetime, quorumclient.CallTimeout)
	defer cancel()
	var links []*link
	b.mutex.Lock()
	for _, signed := range batches {
		links = append(links, signed.links...)
	}
	links = slices.DeleteFunc(links, func(l *link) bool { return l.submission.isFinished && !l.submission.hasFailed })
	b.mutex.Unlock()
	isExpired := func(l *link) bool { return !l.submission.authorization.isCurrent() }
	var renewals sync.WaitGroup
	for _, l := range links {
		if isExpired(l) {
			renewals.Go(func() {
				if err := l.submission.authorization.renewExpiry(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, quorumclient.ErrUnavailable) {
					b.withdrawDelivery(l)
				}
			})
		}
	}
	renewals.Wait()
	return !slices.ContainsFunc(links, isExpired)
}

// withdrawDelivery ends the submission of denied, and has the others of its delivery signed again. That covers
// every batch, because a run can span several. The ledger admits at most one of the signed copies of a
// submission, and the rejection of a later copy voids the earlier ones.
func (b *Submitter) withdrawDelivery(denied *link) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !denied.submission.isFinished {
		b.interruptLocked(denied.submission, errors.New("the signed submission is no longer authorized"))
	}
	for _, signed := range denied.batch.delivery.batches {
		for _, l := range signed.links {
			if !l.isResolved {
				b.signAgainLocked(l)
			}
		}
	}
}
