package voter

import "time"

const (
	// maxKeptCount is the number of calls that a server with a queue is assumed to serve at once.
	maxKeptCount = 16
	// A slow call stays open for slowCallFactor times its timeout, which is how long a lost request delays its ballot.
	slowCallFactor = 8
	// New calls are hanging if minSilentCount of them are silenceFactor times as old as the fast answers, and no later one is answered.
	minSilentCount, silenceFactor = 8, 2
)

// latestAnswers describes the answers to calls that had started after all other answered ones.
type latestAnswers struct {
	lastID  CallID
	latency movingMean
}

func (q *Queue) postponeTimeout(running *task, dueTime time.Duration) {
	q.timers.Delete(running)
	running.dueTime = dueTime
	q.timers.ReplaceOrInsert(running)
}

// keepBlockingCall postpones the default timeout of the oldest calls until a later one is answered. On a server with
// a queue they may be generating the samples that delay all others, so no silence of a fixed claim could excuse them.
func (q *Queue) keepBlockingCall(now time.Duration, due *task) (isKept bool) {
	if due.attempt == nil || q.limiter.settings.RequestTimeoutMs != 0 || q.losses.lastAnswerStart > due.permit.startTime || due.isTimedOut ||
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

// keepSlowCall leaves a call open after its default timeout unless that is excused, because only this call can give the first answer.
// Such a call counts toward no learned limit. It would hold a declared slot, so max_concurrency prevents this.
func (q *Queue) keepSlowCall(now time.Duration, due *task) (isKept bool) {
	settings := q.limiter.settings
	if due.attempt == nil || due.isMatchedControl || due.isTimedOut || settings.RequestTimeoutMs != 0 || settings.MaxConcurrency != 0 || q.losses.hasLostSample(due) {
		return false
	}
	due.isTimedOut = true
	if q.losses.recordFailure(now, due, timedOutCall, false); due.loss.interrupted.kind == noLoss {
		return false
	}
	q.limiter.releasePermit(due.permit)
	due.permit.serverIndex = noServerIndex
	q.postponeTimeout(due, due.permit.startTime+min(maxTimeout, slowCallFactor*(now-due.permit.startTime), computeMaxFailureDuration(due.attempt)))
	return true
}

// finishSlowCall withdraws the timeout of a call that keepSlowCall has kept. A failure leaves a confirmed loss.
func (q *Queue) finishSlowCall(finished *task, isAnswer bool) {
	if finished.isTimedOut {
		q.losses.clearInterruption(finished)
		finished.isTimedOut, finished.loss.isConfirmed = false, finished.loss.isConfirmed && !isAnswer
	}
}

// cancelTimedOutCall ends a ballot that keeps hanging with an abstention, so that the release timeout does not waive it.
func (q *Queue) cancelTimedOutCall(now time.Duration, due *task) {
	q.cancelCall(due)
	kind := q.recordFailure(now, due, errTimeout)
	if due.isTimedOut = false; due.attempt == nil || due.isMatchedControl || !q.isFailureFinal(now, due, kind) {
		q.scheduleNextCall(now, due, false, kind)
		return
	}
	due.isAbandoned = true
	q.startCall(now, due)
}

// areFirstCallsHanging applies until a call ends. Those calls have initialTimeout, so a hang can end long before their timeouts.
func (q *Queue) areFirstCallsHanging(now time.Duration) bool {
	return q.losses.lastAnswerStart < 0 && q.breaker.failureStreak == 0 && convertSeconds(q.limiter.computeMeanAge(now)) > q.limiter.expiry
}

// areNewCallsHanging is true within about a fast answer's latency from the onset, while the older calls are still being answered.
func (q *Queue) areNewCallsHanging(now time.Duration) bool {
	maxStartTime := now - max(maxSampleDuration, convertSeconds(silenceFactor*q.latestAnswers.latency.value))
	if q.latestAnswers.lastID == 0 || q.losses.lastAnswerStart >= maxStartTime || q.limiter.callCount < minSilentCount {
		return false
	}
	// The IDs of ended calls and of tasks are skipped for good.
	for q.calls[q.latestAnswers.lastID+1] == nil && q.latestAnswers.lastID < CallID(q.lastID) {
		q.latestAnswers.lastID++
	}
	silentCount := 0
	for id := q.latestAnswers.lastID + 1; id <= CallID(q.lastID) && silentCount < minSilentCount; id++ {
		if open := q.calls[id]; open != nil && open.permit.startTime > maxStartTime {
			break
		} else if open != nil && open.permit.startTime > q.losses.lastAnswerStart {
			silentCount++
		}
	}
	return silentCount == minSilentCount
}
