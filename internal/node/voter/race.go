package voter

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

// firstRevoteCallIndex keeps model.Call.Index distinct between the two ballots of an attempt.
const firstRevoteCallIndex = 100

var errTimeout = errors.New("model call timed out; raise expiry in node.json if the model needs more time")

// race runs the calls for one ballot. The primary call runs on the ballot's goroutine, and a timer
// starts the hedges, so a ballot that needs none costs no further goroutine.
type race struct {
	evaluator *ModelEvaluator
	attempt   *Attempt
	settings  *model.CallSettings
	schedule  hedgeSchedule
	// startTime is a value of the evaluator's now, and deadline a value of its timeoutTime, which its mutex guards.
	startTime, deadline time.Duration
	// minServedCount is the limiter's servedCount from which the race may hedge.
	minServedCount int
	// ctx ends with the race.
	ctx    context.Context
	cancel context.CancelFunc

	// mutex is locked before the evaluator's.
	mutex sync.Mutex
	timer *time.Timer
	// Of the extraCallCount extra calls, runningCount have not ended.
	extraCallCount, runningCount int
	// failedCheckCount is the number of replies that the policy has rejected.
	failedCheckCount atomic.Int32
	// hasFailedCall is set when the primary call fails. A hedge would then ignore its back-off.
	hasFailedCall bool
	// hasAbstained is set when the primary call has ended without an answer, after any retries.
	hasAbstained bool
	// extraContext ends at the decision, and with the race unless its hedges are retained. It is nil
	// before the first extra call.
	extraContext     context.Context
	cancelExtraCalls context.CancelFunc
	// result is set if something other than the primary call has ended the race.
	result *Evaluation
	// winnerNumber is the number of the extra call whose answer is the result, or 0.
	winnerNumber int
	// spareAnswer is the first answer after the end of the race, and successor the second ballot that takes it.
	spareAnswer *Evaluation
	successor   *race
}

// raceCalls returns the first valid answer among the calls for the ballot. If every call fails, it
// returns the abstention of the primary call.
func (e *ModelEvaluator) raceCalls(ctx context.Context, attempt *Attempt) Evaluation {
	r := e.startRace(ctx, attempt)
	evaluation := r.callWithRetries()
	if evaluation.AbstentionReason != "" {
		r.countFailedCheck(evaluation)
		r.waitForExtraCalls()
	}
	evaluation, hasSpareCall := r.finishRace(evaluation)
	if hasSpareCall && ctx.Err() == nil && r.mayNeedSecondBallot(evaluation.Form) {
		r.retainHedges()
	} else if r.cancelExtraCalls != nil {
		r.cancelExtraCalls()
	}
	return evaluation
}

// countFailedCheck ends a first ballot at its second reply that the policy rejects. The cause is then the
// claim and not chance, so the ballot would otherwise take as long as the slowest of its calls.
func (r *race) countFailedCheck(evaluation Evaluation) {
	if evaluation.AbstentionReason == ReasonFailedCheck && !r.attempt.isSecondBallot() && r.failedCheckCount.Add(1) > 1 {
		r.endRace(evaluation, 0)
	}
}

// waitForExtraCalls returns once an extra call has answered, all of them have failed, or the race has ended.
func (r *race) waitForExtraCalls() {
	r.mutex.Lock()
	if r.hasFailedCall, r.hasAbstained = true, true; r.runningCount == 0 {
		r.cancel()
	}
	r.mutex.Unlock()
	<-r.ctx.Done()
}

func (e *ModelEvaluator) startRace(ctx context.Context, attempt *Attempt) *race {
	r := &race{evaluator: e, attempt: attempt}
	r.ctx, r.cancel = context.WithCancel(ctx)

	e.lockState()
	e.limiter.ballotCount++
	e.outage.policy = attempt.Policy
	if attempt.isSecondBallot() {
		// The primary call is charged but never refused.
		e.hedging.budget.spendCall()
	} else {
		e.hedging.budget.earnCalls(e.settings.GetCallsPerBallot(), e.limiter.ballotCount)
	}
	r.settings, r.startTime, r.deadline = e.settings, e.now, e.timeoutTime+e.config.Timeout
	r.schedule = hedgeSchedule(e.settings.GetCallsPerBallot())
	r.minServedCount = e.limiter.servedCount + e.limiter.ballotCount/minServedShareDivisor
	firstDelay := r.getNextDelay()
	e.mutex.Unlock()

	extraCount := 0
	if attempt.isSecondBallot() {
		e.metrics.revotes.Inc()
		r.adoptHedges()
		extraCount = r.countDueRevoteCalls()
	}
	r.mutex.Lock()
	r.timer = time.AfterFunc(firstDelay, r.handleTimer)
	r.startExtraCalls(extraCount)
	r.mutex.Unlock()
	attempt.setRace(r)
	return r
}

// finishRace takes the result of the primary call, and returns that of the race. No extra call starts
// afterwards. hasSpareCall is true if one is still running, or has answered too late.
func (r *race) finishRace(evaluation Evaluation) (_ Evaluation, hasSpareCall bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancel()
	r.timer.Stop()
	isWonByExtraCall := r.winnerNumber > 0
	if isWonByExtraCall || r.result != nil && evaluation.AbstentionReason != "" {
		evaluation = *r.result
	}
	e := r.evaluator
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.limiter.ballotCount--
	if isLate := e.now-r.startTime > r.attempt.Policy.GetAnswerWindow(); isLate || evaluation.AbstentionReason == "" {
		e.hedging.wasLastBallotLate = isLate
	}
	if r.extraCallCount > 0 && evaluation.AbstentionReason == "" && !r.attempt.isSecondBallot() && !r.attempt.isDecided.Load() {
		e.hedging.recordRace(e.now, isWonByExtraCall)
		if isWonByExtraCall {
			e.metrics.hedgeWins.Inc()
		}
	}
	return evaluation, r.runningCount > 0 || r.spareAnswer != nil
}

// endRace cancels the primary call, and makes result that of the race unless it has ended before.
func (r *race) endRace(result Evaluation, winnerNumber int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() == nil {
		r.result, r.winnerNumber = &result, winnerNumber
		r.cancel()
	} else if winnerNumber > 0 && !r.attempt.isSecondBallot() {
		r.keepSpareAnswer(result)
	}
}

// stopHedging returns once no further extra call can start.
func (r *race) stopHedging() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasFailedCall = true
}

// newCall takes 0 for the primary call, and the number of an extra call otherwise.
func (r *race) newCall(index int) model.Call {
	if r.attempt.isSecondBallot() {
		index += firstRevoteCallIndex
	}
	return model.Call{Claim: r.attempt.Claim, Policy: r.attempt.Policy, Index: index}
}

// getNextDelay returns the time until the next reading of the tally or the deadline. It requires the
// evaluator's mutex.
func (r *race) getNextDelay() time.Duration {
	e := r.evaluator
	// The lower bound prevents a busy loop while timeoutTime stands still just before the deadline.
	nextDelay := max(r.deadline-e.timeoutTime, updateInterval)
	if r.attempt.isSecondBallot() {
		return updateInterval
	}
	if !r.isHedged() {
		return nextDelay
	}
	return min(nextDelay, e.hedging.getTimeUntilCheck(r.schedule, e.now-r.startTime))
}

func (r *race) isHedged() bool {
	return r.settings.Hedging != model.HedgingOff && !r.attempt.isSecondBallot() && !r.attempt.isDecided.Load()
}

// restartTimeout gives an early call the whole timeout from the admission of its claim. A new call would join the end of the endpoint's queue.
func (r *race) restartTimeout() {
	r.evaluator.lockState()
	defer r.evaluator.mutex.Unlock()
	r.deadline = r.evaluator.timeoutTime + r.evaluator.config.Timeout
}

func (r *race) isOverdue() bool {
	r.evaluator.lockState()
	defer r.evaluator.mutex.Unlock()
	return r.evaluator.timeoutTime >= r.deadline
}

// handleTimer ends the race at its deadline, and otherwise starts the hedges that are due.
func (r *race) handleTimer() {
	if r.isOverdue() {
		r.endRace(Evaluation{AbstentionReason: ReasonModelTimeout, Cause: errTimeout}, 0)
		return
	}
	e := r.evaluator
	e.mutex.Lock()
	nextDelay := r.getNextDelay()
	mayHedge := r.isHedged() && e.hasSpareCapacity() && e.hedging.shouldHedge(e.now, r.attempt.Subject)
	// A hedge would only lengthen a queue at the endpoint. Without a queue, a share of the calls that
	// were in flight at the start has ended by the first check.
	mayReadTally := e.limiter.servedCount >= r.minServedCount && float64(e.now-r.startTime) > firstCheckAge/2*float64(e.hedging.latency.median)
	e.mutex.Unlock()
	extraCount := 0
	if r.attempt.isSecondBallot() {
		extraCount = r.countDueRevoteCalls()
	} else if mayHedge {
		extraCount = r.schedule.getImmediateCount()
		if mayReadTally {
			extraCount = max(extraCount, r.countDueHedges())
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() == nil {
		r.startExtraCalls(extraCount)
		r.timer.Reset(nextDelay)
	}
}

func (r *race) countDueHedges() int {
	e, progress := r.evaluator, r.evaluator.config.GetProgress(r.attempt)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hedging.budget.observeProgress(progress)
	return r.schedule.countDueHedges(e.now-r.startTime, e.hedging.latency.median, progress, e.hedging.budget.computeShare(e.limiter.ballotCount))
}

// countDueRevoteCalls returns the number of extra calls of a second ballot. It starts late in the answer window, so
// all are due at once. If the ledger has asked only in case first ballots are withheld, they wait for a median latency.
func (r *race) countDueRevoteCalls() int {
	e, progress := r.evaluator, r.evaluator.config.GetProgress(r.attempt)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hedging.budget.observeProgress(progress)
	if progress.HasEnoughFirstBallots && e.now-r.startTime < e.hedging.latency.median {
		return 0
	}
	return r.schedule.getMaxCount() - 1
}

// startExtraCalls raises the number of extra calls to totalCount, as far as the budget and the
// concurrency limit allow. It requires r.mutex.
func (r *race) startExtraCalls(totalCount int) {
	e, kind := r.evaluator, hedgeCall
	if r.attempt.isSecondBallot() {
		kind = revoteCall
	}
	for r.extraCallCount < totalCount && r.ctx.Err() == nil && !r.hasFailedCall && !r.attempt.isDecided.Load() && e.takeSpareSlot(kind) {
		if r.extraCallCount++; r.extraCallCount == 1 {
			r.extraContext, r.cancelExtraCalls = context.WithCancel(context.WithoutCancel(r.ctx))
		}
		r.runningCount++
		number := r.extraCallCount
		e.workers.Go(func() { r.runExtraCall(kind, number) })
	}
}

func (r *race) runExtraCall(kind callKind, number int) {
	call := r.newCall(number)
	reply, err := r.evaluator.callInSlot(r.extraContext, kind, call)
	if evaluation := EvaluateReply(call, reply, err); evaluation.AbstentionReason == "" {
		r.endRace(evaluation, number)
	} else {
		r.countFailedCheck(evaluation)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.runningCount--; r.runningCount == 0 && r.hasAbstained {
		r.cancel()
	}
}

// takeSpareSlot reports whether the budget and the concurrency limit allow an extra call.
func (e *ModelEvaluator) takeSpareSlot(kind callKind) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasSpareCapacity() || !e.hedging.budget.allowsCall(kind) {
		return false
	}
	e.hedging.budget.spendCall()
	e.limiter.takeSlot(e.now)
	return true
}

// handleDecision ends the extra calls, and the primary call if shouldStopAtDecision says so.
func (r *race) handleDecision() {
	e := r.evaluator
	e.mutex.Lock()
	shouldStop := r.shouldStopAtDecision()
	e.mutex.Unlock()
	if shouldStop || r.attempt.isSecondBallot() {
		r.endRace(Evaluation{AbstentionReason: ReasonStoppedAtDecision}, 0)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.extraCallCount > 0 {
		r.cancelExtraCalls()
	}
}

// shouldStopAtDecision is true if the settings say so, or if other ballots wait for the endpoint, because those
// can still affect their outcomes. A node that misses the answer window stops only while claims wait for the
// whole committee. Its prompt abstentions would count as timely votes, and hide both its slowness and its
// dissent. It requires the evaluator's mutex.
func (r *race) shouldStopAtDecision() bool {
	e, admission := r.evaluator, &Admission{}
	if e.config.GetAdmission != nil {
		admission = e.config.GetAdmission()
	}
	isEndpointScarce := e.limiter.ballotCount > e.limiter.getLimit()
	if admission.IsOverloaded || isEndpointScarce && admission.WaitingCount > 0 {
		return true
	}
	return !e.hedging.wasLastBallotLate && (isEndpointScarce || r.settings.StopAtDecision || r.settings.Hedging == model.HedgingFast)
}
