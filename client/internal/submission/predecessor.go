package submission

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
)

const (
	// predecessorTimeout limits the wait of a submission that has overtaken its named predecessor.
	predecessorTimeout      = 5 * time.Second
	predecessorPollInterval = 50 * time.Millisecond
)

// waitForPredecessor returns once the named predecessor of s is queued in this client or admitted, or after
// predecessorTimeout. It precedes the queuing of s, because a predecessor that is queued behind s could not pass it.
func (b *Submitter) waitForPredecessor(s *submission) {
	c := b.committee
	if s.predecessorID == "" {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, predecessorTimeout)
	defer cancel()
	for !b.hasQueuedClaim(s.predecessorID) {
		if isAdmitted, _ := isClaimAdmitted(ctx, c, s.predecessorID); isAdmitted || c.Runtime.SleepUnlessClosed(ctx, predecessorPollInterval) != nil {
			return
		}
	}
}

// confirmPredecessor replaces the ledger's check under rules before version 5. It signs nothing before the predecessor
// is admitted, so the amendments of a history then take one consensus round trip each.
func (b *Submitter) confirmPredecessor(s *submission) error {
	c := b.committee
	if queued := b.findQueuedPredecessor(s); queued != nil {
		select {
		case <-queued.resolved:
		case <-s.ctx.Done():
		}
	}
	if isAdmitted, err := isClaimAdmitted(s.ctx, c, s.predecessorID); isAdmitted || err != nil {
		return err
	}
	return &ConflictError{Code: CodeUnknownPredecessor}
}

// isClaimAdmitted returns true if f+1 nodes have an attempt or a resolution of claimID, and false if a quorum has none.
func isClaimAdmitted(ctx context.Context, c *quorumclient.Committee, claimID string) (isAdmitted bool, err error) {
	err = c.RunQuery(ctx, claimID, func(_ *quorumclient.Query, progress quorumclient.QueryProgress) bool {
		var admittedCount, unknownCount int
		for _, state := range progress.States {
			switch {
			case state == nil:
			case len(state.Attempts) > 0 || state.ResolutionRecordIndex != nil:
				admittedCount++
			default:
				unknownCount++
			}
		}
		isAdmitted = admittedCount >= progress.Voters.WeakQuorumSize
		return isAdmitted || unknownCount >= progress.Voters.Quorum
	})
	return isAdmitted, err
}

func (b *Submitter) hasQueuedClaim(claimID string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	h := b.histories[claim.GetOriginalID(claimID)]
	return h != nil && slices.ContainsFunc(h.queue, func(s *submission) bool { return s.key.claimID == claimID && !s.isFinished })
}

// findQueuedPredecessor returns the submission of the named predecessor that is queued before s, or nil.
func (b *Submitter) findQueuedPredecessor(s *submission) *Pending {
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
