package voter

import "time"

// This file has the evidence, besides an open circuit and a control call's own loss, that a failure was independent of the sample.

const (
	// A gap of minPauseDuration between two inputs means that the process has not run.
	minPauseDuration = 2 * time.Second
	// minResetCount calls that fail within resetWindow, although their starts are further apart, have lost their connections together.
	minResetCount, resetWindow = 3, 100 * time.Millisecond
	// maxKeptCount is the number of calls that a server with a queue is assumed to serve at once.
	maxKeptCount = 16
)

// failureBurst holds the failed calls that have ended within resetWindow of startTime.
type failureBurst struct {
	startTime, firstCallStart, lastCallStart time.Duration
	count                                    int
}

// detectPause postpones the timeouts by a pause of the process, because the replies may be waiting in its sockets.
func (q *Queue) detectPause(now time.Duration) {
	gap := now - q.lastInputTime
	if q.lastInputTime = now; gap < minPauseDuration {
		return
	}
	q.pauseEndTime = now
	for _, paused := range q.calls {
		q.postponeTimeout(paused, paused.dueTime+gap)
	}
}

// isCausedByPause reports whether a call has lost its connection in a pause of the process.
func (q *Queue) isCausedByPause(now time.Duration, failed *task, kind lossKind) bool {
	return (kind == lateError || kind == partialReply) && failed.permit.startTime < q.pauseEndTime-minPauseDuration && now-q.pauseEndTime < minPauseDuration
}

func (q *Queue) postponeTimeout(running *task, dueTime time.Duration) {
	q.timers.Delete(running)
	running.dueTime = dueTime
	q.timers.ReplaceOrInsert(running)
}

// isCommonReset takes a failed call, and reports whether all open calls have now failed at one moment.
func (q *Queue) isCommonReset(now time.Duration, failed *task) bool {
	burst, callStart := &q.burst, failed.permit.startTime
	if burst.count == 0 || now-burst.startTime > resetWindow {
		*burst = failureBurst{startTime: now, firstCallStart: callStart, lastCallStart: callStart}
	}
	burst.count++
	burst.firstCallStart, burst.lastCallStart = min(burst.firstCallStart, callStart), max(burst.lastCallStart, callStart)
	if burst.count < minResetCount || burst.lastCallStart-burst.firstCallStart <= 2*resetWindow || len(q.calls) > burst.count+controlRoundSize {
		return false
	}
	for _, open := range q.calls {
		if open.permit.startTime < burst.startTime-resetWindow {
			return false
		}
	}
	return true
}

// keepBlockingCall postpones the default timeout of the oldest calls until a later one is answered. On a server with
// a queue they may be generating the samples that delay all others, so no silence of a fixed claim could excuse them.
func (q *Queue) keepBlockingCall(now time.Duration, due *task) (isKept bool) {
	if due.attempt == nil || q.limiter.settings.RequestTimeoutMs != 0 || q.losses.lastAnswerStart > due.permit.startTime ||
		now-due.permit.startTime >= maxTimeout || !due.permit.isKept && q.keptCount == maxKeptCount {
		return false
	}
	if !due.permit.isKept {
		due.permit.isKept, q.breaker.isCheckRequested = true, true
		q.keptCount++
	}
	q.postponeTimeout(due, now+maxAdvanceInterval)
	return true
}

// excuseCommonTimeout precedes the timeout of a call that keepBlockingCall has not kept. The endpoint is slow for every
// claim if a control call has been open for most of that time, and no later call has been answered.
func (q *Queue) excuseCommonTimeout(now time.Duration, due *task) {
	if control := q.silenceControl; control != nil && control.callID != 0 && q.losses.lastAnswerStart < control.permit.startTime &&
		q.limiter.settings.RequestTimeoutMs == 0 && 2*(now-control.permit.startTime) > now-due.permit.startTime {
		q.losses.recordFixedClaimLoss(now, lateError)
	}
}
