package batch

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/verify"
)

// windowFactor times Concurrency bounds the rows that are read and not yet
// reported. A slow row delays the output, and this window keeps it from also
// delaying the submissions behind it.
const windowFactor = 8

// Gateway is the part of api.Client that Submit uses.
type Gateway interface {
	PostClaim(ctx context.Context, subject *claim.Claim, wait time.Duration) (*verify.Result, error)
	PostAmendments(ctx context.Context, subjects []*claim.Claim) (admittedCount int, err error)
	Get(ctx context.Context, claimID string) (*verify.Result, error)
	CheckSubmissionRoute(ctx context.Context) error
}

// SubmitOptions configures Submit.
type SubmitOptions struct {
	// Concurrency is the maximum number of claims that await a decision.
	Concurrency int
	// With IsBulk, the rows after the first LiveRowCount use only the capacity that live claims leave,
	// and wait for it without a timeout.
	IsBulk       bool
	LiveRowCount int
	// RetryTimeout ends the run once a request has failed transiently and no
	// request has succeeded for this long.
	RetryTimeout time.Duration
	// RetriesAborted follows each abort with the next attempt of the same claim.
	RetriesAborted bool
	// LastAttempts is the result of FindLastAttempts for the same input. Only RetriesAborted needs it.
	LastAttempts map[string]int
	// OvertakenAmendments is the result of FindOvertakenAmendments for the same input, or nil.
	OvertakenAmendments map[string]string
}

// Outcome is a row with either its result or Row.Err.
type Outcome struct {
	Row
	Result *verify.Result
}

// task is a row in the window. Its goroutine closes admitted and then done.
type task struct {
	Outcome
	key            attemptKey
	options        client.SubmitOptions
	admitted, done chan struct{}
	// failedLocation, valid after admitted, locates the first row of the history that was not admitted.
	failedLocation string
	// successor is the next task of the history. The mutex of historyTable guards it.
	successor *task
	// isAdmitted is set by the task that submitted this row together with its own.
	isAdmitted bool
}

func (t *task) isAmendment() bool { return claim.GetOriginalID(t.ClaimID) != t.ClaimID }

// skipAfterFailure fails the task unless failedLocation is empty.
func (t *task) skipAfterFailure(failedLocation string) {
	if t.failedLocation = cmp.Or(failedLocation, t.failedLocation); failedLocation != "" && t.Err == nil {
		t.Err = fmt.Errorf("skipped to keep the order of its history, because %s failed", failedLocation)
	}
}

type submitter struct {
	poster         *poster
	limiter        *rowLimiter
	isBulk         bool
	liveRowCount   int
	cancel         context.CancelCauseFunc
	history        historyTable
	retriesAborted bool
	lastAttempts   map[string]int
	laterIDs       map[string]string
	startTime      time.Time
}

// Submit submits rows concurrently and calls report for each, in input order.
// The rows of one history are admitted in input order. After one of them fails
// the rest are skipped: if it were corrected and submitted later, it would
// replace the payout of the amendments that follow it in the file.
//
// Submission is idempotent, so the same input can be submitted again after any
// error. A row error does not stop the run; an error of rows is returned after
// the preceding rows were reported.
func Submit(ctx context.Context, gateway Gateway, rows iter.Seq2[Row, error], options SubmitOptions, report func(Outcome) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limiter := newRowLimiter(options.Concurrency)
	s := &submitter{
		poster:         newPoster(gateway, options.RetryTimeout, limiter),
		limiter:        limiter,
		isBulk:         options.IsBulk,
		liveRowCount:   options.LiveRowCount,
		cancel:         cancel,
		retriesAborted: options.RetriesAborted,
		history:        historyTable{tails: make(map[string]*task), attempts: make(map[attemptKey]*task)},
		lastAttempts:   options.LastAttempts,
		laterIDs:       options.OvertakenAmendments,
		startTime:      time.Now(),
	}
	order := orderCheck{isChecked: make(map[string]bool), newest: make(map[string]amendmentPosition)}
	window := make(chan *task, windowFactor*options.Concurrency)
	var readErr error
	// Submit does not wait for this goroutine, because a read of standard input cannot be interrupted.
	go func() {
		defer close(window)
		readErr = s.startTasks(ctx, rows, window)
	}()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case next, isOpen := <-window:
			if !isOpen {
				return readErr
			}
			if <-next.done; next.Result == nil && ctx.Err() != nil {
				return context.Cause(ctx)
			}
			s.history.releaseTask(next)
			order.checkOutcome(&next.Outcome)
			if err := report(next.Outcome); err != nil {
				return err
			}
		}
	}
}

func (s *submitter) startTasks(ctx context.Context, rows iter.Seq2[Row, error], window chan<- *task) error {
	// invalidLocations maps an original ID to the first invalid row that may belong to its history.
	invalidLocations := make(map[string]string)
	// unattributedLocation is that of the first invalid row that names no history, and so may belong to any.
	unattributedLocation, rowCount := "", 0
	for row, err := range rows {
		if err != nil {
			return err
		}
		if row.Err != nil {
			originalIDs := row.listPossibleHistories()
			for _, originalID := range originalIDs {
				invalidLocations[strings.Clone(originalID)] = cmp.Or(invalidLocations[originalID], row.Location)
			}
			if len(originalIDs) == 0 {
				unattributedLocation = cmp.Or(unattributedLocation, row.Location)
			}
		} else if laterID := s.laterIDs[row.ClaimID]; laterID != "" {
			row.Claim, row.Err = nil, newOvertakenError(laterID)
		}
		row.possibleIDs = nil
		// Acquiring in input order guarantees that a task's predecessor is running.
		if s.limiter.acquireSlot(ctx) != nil {
			break
		}
		next := &task{Outcome: Outcome{Row: row}, admitted: make(chan struct{}), done: make(chan struct{})}
		rowCount++
		next.options.IsBulk = s.isBulk && rowCount > s.liveRowCount
		next.skipAfterFailure(invalidLocations[claim.GetOriginalID(row.ClaimID)])
		if next.isAmendment() {
			next.skipAfterFailure(unattributedLocation)
		}
		predecessor, previousAttempt := s.history.appendTask(next)
		go s.runTask(client.WithSubmitOptions(ctx, next.options), next, predecessor, previousAttempt)
		select {
		case window <- next:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (s *submitter) runTask(ctx context.Context, current, predecessor, previousAttempt *task) {
	defer s.limiter.releaseSlot()
	defer close(current.done)
	if predecessor != nil {
		<-predecessor.admitted
		current.skipAfterFailure(predecessor.failedLocation)
	}
	// A later amendment would supersede an abort before its retry.
	isPipelined := current.isAmendment() && !s.retriesAborted
	if current.Err == nil && !current.isAdmitted && isPipelined {
		s.postAmendments(ctx, current)
	}
	if current.Err == nil && !current.isAdmitted {
		if previousAttempt != nil {
			<-previousAttempt.done // The ledger admits an attempt only after the previous one has aborted.
		}
		// An amendment returns at admission, so that a long history is decided
		// concurrently. Other rows, the common case, need only one request.
		s.postTask(ctx, current, isPipelined)
	}
	if current.Err != nil && current.failedLocation == "" {
		current.failedLocation = current.Location
	}
	close(current.admitted)
	if current.Err == nil && current.Result == nil {
		s.postTask(ctx, current, false)
	}
	current.Claim = nil // The window and the history table must not retain narratives.
}

// postAmendments submits first together with the amendments that wait behind it. It ignores the
// error, because the row that met it is then submitted by itself, with retries.
func (s *submitter) postAmendments(ctx context.Context, first *task) {
	tasks := s.history.listAmendments(first)
	if len(tasks) < 2 {
		return
	}
	subjects := make([]*claim.Claim, len(tasks))
	for index, amendment := range tasks {
		subjects[index] = amendment.Claim
	}
	admittedCount, _ := s.poster.gateway.PostAmendments(ctx, subjects)
	for index, amendment := range tasks {
		amendment.isAdmitted = index < admittedCount
	}
}

func (s *submitter) postTask(ctx context.Context, current *task, returnAtAdmission bool) {
	if current.Err = s.poster.checkAliases(ctx, &current.Row); current.Err == nil {
		current.Result, current.Err = s.poster.postWithRetries(ctx, current.Claim, returnAtAdmission)
	}
	if s.retriesAborted {
		s.retryAborted(ctx, current)
	}
	if current.Err != nil && !isRowError(current.Err) {
		s.cancel(fmt.Errorf("%s: %w", current.Location, current.Err))
	}
}
