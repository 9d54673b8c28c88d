package submission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/repeats"
	"github.com/lorvane/quorate/record"
)

// withdrawErasedSubmissions handles the untrusted answer of an entry node that links, which are of one batch, belong to
// erased histories. It reports whether a certified erasure confirms that for one of them. Such a submission gets the answer
// that the ledger would give, without entering a block, and the others of the batch are signed again.
func (b *Submitter) withdrawErasedSubmissions(links []*link) bool {
	ctx, cancel := b.committee.Runtime.LimitRead(b.committee.Runtime.Lifetime)
	defer cancel()
	var reads sync.WaitGroup
	var isConfirmed atomic.Bool
	isListed := map[*link]bool{}
	for _, l := range links {
		if !isListed[l] {
			isListed[l] = true
			reads.Go(func() {
				if b.tryAnswerErasedSubmission(ctx, l.submission) {
					isConfirmed.Store(true)
				}
			})
		}
	}
	if reads.Wait(); !isConfirmed.Load() {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, l := range links[0].batch.links {
		if !l.isResolved {
			l.submission.wasWithdrawn = !isListed[l]
			b.signAgainLocked(l)
		}
	}
	return true
}

// tryAnswerErasedSubmission finishes s if its history has a certified erasure. That history never changes again, so its
// records show whether s repeats one of them.
func (b *Submitter) tryAnswerErasedSubmission(ctx context.Context, s *submission) bool {
	c, claimID := b.committee, s.key.claimID
	if record.IsReviewRequest(s.resolution) {
		return false
	}
	if retention, err := c.ReadNewest(ctx, claimID, quorumclient.SelectWithRetentionState(claimID)...); err != nil || retention[1] == nil {
		return false
	}
	selector := quorumclient.SelectResolution(claimID)
	if s.resolution == nil {
		selector = quorumclient.SelectAttempt(claimID, s.key.attempt)
	}
	newest, err := c.ReadNewest(ctx, claimID, selector)
	if err != nil && !errors.Is(err, quorumclient.ErrNotFound) {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case s.isFinished:
	case err != nil || !s.isRepeatOf(&newest[0].Entry):
		b.failLocked(s, &claim.FieldError{Field: "claim_id", Problem: repeats.ErasedHistoryProblem})
	case s.resolution != nil:
		s.resolutionIndex = newest[0].Certificate.Index
		b.finishLocked(s, true)
		s.pending.resolveAdmission(nil)
	default:
		s.isAttemptTaken, s.earlier = true, nil
		b.finishLocked(s, true)
		go resolveDuplicate(c, s)
	}
	return true
}

// isRepeatOf takes the decision of the attempt of s, or the resolution of its claim ID if s is a resolution.
func (s *submission) isRepeatOf(entry *record.Entry) bool {
	if s.resolution == nil {
		return entry.Decision.ClaimDigest == s.digest
	}
	var carried *claim.Facts
	if subject, err := claim.Parse(s.encoded); err == nil {
		carried = new(subject.GetFacts())
	}
	var request record.ResolutionRequest
	return json.Unmarshal(s.resolution, &request) == nil && repeats.IsRepeatedResolution(entry.Resolution, &request, carried)
}
