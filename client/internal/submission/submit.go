package submission

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// Pending is a submission whose decision may not exist yet. It needs no cleanup.
type Pending struct {
	committee *quorumclient.Committee
	// logVersion is that of committee at the submission.
	logVersion uint64
	// abandon ends the context of the submission.
	abandon context.CancelCauseFunc
	// resolved is closed once err, or else waiter, is final.
	resolved chan struct{}
	err      error
	waiter   *quorumclient.Waiter
	// LaterRecords is set before waiter is final, if the attempt was decided before this submission.
	laterRecords atomic.Pointer[quorumclient.LaterRecords]
}

// Submit returns once a quorum has admitted subject.
func (b *Submitter) Submit(ctx context.Context, subject *claim.Claim) (*Pending, error) {
	s, err := b.newClaimSubmission(ctx, subject)
	if err != nil {
		return nil, err
	}
	if b.tryJoinPendingClaim(s) {
		return s.pending, nil
	}
	if _, err := b.submitInOrder(s); err != nil {
		return nil, err
	}
	return s.pending, nil
}

// Enqueue gives subject its position in its history, and does not block.
func (b *Submitter) Enqueue(ctx context.Context, subject *claim.Claim) (*Pending, error) {
	s, err := b.newClaimSubmission(ctx, subject)
	if err != nil {
		return nil, err
	}
	if _, err := b.enqueueSubmissions(s); err != nil {
		s.pending.abandon(nil)
		return nil, err
	}
	return s.pending, nil
}

// SubmitAmendments submits amendments of one original, each of which depends on the one before it.
// It returns how many were admitted, and the error of the next one.
func (b *Submitter) SubmitAmendments(ctx context.Context, subjects []*claim.Claim) (admittedCount int, err error) {
	var submissions []*submission
	for _, subject := range subjects {
		var s *submission
		if s, err = b.newClaimSubmission(ctx, subject); err != nil {
			break
		}
		submissions = append(submissions, s)
		if s.predecessorID != "" {
			ctx = WithSubmitOptions(ctx, SubmitOptions{IsBulk: s.isBulk})
		}
	}
	admittedCount, admissionErr := b.submitInOrder(submissions...)
	return admittedCount, cmp.Or(admissionErr, err)
}

// SubmitResolution returns the index of the resolution's record, as f+1 nodes report it. encodedClaim may be nil.
func (b *Submitter) SubmitResolution(ctx context.Context, claimID string, encodedRequest, encodedClaim []byte) (recordIndex uint64, err error) {
	s := &submission{key: attemptKey{claimID: claimID}, resolution: encodedRequest, encoded: encodedClaim}
	if err := b.completeSubmission(ctx, s); err != nil {
		return 0, err
	}
	if _, err := b.submitInOrder(s); err != nil {
		return 0, err
	}
	return s.resolutionIndex, nil
}

// submitInOrder queues submissions of one history, of which none may be admitted unless the one before it is.
// It returns how many were admitted, and the error of the next one.
func (b *Submitter) submitInOrder(submissions ...*submission) (admittedCount int, err error) {
	if len(submissions) == 0 {
		return 0, nil
	}
	b.waitForPredecessor(submissions[0])
	queuedCount, err := b.enqueueSubmissions(submissions...)
	for _, s := range submissions[queuedCount:] {
		if errors.Is(err, ErrOverloaded) {
			go b.resolveOverload(s)
		} else {
			s.pending.resolveAdmission(err)
		}
	}
	for index, s := range submissions {
		if err := s.pending.WaitAdmitted(); err != nil {
			return index, err
		}
	}
	return len(submissions), nil
}

func (b *Submitter) newClaimSubmission(ctx context.Context, subject *claim.Claim) (*submission, error) {
	subject = subject.WithDefaultAttempt()
	if err := subject.Validate(); err != nil {
		return nil, err
	}
	options := GetSubmitOptions(ctx)
	if err := options.Validate(subject.ID); err != nil {
		return nil, err
	}
	facts := subject.GetFacts()
	s := &submission{
		key: attemptKey{subject.ID, subject.Attempt}, digest: facts.ComputeDigest(), encoded: subject.Encode(),
		predecessorID: options.PredecessorID, isBulk: options.IsBulk,
		optionByteCount: len(wire.SubmissionOptions{PredecessorID: options.PredecessorID, IsBulk: options.IsBulk}.AppendToToken("")),
	}
	return s, b.completeSubmission(ctx, s)
}

// completeSubmission sets the remaining fields of s, of which the key and the content are set.
func (b *Submitter) completeSubmission(ctx context.Context, s *submission) error {
	if ctx.Err() != nil {
		return quorumclient.NewUnavailableError(quorumclient.GetContextError(ctx))
	}
	if err := s.setToken(ctx); err != nil {
		return err
	}
	committee := b.committee
	if err := committee.CheckAccess(); err != nil {
		return err
	}
	ctx, abandon := context.WithCancelCause(ctx)
	s.ctx, s.pending = ctx, &Pending{
		committee: committee, logVersion: committee.GetLogVersion(), abandon: abandon, resolved: make(chan struct{}),
	}
	// During an outage of the models, the hint tells a repeated submission from a new one.
	s.needsHint = !s.key.isFirstOfHistory() || committee.CheckModels() != nil
	s.isPrepared = !s.needsHint && s.authorization == nil
	return nil
}

// WaitAdmitted blocks until the submission is admitted or refused, or its context ends.
func (p *Pending) WaitAdmitted() error {
	<-p.resolved
	if _, isConflict := errors.AsType[*ConflictError](p.err); isConflict && p.hasLeftGeneration() {
		return quorumclient.ErrLossAccepted
	}
	return p.err
}

// Wait returns the verified result of the attempt. If ctx ends before the admission, the submission ends too.
func (p *Pending) Wait(ctx context.Context) (*verify.Result, error) {
	select {
	case <-p.resolved:
	case <-ctx.Done():
		p.abandon(quorumclient.GetContextError(ctx))
	}
	if err := p.WaitAdmitted(); err != nil {
		return nil, err
	}
	select {
	case <-p.waiter.Decided:
	case <-ctx.Done():
	case <-p.committee.Runtime.Lifetime.Done():
		return nil, quorumclient.NewUnavailableError(context.Cause(p.committee.Runtime.Lifetime))
	}
	isFinished := isClosed(p.waiter.Decided)
	switch {
	case p.hasLeftGeneration() || isFinished && p.waiter.Decision == nil:
		return nil, quorumclient.ErrLossAccepted
	case !isFinished:
		return nil, fmt.Errorf("%w: %w", quorumclient.ErrPending, quorumclient.GetContextError(ctx))
	}
	result := p.waiter.Decision.BuildResult()
	if later := p.laterRecords.Load(); later != nil {
		later.AnnotateResult(result)
	}
	return result, nil
}

func (p *Pending) hasLeftGeneration() bool { return p.committee.GetLogVersion() != p.logVersion }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (p *Pending) resolveAdmission(err error) {
	p.err = err
	close(p.resolved)
	p.abandon(nil)
}

// historyHint is what f+1 nodes report about the history of a submission. It may be outdated,
// which costs a predecessor mismatch, but it describes a state that really existed.
type historyHint struct {
	head []byte
	// isAttemptTaken means that the ledger will not admit the submission as a new attempt.
	isAttemptTaken bool
}

// prepareSubmission authorizes s, and makes the reads that precede the signing of an amendment or a later attempt.
func (b *Submitter) prepareSubmission(s *submission) {
	c := b.committee
	if err := s.authorization.renewExpiry(s.ctx); err != nil || !s.needsHint {
		b.finishPreparation(s, historyHint{}, err)
		return
	}
	hint, err := readHistoryHint(s.ctx, c, s.key)
	if err == nil && s.key.attempt > 1 && !hint.isAttemptTaken {
		hint.isAttemptTaken, err = checkPreviousAttempt(s.ctx, c, s.key)
	}
	if err == nil && s.predecessorID != "" && !c.AcceptsSubmissionOptions() {
		if !hint.isAttemptTaken {
			err = b.confirmPredecessor(s)
		}
		s.predecessorID = ""
	}
	if err == nil && !hint.isAttemptTaken && s.resolution == nil {
		err = c.CheckModels()
	}
	b.finishPreparation(s, hint, err)
}

func readHistoryHint(ctx context.Context, c *quorumclient.Committee, key attemptKey) (historyHint, error) {
	var hint historyHint
	err := c.RunQuery(ctx, key.claimID, func(_ *quorumclient.Query, progress quorumclient.QueryProgress) bool {
		countStates := func(predicate func(*wire.ClaimState) bool) (count int) {
			for _, state := range progress.States {
				if state != nil && predicate(state) {
					count++
				}
			}
			return count
		}
		hint.isAttemptTaken = countStates(quorumclient.SelectAttempt(key.claimID, key.attempt).IsAdmitted) >= progress.Voters.WeakQuorumSize
		for _, candidate := range progress.States {
			head := candidate.GetHeadDigest()
			hasHead := func(state *wire.ClaimState) bool { return bytes.Equal(state.HeadDigest, head) }
			if len(head) > 0 && countStates(hasHead) >= progress.Voters.WeakQuorumSize {
				hint.head = head
				break
			}
		}
		return true
	})
	return hint, err
}

// checkPreviousAttempt refuses an attempt whose previous attempt is not yet decided. The ledger
// would refuse it too, but a node could keep the signed bytes and have them admitted after the
// abort, although the caller was told of a conflict.
func checkPreviousAttempt(ctx context.Context, c *quorumclient.Committee, key attemptKey) (isCommitted bool, err error) {
	newest, err := c.ReadNewest(ctx, key.claimID, quorumclient.SelectClaim(key.claimID))
	if err != nil && !errors.Is(err, quorumclient.ErrNotFound) && !errors.Is(err, quorumclient.ErrPending) {
		return false, err
	}
	if err == nil {
		if decision := newest[0].Entry.Decision; decision.IsCommit() || decision.Attempt >= key.attempt-1 {
			return decision.IsCommit(), nil
		}
	}
	return false, &ConflictError{Code: CodePreviousAttemptNotAborted}
}

// buildConflictError adds the decision at recordIndex, which f+1 receipts name, to a refusal.
func buildConflictError(ctx context.Context, c *quorumclient.Committee, code string, recordIndex uint64) error {
	conflicting, err := c.FetchRecord(ctx, recordIndex)
	if err != nil {
		return err
	}
	conflict := &ConflictError{Code: code}
	if conflicting.Entry.Decision != nil {
		conflict.Standing = conflicting.BuildResult()
	}
	return conflict
}
