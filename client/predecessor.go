package client

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	// predecessorTimeout limits the wait of a submission that has overtaken its named predecessor.
	predecessorTimeout      = 5 * time.Second
	predecessorPollInterval = 50 * time.Millisecond
)

// waitForPredecessor returns once the named predecessor of s is queued in this client or admitted, or after
// predecessorTimeout. It precedes the queuing of s, because a predecessor that is queued behind s could not pass it.
func (b *submitter) waitForPredecessor(s *submission) {
	c := b.committee
	if s.predecessorID == "" {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, predecessorTimeout)
	defer cancel()
	for !b.hasQueuedClaim(s.predecessorID) {
		if isAdmitted, _ := c.isClaimAdmitted(ctx, s.predecessorID); isAdmitted || c.runtime.sleepUnlessClosed(ctx, predecessorPollInterval) != nil {
			return
		}
	}
}

// confirmPredecessor replaces the ledger's check under rules before version 5. It signs nothing before the predecessor
// is admitted, so the amendments of a history then take one consensus round trip each.
func (b *submitter) confirmPredecessor(s *submission) error {
	c := b.committee
	if queued := b.findQueuedPredecessor(s); queued != nil {
		select {
		case <-queued.resolved:
		case <-s.ctx.Done():
		}
	}
	if isAdmitted, err := c.isClaimAdmitted(s.ctx, s.predecessorID); isAdmitted || err != nil {
		return err
	}
	return &ConflictError{Code: CodeUnknownPredecessor}
}

// isClaimAdmitted returns true if f+1 nodes have an attempt or a resolution of claimID, and false if a quorum has none.
func (c *committee) isClaimAdmitted(ctx context.Context, claimID string) (isAdmitted bool, err error) {
	err = c.runQuery(ctx, claimID, func(_ *query, progress queryProgress) bool {
		var admittedCount, unknownCount int
		for _, state := range progress.states {
			switch {
			case state == nil:
			case len(state.Attempts) > 0 || state.ResolutionRecordIndex != nil:
				admittedCount++
			default:
				unknownCount++
			}
		}
		isAdmitted = admittedCount >= c.weakQuorumSize
		return isAdmitted || unknownCount >= c.quorum
	})
	return isAdmitted, err
}

func (b *submitter) hasQueuedClaim(claimID string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	h := b.histories[claim.GetOriginalID(claimID)]
	return h != nil && slices.ContainsFunc(h.queue, func(s *submission) bool { return s.key.claimID == claimID && !s.isFinished })
}

// findQueuedPredecessor returns the submission of the named predecessor that is queued before s, or nil.
func (b *submitter) findQueuedPredecessor(s *submission) *Pending {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, earlier := range s.history.queue {
		if earlier == s {
			break
		} else if earlier.key.claimID == s.predecessorID && !earlier.isFinished {
			return earlier.pending
		}
	}
	return nil
}
