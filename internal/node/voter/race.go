package voter

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

const (
	// A second ballot starts late in the answer window, so it races revoteCallCount calls at once.
	revoteCallCount = 3
	// firstRevoteCallIndex keeps model.Call.Index distinct between the two ballots of an attempt.
	firstRevoteCallIndex = 100
)

var errTimeout = errors.New("model call timed out; raise expiry in node.json if the model needs more time")

// race runs the calls for one ballot.
type race struct {
	evaluator *ModelEvaluator
	attempt   *Attempt
	settings  model.CallSettings
	// startTime is a value of the evaluator's now, and deadline a value of its timeoutTime.
	startTime, deadline time.Duration
	// minServedCount is the limiter's servedCount from which the race may hedge.
	minServedCount int
	// hasFailedCall is set when the first call fails. A hedge would then ignore its back-off.
	hasFailedCall atomic.Bool

	results      chan callResult
	runningCount int
	hedgeCount   int
}

type callResult struct {
	Evaluation
	callIndex int
}

// raceCalls returns the first valid answer among the calls for the ballot, or an abstention.
func (e *ModelEvaluator) raceCalls(ctx context.Context, attempt *Attempt) Evaluation {
	ctx, cancelCalls := context.WithCancel(ctx)
	defer cancelCalls()
	r := e.startRace(attempt)
	if attempt.isSecondBallot() {
		for index := range revoteCallCount {
			r.startExtraCall(ctx, revoteCall, firstRevoteCallIndex+index)
		}
		if r.runningCount == 0 {
			return Evaluation{AbstentionReason: ReasonNoCallBudget}
		}
		e.metrics.revotes.Inc()
		return r.waitForAnswer(ctx, nil)
	}
	defer e.finishFirstBallot()
	r.runningCount++
	e.workers.Go(func() { r.results <- callResult{r.callWithRetries(ctx), 0} })
	return r.waitForAnswer(ctx, hedgeSchedules[r.settings.Hedging].steps)
}

func (e *ModelEvaluator) startRace(attempt *Attempt) *race {
	e.lockState()
	defer e.mutex.Unlock()
	schedule := hedgeSchedules[e.settings.Hedging]
	if !attempt.isSecondBallot() {
		e.limiter.ballotCount++
		e.hedging.addBudget(schedule.extraCallsPerBallot, e.limiter.ballotCount)
		e.outage.policy = attempt.Policy
	}
	return &race{
		evaluator: e, attempt: attempt, settings: e.settings, startTime: e.now, deadline: e.timeoutTime + e.config.Timeout,
		minServedCount: e.limiter.servedCount + e.limiter.ballotCount/minServedShareDivisor,
		results:        make(chan callResult, max(revoteCallCount, 1+len(schedule.steps))),
	}
}

func (e *ModelEvaluator) finishFirstBallot() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.limiter.ballotCount--
}

func (r *race) newCall(index int) model.Call {
	return model.Call{Claim: r.attempt.Claim, Policy: r.attempt.Policy, Index: index}
}

// waitForAnswer starts hedges at steps while it waits. If every call fails, it returns the
// abstention of the call with the lowest index.
func (r *race) waitForAnswer(ctx context.Context, steps []hedgeStep) Evaluation {
	hedgeContext, cancelHedges := context.WithCancel(ctx)
	defer cancelHedges()
	timer := time.NewTimer(r.getNextDelay(steps))
	defer timer.Stop()
	var abstention *callResult
	for decided := r.attempt.Decided; r.runningCount > 0; {
		select {
		case result := <-r.results:
			r.runningCount--
			if result.AbstentionReason == "" {
				if r.hedgeCount > 0 && hedgeContext.Err() == nil {
					r.evaluator.recordHedgedRace(result.callIndex > 0)
				}
				return result.Evaluation
			}
			if abstention == nil || result.callIndex < abstention.callIndex {
				abstention = &result
			}
		case <-timer.C:
			if r.evaluator.getTimeUntil(r.deadline) <= 0 {
				return Evaluation{AbstentionReason: ReasonModelTimeout, Cause: errTimeout}
			}
			steps = r.startDueHedges(hedgeContext, steps)
			timer.Reset(r.getNextDelay(steps))
		case <-decided:
			if r.shouldStopAtDecision() {
				return Evaluation{AbstentionReason: ReasonStoppedAtDecision}
			}
			cancelHedges()
			decided, steps = nil, nil
		case <-ctx.Done():
			return Evaluation{AbstentionReason: ReasonModelTimeout}
		}
	}
	return abstention.Evaluation
}

// getNextDelay returns the time until the first of steps or the deadline.
func (r *race) getNextDelay(steps []hedgeStep) time.Duration {
	e := r.evaluator
	e.lockState()
	defer e.mutex.Unlock()
	// The lower bound prevents a busy loop while timeoutTime stands still just before the deadline.
	nextDelay := max(r.deadline-e.timeoutTime, updateInterval)
	if len(steps) > 0 {
		nextDelay = min(nextDelay, e.hedging.getTimeUntil(steps[0], e.now-r.startTime))
	}
	return nextDelay
}

// startDueHedges considers the steps whose time has come, and returns the remaining ones.
func (r *race) startDueHedges(ctx context.Context, steps []hedgeStep) []hedgeStep {
	e := r.evaluator
	e.lockState()
	dueCount := 0
	for dueCount < len(steps) && e.hedging.getTimeUntil(steps[dueCount], e.now-r.startTime) <= 0 {
		dueCount++
	}
	// A hedge would only lengthen a queue at the endpoint. Without a queue, most of the calls that
	// were in flight at the start end within a median latency. Before that time, only a learned
	// limit indicates a queue.
	isQueuing := e.limiter.servedCount < r.minServedCount
	if e.now-r.startTime < e.hedging.latency.median/2 {
		isQueuing = e.limiter.learnedLimit != 0
	}
	mayHedge := !isQueuing && !r.hasFailedCall.Load() && e.hedging.shouldHedge(e.now, r.attempt.Subject)
	e.mutex.Unlock()
	if dueCount > 0 && mayHedge {
		progress := e.config.GetProgress(r.attempt)
		for _, step := range steps[:dueCount] {
			if step.appliesTo(progress) && r.startExtraCall(ctx, hedgeCall, r.hedgeCount+1) {
				r.hedgeCount++
			}
		}
	}
	return steps[dueCount:]
}

// startExtraCall reports whether the budget and the concurrency limit allowed the call.
func (r *race) startExtraCall(ctx context.Context, kind callKind, index int) bool {
	e := r.evaluator
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.limiter.hasSpareSlot() || !e.hedging.spendBudget(kind) {
		return false
	}
	e.limiter.takeSlot(e.now)
	r.runningCount++
	e.workers.Go(func() {
		call := r.newCall(index)
		reply, err := e.callInSlot(ctx, kind, call)
		r.results <- callResult{EvaluateReply(call, reply, err), index}
	})
	return true
}

// shouldStopAtDecision reports whether the first call ends with the extra ones. That is always so
// while other ballots wait for the endpoint, because they can still affect their outcomes.
func (r *race) shouldStopAtDecision() bool {
	e := r.evaluator
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return r.attempt.isSecondBallot() || r.settings.StopAtDecision || r.settings.Hedging == model.HedgingFast ||
		e.limiter.ballotCount > e.limiter.getLimit()
}

func (e *ModelEvaluator) recordHedgedRace(isWonByHedge bool) {
	e.lockState()
	defer e.mutex.Unlock()
	e.hedging.recordRace(e.now, isWonByHedge)
	if isWonByHedge {
		e.metrics.hedgeWins.Inc()
	}
}
