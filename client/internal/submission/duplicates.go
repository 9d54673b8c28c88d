package submission

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// maxRefusalQueryCount bounds the claim IDs that a burst of refusals puts on the link ahead of a read. A burst
// of 2,000 takes four round trips.
const maxRefusalQueryCount = 512

// tryJoinPendingClaim resolves s without ordering it if this client has had the same claim admitted, and a quorum still lacks its
// decision. A caller waits for a slow model by repeating its submission, which every node would otherwise store again.
func (b *Submitter) tryJoinPendingClaim(s *submission) bool {
	c := b.committee
	waiter := c.Follower.FindAdmittedWaiter(s.digest, s.tokenName)
	if waiter == nil || s.authorization.renewExpiry(s.ctx) != nil {
		return false
	}
	if _, err := c.ReadNewest(s.ctx, s.key.claimID, quorumclient.SelectAttempt(s.key.claimID, s.key.attempt)); !errors.Is(err, quorumclient.ErrPending) {
		return false
	}
	s.pending.waiter = waiter
	s.pending.resolveAdmission(nil)
	return true
}

// resolveDuplicate reports the admission of s together with the decision that it may already
// have. If the attempt is still pending, the follower delivers the decision.
func resolveDuplicate(c *quorumclient.Committee, s *submission) {
	resolve := sync.OnceFunc(func() { s.pending.resolveAdmission(nil) })
	defer resolve()
	defer context.AfterFunc(s.ctx, resolve)()
	lifetime := c.Runtime.Lifetime
	for {
		newest, err := c.ReadNewest(lifetime, s.key.claimID, quorumclient.SelectWithLaterRecords(s.key.claimID, quorumclient.SelectAttempt(s.key.claimID, s.key.attempt))...)
		if err == nil {
			s.pending.laterRecords.Store(quorumclient.NewLaterRecords(newest))
			c.Follower.DeliverRecords(newest[0])
			return
		}
		// After any other error the decision may precede the follower's position, so only this read can deliver it.
		if errors.Is(err, quorumclient.ErrPending) || s.pending.hasLeftGeneration() || c.Runtime.SleepUnlessClosed(lifetime, quorumclient.MinQueryRetryInterval) != nil {
			return
		}
	}
}

// resolveOverload answers a submission for which there is no capacity. ErrOverloaded would tell the
// caller that the claim is not admitted, so a quorum must confirm that no earlier submission has admitted it.
func (b *Submitter) resolveOverload(s *submission) {
	c := b.committee
	ctx, cancel := c.Runtime.LimitRead(s.ctx)
	defer cancel()
	isAdmitted, err := false, s.authorization.renewExpiry(ctx)
	if err == nil {
		isAdmitted, err = b.readAdmission(s.ctx, s)
	}
	switch {
	case err != nil:
		s.pending.resolveAdmission(err)
	case isAdmitted:
		s.pending.waiter = c.Follower.AddWaiter(s.digest)
		resolveDuplicate(c, s)
	default:
		s.pending.resolveAdmission(cmp.Or(c.CheckModels(), ErrOverloaded))
	}
}

// readAdmission returns the answer of a quorum to whether the attempt of s is admitted with the content of s.
func (b *Submitter) readAdmission(ctx context.Context, s *submission) (isAdmitted bool, err error) {
	c := b.committee
	if b.refusalQueries.Acquire(ctx, 1) != nil {
		return false, c.ExplainFailure(quorumclient.GetContextError(ctx))
	}
	defer b.refusalQueries.Release(1)
	ctx, cancel := c.Runtime.LimitRead(ctx)
	defer cancel()
	err = c.RunQuery(ctx, s.key.claimID, func(_ *quorumclient.Query, progress quorumclient.QueryProgress) bool {
		var admittedCount, unknownCount int
		for _, state := range progress.States {
			switch {
			case state == nil:
			case len(state.Attempts) >= s.key.attempt && bytes.Equal(state.Attempts[s.key.attempt-1].ClaimDigest, s.digest[:]):
				admittedCount++
			default:
				unknownCount++
			}
		}
		isAdmitted = admittedCount >= progress.Voters.Quorum
		return isAdmitted || unknownCount >= progress.Voters.Quorum
	})
	return isAdmitted, err
}
