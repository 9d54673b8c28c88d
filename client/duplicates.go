package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
)

// maxRefusalQueryCount bounds the claim IDs that a burst of refusals puts on the link ahead of a read. A burst
// of 2,000 takes four round trips.
const maxRefusalQueryCount = 512

// resolveDuplicate reports the admission of s together with the decision that it may already
// have. If the attempt is still pending, the follower delivers the decision.
func (c *committee) resolveDuplicate(s *submission) {
	resolve := sync.OnceFunc(func() { s.pending.resolveAdmission(nil) })
	defer resolve()
	defer context.AfterFunc(s.ctx, resolve)()
	lifetime := c.runtime.lifetime
	for {
		newest, err := c.readNewest(lifetime, s.key.claimID, selectWithLaterRecords(s.key.claimID, selectAttempt(s.key.claimID, s.key.attempt))...)
		if err == nil {
			s.pending.laterRecords.Store(newLaterRecords(newest))
			c.follower.deliverRecords(newest[0])
			return
		}
		// After any other error the decision may precede the follower's position, so only this read can deliver it.
		if errors.Is(err, ErrPending) || s.pending.hasLeftGeneration() || c.runtime.sleepUnlessClosed(lifetime, minQueryRetryInterval) != nil {
			return
		}
	}
}

// resolveOverload answers a submission for which there is no capacity. ErrOverloaded would tell the
// caller that the claim is not admitted, so a quorum must confirm that no earlier submission has admitted it.
func (b *submitter) resolveOverload(s *submission) {
	c := b.committee
	ctx, cancel := c.runtime.limitRead(s.ctx)
	defer cancel()
	isAdmitted, err := false, s.authorization.renewExpiry(ctx)
	if err == nil {
		isAdmitted, err = b.readAdmission(s.ctx, s)
	}
	switch {
	case err != nil:
		s.pending.resolveAdmission(err)
	case isAdmitted:
		s.pending.waiter = c.follower.addWaiter(s.digest)
		c.resolveDuplicate(s)
	default:
		s.pending.resolveAdmission(cmp.Or(c.checkModels(), ErrOverloaded))
	}
}

// readAdmission returns the answer of a quorum to whether the attempt of s is admitted with the content of s.
func (b *submitter) readAdmission(ctx context.Context, s *submission) (isAdmitted bool, err error) {
	c := b.committee
	if b.refusalQueries.Acquire(ctx, 1) != nil {
		return false, c.explainFailure(getContextError(ctx))
	}
	defer b.refusalQueries.Release(1)
	ctx, cancel := c.runtime.limitRead(ctx)
	defer cancel()
	err = c.runQuery(ctx, s.key.claimID, func(_ *query, progress queryProgress) bool {
		var admittedCount, unknownCount int
		for _, state := range progress.states {
			switch {
			case state == nil:
			case len(state.Attempts) >= s.key.attempt && bytes.Equal(state.Attempts[s.key.attempt-1].ClaimDigest, s.digest[:]):
				admittedCount++
			default:
				unknownCount++
			}
		}
		isAdmitted = admittedCount >= c.quorum
		return isAdmitted || unknownCount >= c.quorum
	})
	return isAdmitted, err
}
