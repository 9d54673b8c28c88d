package voter

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

const (
	// A second ballot starts late in the answer window, so it races revoteCallCount calls at once.
	revoteCallCount = 6
	// firstRevoteCallIndex keeps model.Call.Index distinct between the two ballots of an attempt.
	firstRevoteCallIndex = 100
)

var errTimeout = errors.New("model call timed out; raise expiry in node.json if the model needs more time")

// race runs the calls for one ballot. The primary call runs on the ballot's goroutine, and a timer
// starts the hedges, so a ballot that needs none costs no further goroutine.
type race struct {
	evaluator *ModelEvaluator
	attempt   *Attempt
	settings  *model.CallSettings
	// startTime is a value of the evaluator's now, and deadline a value of its timeoutTime.
	startTime, deadline time.Duration
	// minServedCount is the limiter's servedCount from which the race may hedge.
	minServedCount int
	// ctx ends with the race.
	ctx        context.Context
	cancel     context.CancelFunc
	extraCalls sync.WaitGroup

	// mutex is locked before the evaluator's.
	mutex          sync.Mutex
	timer          *time.Timer
	extraCallCount int
	// hasFailedCall is set when the primary call fails. A hedge would then ignore its back-off.
	hasFailedCall bool
	// extraContext also ends at the decision. It is nil before the first extra call.
	extraContext     context.Context
	cancelExtraCalls context.CancelFunc
	// result is set if something other than the primary call has ended the race.
	result *Evaluation
	// winnerNumber is the number of the extra call whose answer is the result, or 0.
	winnerNumber int
}

// raceCalls returns the first valid answer among the calls for the ballot. If every call fails, it
// returns the abstention of the primary call.
func (e *ModelEvaluator) raceCalls(ctx context.Context, attempt *Attempt) Evaluation {
	r := e.startRace(ctx, attempt)
	evaluation := r.callWithRetries()
	if evaluation.AbstentionReason != "" {
		r.stopHedging()
		r.extraCalls.Wait()
	}
	return r.finishRace(evaluation)
}

func (e *ModelEvaluator) startRace(ctx context.Context, attempt *Attempt) *race {
	r := &race{evaluator: e, attempt: attempt}
	r.ctx, r.cancel = context.WithCancel(ctx)

	e.lockState()
	e.limiter.ballotCount++
	e.outage.policy = attempt.Policy
	if attempt.isSecondBallot() {
		// The primary call is charged but never refused. The first ballot has added more than that.
		e.hedging.spentCount++
	} else {
		e.hedging.addBudget(hedgeSchedules[e.settings.Hedging].extraCallsPerBallot, e.limiter.ballotCount)
	}
	r.settings, r.startTime, r.deadline = e.settings, e.now, e.timeoutTime+e.config.Timeout
	r.minServedCount = e.limiter.servedCount + e.limiter.ballotCount/minServedShareDivisor
	firstDelay := r.getNextDelay()
	mayHedge := e.hedging.shouldHedge(e.now, attempt.Subject)
	e.mutex.Unlock()

	r.mutex.Lock()
	r.timer = time.AfterFunc(firstDelay, r.handleTimer)
	if attempt.isSecondBallot() {
		e.metrics.revotes.Inc()
		r.startExtraCalls(revoteCall, revoteCallCount-1)
	} else if mayHedge {
		r.startExtraCalls(hedgeCall, hedgeSchedules[r.settings.Hedging].immediateCount)
	}
	r.mutex.Unlock()
	attempt.setRace(r)
	return r
}

// finishRace takes the result of the primary call, and returns that of the race.
func (r *race) finishRace(evaluation Evaluation) Evaluation {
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
	if r.extraCallCount > 0 && evaluation.AbstentionReason == "" && !r.attempt.isSecondBallot() && !r.attempt.isDecided.Load() {
		// A hedge that starts with the call wins half of the races even at equal latencies, so its wins
		// and losses say nothing about the gain.
		immediateCount := hedgeSchedules[r.settings.Hedging].immediateCount
		if r.extraCallCount > immediateCount && (!isWonByExtraCall || r.winnerNumber > immediateCount) {
			e.hedging.recordRace(e.now, isWonByExtraCall)
		}
		if isWonByExtraCall {
			e.metrics.hedgeWins.Inc()
		}
	}
	return evaluation
}

// endRace cancels all calls, and makes result that of the race unless it has ended before.
func (r *race) endRace(result Evaluation, winnerNumber int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() == nil {
		r.result, r.winnerNumber = &result, winnerNumber
		r.cancel()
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
	if r.attempt.isSecondBallot() || r.attempt.isDecided.Load() {
		return nextDelay
	}
	return min(nextDelay, e.hedging.getTimeUntilCheck(hedgeSchedules[r.settings.Hedging], e.now-r.startTime))
}

// handleTimer ends the race at its deadline, and otherwise starts the hedges that are due.
func (r *race) handleTimer() {
	e, schedule := r.evaluator, hedgeSchedules[r.settings.Hedging]
	e.lockState()
	isOverdue, age, median, nextDelay := e.timeoutTime >= r.deadline, e.now-r.startTime, e.hedging.latency.median, r.getNextDelay()
	// A hedge would only lengthen a queue at the endpoint. Without a queue, about half of the calls
	// that were in flight at the start have ended by now.
	mayHedge := e.limiter.servedCount >= r.minServedCount && e.hedging.shouldHedge(e.now, r.attempt.Subject)
	e.mutex.Unlock()
	if isOverdue {
		r.endRace(Evaluation{AbstentionReason: ReasonModelTimeout, Cause: errTimeout}, 0)
		return
	}
	hedgeCount := 0
	if mayHedge && schedule.maxCount > 0 && !r.attempt.isSecondBallot() && !r.attempt.isDecided.Load() {
		hedgeCount = schedule.countDueHedges(age, median, e.config.GetProgress(r.attempt))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() == nil {
		r.startExtraCalls(hedgeCall, hedgeCount)
		r.timer.Reset(nextDelay)
	}
}

// startExtraCalls raises the number of extra calls to totalCount, as far as the budget and the
// concurrency limit allow. It requires r.mutex.
func (r *race) startExtraCalls(kind callKind, totalCount int) {
	e := r.evaluator
	for r.extraCallCount < totalCount && !r.hasFailedCall && !r.attempt.isDecided.Load() && e.takeSpareSlot(kind) {
		if r.extraCallCount++; r.extraCallCount == 1 {
			r.extraContext, r.cancelExtraCalls = context.WithCancel(r.ctx)
		}
		call, number := r.newCall(r.extraCallCount), r.extraCallCount
		r.extraCalls.Add(1)
		e.workers.Go(func() {
			defer r.extraCalls.Done()
			reply, err := e.callInSlot(r.extraContext, kind, call)
			if evaluation := EvaluateReply(call, reply, err); evaluation.AbstentionReason == "" {
				r.endRace(evaluation, number)
			}
		})
	}
}

// takeSpareSlot reports whether the budget and the concurrency limit allow an extra call.
func (e *ModelEvaluator) takeSpareSlot(kind callKind) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasSpareCapacity() || !e.hedging.spendBudget(kind) {
		return false
	}
	e.limiter.takeSlot(e.now)
	return true
}

// handleDecision ends the extra calls. The primary call ends too if the settings say so, or if other
// ballots wait for the endpoint, because those can still affect their outcomes.
func (r *race) handleDecision() {
	e := r.evaluator
	e.mutex.Lock()
	isEndpointScarce := e.isEndpointScarce()
	e.mutex.Unlock()
	if isEndpointScarce || r.attempt.isSecondBallot() || r.settings.StopAtDecision || r.settings.Hedging == model.HedgingFast {
		r.endRace(Evaluation{AbstentionReason: ReasonStoppedAtDecision}, 0)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.extraCallCount > 0 {
		r.cancelExtraCalls()
	}
}
