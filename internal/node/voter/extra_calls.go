package voter

import (
	"time"
)

func (r *race) getSchedule() hedgeSchedule { return hedgeSchedule(r.settings.GetCallsPerBallot()) }

func (r *race) isHedged() bool {
	return r.settings.IsRacing() && !r.attempt.isSecondBallot() && !r.attempt.isDecided.Load()
}

func (r *race) getFirstDelay() time.Duration {
	if r.attempt.isSecondBallot() {
		return 0
	}
	return r.getNextDelay()
}

// getNextDelay returns the time until the next reading of the tally or the deadline.
func (r *race) getNextDelay() time.Duration {
	if r.attempt.isSecondBallot() || r.backupCount > 0 || r.hasFailedCall.Load() {
		return updateInterval
	}
	e := r.evaluator
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The lower bound prevents a busy loop while timeoutTime stands still just before the deadline.
	nextDelay := max(min(r.deadline-e.timeoutTime, r.getTimeUntilBackupCall()), updateInterval)
	if !r.isHedged() {
		return nextDelay
	}
	return min(nextDelay, e.hedging.getTimeUntilCheck(r.getSchedule(), r.checkAge))
}

// startDueCalls starts racing calls as far as the schedule, the budget and the concurrency limit allow.
func (r *race) startDueCalls() {
	if !r.settings.IsRacing() {
		return
	}
	e, kind, countDueCalls := r.evaluator, hedgeCall, r.countDueHedges
	if r.attempt.isSecondBallot() {
		kind, countDueCalls = revoteCall, r.countDueRevoteCalls
	}
	for dueCount := countDueCalls(); r.extraCallCount < dueCount && len(r.answers) == 0 && !r.hasPrimaryCallFailed() && e.takeSpareSlot(kind); {
		r.extraCallCount++
		call := r.newCall(r.extraCallCount)
		r.startCall(false, func() Evaluation {
			reply, err := e.callInSlot(r.extraContext, kind, call, true)
			return EvaluateReply(call, reply, err)
		})
	}
}

func (r *race) countDueHedges() int {
	e, schedule := r.evaluator, r.getSchedule()
	e.mutex.Lock()
	r.checkAge = e.now - r.startTime
	mayHedge := r.isHedged() && e.hasSpareCapacity() && e.hedging.shouldHedge(e.now, r.attempt.Subject)
	// A hedge would only lengthen a queue at the endpoint. Without a queue, a share of the calls that
	// were in flight at the start has ended by the first check.
	mayReadTally := e.limiter.servedCount >= r.minServedCount && float64(r.checkAge) > firstCheckAge/2*float64(e.hedging.latency.median)
	e.mutex.Unlock()
	if !mayHedge {
		return 0
	}
	if !mayReadTally {
		return schedule.getImmediateCount()
	}
	progress := e.config.GetProgress(r.attempt)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hedging.budget.observeProgress(progress)
	return max(schedule.getImmediateCount(), schedule.countDueHedges(r.checkAge, e.hedging.latency.median, progress, e.hedging.budget.computeShare(e.limiter.ballotCount)))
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
	return r.getSchedule().getMaxCount() - 1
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
