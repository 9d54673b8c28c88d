package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/sim/preload"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

const (
	retryDelay         = 250 * time.Millisecond
	overloadRetryDelay = time.Second
	maxReadsInFlight   = 10_000
	// variantIndexOffset separates the content of conflicts and amendments from the originals.
	variantIndexOffset = 1 << 40
	overloadCode       = "overloaded"
)

// The second seed of each random stream.
const (
	submissionStream = iota
	readStream
)

type arrivalKind uint8

const (
	originalArrival arrivalKind = iota
	duplicateArrival
	conflictArrival
	amendmentArrival
)

// arrival determines the content of one submission.
type arrival struct {
	kind        arrivalKind
	scheduledAt time.Duration
	// originalIndex selects the claim ID, and number is unique to the arrival.
	originalIndex, number uint64
}

// generateLoad returns once every operation has ended. Ending loadContext abandons the
// remaining ones, which count as undecided; ending ctx abandons the run.
func (r *run) generateLoad(ctx, loadContext context.Context) {
	var operations sync.WaitGroup
	operations.Go(func() { r.generateReads(loadContext, &operations) })
	operations.Go(func() { r.generateBulkLoad(loadContext, &operations) })
	random := rand.New(rand.NewPCG(r.Scenario.Seed, submissionStream))
	slots := make(chan struct{}, r.Scenario.Load.MaxInFlight)
	var number uint64
	// Waiting for a slot delays later arrivals without changing their scheduled times, so the
	// load is open-loop and the backlog takes no memory.
	for scheduledAt, isBurst := range scheduleArrivals(r.Scenario, 1, random) {
		r.sleepUntil(loadContext, scheduledAt)
		if ctx.Err() != nil {
			break
		}
		slots <- struct{}{}
		number++
		next := r.drawArrival(random, isBurst)
		next.scheduledAt, next.number = scheduledAt, number
		operations.Go(func() {
			defer func() { <-slots }()
			r.submitArrival(loadContext, next)
		})
	}
	r.sleepUntil(loadContext, r.Scenario.Duration)
	operations.Wait()
}

func (r *run) drawArrival(random *rand.Rand, isBurst bool) arrival {
	load, originalCount := &r.Scenario.Load, r.originalCount.Load()
	kind := originalArrival
	switch draw := random.Float64(); {
	case isBurst || originalCount == 0:
	case draw < load.DuplicateFraction:
		kind = duplicateArrival
	case draw < load.DuplicateFraction+load.ConflictFraction:
		kind = conflictArrival
	case draw < load.DuplicateFraction+load.ConflictFraction+load.AmendmentFraction:
		kind = amendmentArrival
	}
	if kind == originalArrival {
		r.originalCount.Add(1)
		return arrival{kind: kind, originalIndex: originalCount}
	}
	return arrival{kind: kind, originalIndex: drawEarlierClaim(random, load.ZipfExponent, originalCount)}
}

func (r *run) formatClaimID(originalIndex uint64) string {
	if r.PreloadCount > 0 {
		return preload.FormatClaimID(r.PreloadCount + originalIndex)
	}
	return r.claimIDPrefix + strconv.FormatUint(originalIndex, 10)
}

func (r *run) buildClaim(next arrival) *claim.Claim {
	contentIndex := next.originalIndex
	if next.kind == conflictArrival || next.kind == amendmentArrival {
		contentIndex = variantIndexOffset + next.number
	}
	subject := simmodel.GenerateClaim(r.Scenario.Seed, contentIndex, r.Scenario.Load.NarrativeBytes)
	subject.ID = r.formatClaimID(next.originalIndex)
	if next.kind == amendmentArrival {
		subject.ID += "~" + strconv.FormatUint(next.number, 10)
		// The default policy approves an amendment only for the loss of its original.
		original := simmodel.GenerateClaim(r.Scenario.Seed, next.originalIndex, 0)
		subject.LossDate, subject.Coverage = original.LossDate, original.Coverage
	}
	return subject
}

func (r *run) submitArrival(ctx context.Context, next arrival) {
	subject := r.buildClaim(next)
	decision := r.submitAttempt(ctx, subject, next.scheduledAt)
	retriesAborts := r.Scenario.Load.RetryAborted && next.kind != duplicateArrival
	for disagreementCount := 0; retriesAborts && decision != nil && !decision.IsCommit() && subject.Attempt < claim.MaxAttempt; {
		if decision.IsDisagreement() {
			disagreementCount++
		}
		if disagreementCount >= r.target.policy.GetMaxAttempts() {
			break
		}
		subject.Attempt++
		decision = r.submitAttempt(ctx, subject, r.getOffset())
	}
	// A read right after a history changed is the one that a lagging node would get wrong.
	if decision != nil && next.kind == amendmentArrival && r.Scenario.Load.ReadsPerClaim > 0 {
		r.readClaim(ctx, r.formatClaimID(next.originalIndex), true)
	}
}

// submitAttempt returns the decision of subject, or nil. The latency of a retry counts from scheduledAt too.
func (r *run) submitAttempt(ctx context.Context, subject *claim.Claim, scheduledAt time.Duration) *history.Decision {
	for {
		submission := r.sendSubmission(ctx, subject, scheduledAt)
		if !r.Scenario.Load.RetryOverloaded || submission.Refusal == nil || submission.Refusal.Code != overloadCode {
			return submission.Decision
		}
		r.sleepUntil(ctx, r.getOffset()+overloadRetryDelay+rand.N(overloadRetryDelay))
	}
}

// sendSubmission records and returns one submission.
func (r *run) sendSubmission(ctx context.Context, subject *claim.Claim, scheduledAt time.Duration) *history.Submission {
	submission := &history.Submission{
		Facts: subject.GetFacts(), IsBulk: client.GetSubmitOptions(ctx).IsBulk,
		ScheduledAt: scheduledAt, SentAt: history.Never, AdmittedAt: history.Never, EndedAt: history.Never,
	}
	defer r.recorder.RecordSubmission(submission)
	r.inFlightCount.Add(1)
	defer r.inFlightCount.Add(-1)
	reportAdmission := func() { submission.AdmittedAt = min(submission.AdmittedAt, r.getOffset()) }
	for isRetry := false; ctx.Err() == nil; isRetry = true {
		submission.SentAt = min(submission.SentAt, r.getOffset())
		result, err := r.target.service.decideClaim(ctx, subject, reportAdmission)
		conflict, isConflict := errors.AsType[*client.ConflictError](err)
		switch {
		case err == nil:
			if submission.Decision = r.recorder.RecordResult(result); !result.Decision.IsCommit() {
				r.abortedClaims.Store(subject.ID, *subject)
			}
		case isConflict:
			submission.Refusal = &history.Refusal{Code: conflict.Code, IsConflict: true}
			if conflict.Standing != nil {
				r.recorder.RecordResult(conflict.Standing)
			}
		case errors.Is(err, client.ErrOverloaded) && !isRetry:
			submission.Refusal = &history.Refusal{Code: overloadCode}
		case ctx.Err() != nil:
			return submission
		case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrPending), errors.Is(err, client.ErrOverloaded):
			// An earlier transmission may have been admitted, so not even a 429 ends the attempt.
			r.sleepUntil(ctx, r.getOffset()+retryDelay)
			continue
		default:
			r.recorder.RecordUnexpectedError(fmt.Errorf("submit %s: %w", subject.ID, err))
		}
		submission.EndedAt = r.getOffset()
		r.endedCount.Add(1)
		r.lastProgressAt.Store(int64(submission.EndedAt))
		if submission.Decision != nil && r.ObserveDecision != nil {
			r.ObserveDecision(submission)
		}
		break
	}
	return submission
}

// generateReads issues reads_per_claim reads for each arrival outside bursts.
func (r *run) generateReads(ctx context.Context, operations *sync.WaitGroup) {
	random := rand.New(rand.NewPCG(r.Scenario.Seed, readStream))
	slots := make(chan struct{}, maxReadsInFlight)
	for scheduledAt, isBurst := range scheduleArrivals(r.Scenario, r.Scenario.Load.ReadsPerClaim, random) {
		if !r.sleepUntil(ctx, scheduledAt) || r.getOffset() > r.Scenario.Duration+time.Second {
			return
		}
		originalCount := r.originalCount.Load()
		if isBurst || originalCount == 0 {
			continue
		}
		claimID, isLatest := r.formatClaimID(drawEarlierClaim(random, r.Scenario.Load.ZipfExponent, originalCount)), random.IntN(2) == 0
		slots <- struct{}{}
		operations.Go(func() {
			defer func() { <-slots }()
			read := r.performRead(ctx, r.target.service, claimID, isLatest)
			read.ScheduledAt = scheduledAt
			r.recorder.RecordRead(read)
		})
	}
}

func (r *run) readClaim(ctx context.Context, claimID string, isLatest bool) {
	r.recorder.RecordRead(r.performRead(ctx, r.target.service, claimID, isLatest))
}

func (r *run) performRead(ctx context.Context, source service, claimID string, isLatest bool) *history.Read {
	get := source.Get
	if isLatest {
		get = source.GetLatest
	}
	read := &history.Read{ClaimID: claimID, IsLatest: isLatest, SentAt: r.getOffset()}
	read.ScheduledAt = read.SentAt
	result, err := get(ctx, claimID)
	read.ReturnedAt = r.getOffset()
	switch {
	case err == nil:
		if read.Decision = r.recorder.RecordResult(result); read.Decision != nil {
			read.Status, read.SupersededBy = history.ReadFound, result.SupersededBy
			if result.Finalization != nil {
				read.FinalizationSequence = result.Finalization.Record.Finalization.Sequence
			}
		}
	case errors.Is(err, client.ErrPending):
		read.Status = history.ReadPending
	case errors.Is(err, client.ErrNotFound):
		read.Status = history.ReadNotFound
	case ctx.Err() == nil && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrOverloaded):
		r.recorder.RecordUnexpectedError(fmt.Errorf("read %s: %w", claimID, err))
	}
	return read
}
