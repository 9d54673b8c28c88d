package voter

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
)

var errSampleLost = errors.New("an earlier call may have lost the model's first answer")

func (e *Evaluation) withdrawApproval() {
	e.Form, e.AbstentionReason, e.Cause = claim.Form{}, ReasonSampleLost, errSampleLost
}

// FinishCall takes the result of a call, and reports whether that is the ballot. It first makes result an
// abstention if that approves a claim whose earlier sample is lost.
func (q *Queue) FinishCall(now time.Duration, id CallID, result *Evaluation) (isBallot bool) {
	finished := q.calls[id]
	if finished == nil {
		return false
	}
	q.detectPause(now)
	if q.endCall(finished); finished.isAbandoned {
		q.deleteBallot(finished)
		return true
	}
	q.finishSlowCall(finished, result.isAnswer())
	kind := noLoss
	if result.isAnswer() {
		q.recordAnswer(now, id, finished)
	} else {
		kind = q.recordFailure(now, finished, result.Cause)
	}
	if finished.attempt == nil || finished.isMatchedControl || !result.isAnswer() && !q.isFailureFinal(now, finished, kind) {
		q.scheduleNextCall(now, finished, result.isAnswer(), kind)
		return false
	}
	if q.losses.hasLostSample(finished) && result.Form.Verdict == claim.Approve {
		result.withdrawApproval()
		// A ballot has no failure of its own after a release or a restart.
		if failure := finished.retries.lastFailure; failure != nil {
			result.Cause = fmt.Errorf("%w: %w", errSampleLost, failure)
		}
	}
	q.deleteBallot(finished)
	return true
}

// isFailureFinal reports whether the latest failure of a ballot, which has kind, is an abstention. That
// needs evidence that the endpoint serves other calls, and the failure must have repeated since.
func (q *Queue) isFailureFinal(now time.Duration, failed *task, kind lossKind) bool {
	if failed.retries.refusalCount >= maxRefusalCount && failed.retries.lastFailure.MayConcernClaim {
		return true
	}
	if retries := &failed.retries; retries.isLastIsolated && now-retries.firstIsolatedStart >= computeMaxFailureDuration(failed.attempt) &&
		(retries.isolatedCount > 1 || q.losses.hasLostSample(failed)) {
		return true
	}
	return q.losses.hasLostSample(failed) && kind != noLoss && (kind != lateError && kind != timedOutCall || failed.retries.isolatedCount >= maxRefusalCount)
}

func (q *Queue) recordAnswer(now time.Duration, id CallID, answered *task) {
	if q.fixedFailureCount = 0; !answered.isMatchedControl {
		if q.history.recordReply(answered); answered.retries.failureCount > 0 {
			q.limiter.throttle.confirmLimit(now)
		}
	}
	if !answered.isBrief {
		if answered.permit.serverIndex == q.limiter.serverIndex && !answered.permit.isKept {
			q.limiter.window.recordReply(now, answered.permit, q.limiter.callCount, q.limiter.backgroundCount)
			q.limiter.minLatency = min(cmp.Or(q.limiter.minLatency, maxTimeout), max(1, now-answered.permit.startTime))
		}
		if answered.permit.startTime > q.losses.lastAnswerStart {
			q.latestAnswers.lastID = max(q.latestAnswers.lastID, id)
			q.latestAnswers.latency.addSample((now - answered.permit.startTime).Seconds())
		}
		q.losses.recordAnswer(now, answered)
		q.resumeBallots()
	}
	q.breaker.recordReply(now, answered.permit.startTime, q.limiter.computeQuotaRate())
}

func (q *Queue) recordFailure(now time.Duration, failed *task, cause error) lossKind {
	kind := classifyLoss(cause, now-failed.permit.startTime, q.limiter.getMinSampleDuration())
	if q.isCausedByPause(now, failed, kind) {
		kind = noLoss
		q.losses.recordRedraw(failed, RedrawAfterInterruption)
	}
	failure, isFailure := errors.AsType[*model.EndpointError](cause)
	if !isFailure {
		failure = &model.EndpointError{Cause: fmt.Errorf("model endpoint gave no usable reply: %w", cause)}
	}
	q.breaker.recordFailure(now, failed, failure, kind)
	if failure.IsRateLimited {
		// A gateway can pass on a limit that has ended a sample. Its own rejections can be slow too, so this is no suspected loss.
		if now-failed.permit.startTime-failure.ConnectionDelay >= max(maxSampleDuration, q.limiter.minLatency) {
			q.losses.recordRedraw(failed, RedrawAfterInterruption)
		}
		if failed.attempt == nil {
			q.limiter.throttle.confirmLimit(now)
		}
		if q.limiter.throttle.recordRejection(now, computeRetryDelay(failure), failed.retries.failureCount) {
			q.breaker.isCheckRequested = true
		}
	}
	failed.retries.recordFailure(failed.permit.startTime, q.limiter.window.lastReplyStartTime, failure, q.history, failed.loss.isConfirmed)
	if failed.attempt == nil && !failed.isBrief {
		q.losses.recordFixedClaimLoss(now, failed, kind)
	} else if failed.attempt != nil && !failed.isMatchedControl && !failed.isTimedOut {
		q.losses.recordFailure(now, failed, kind, kind == partialReply || kind == lateError)
	}
	if failed.attempt == nil && isFailure && !failure.IsRateLimited {
		q.fixedFailureCount++
	}
	// The control calls start at the first loss, so they notice a restart of the server that is too brief to open the circuit.
	isBriefOutage := failed.isControl && q.fixedFailureCount >= minFailedCheckCount
	if isBriefOutage || failed.isHealthCheck() && q.breaker.isOpen() {
		q.losses.recordOutage(now, failed, kind)
	}
	q.resumeBallots()
	return kind
}

// scheduleNextCall takes a task whose call has not produced a ballot. kind is that of its failure.
func (q *Queue) scheduleNextCall(now time.Duration, ended *task, isAnswered bool, kind lossKind) {
	switch {
	case ended.isHealthCheck():
		return
	case ended == q.silenceControl:
		q.silenceControl = nil
		return
	case ended.isControl && (isAnswered || kind != noLoss || q.losses.interruptedCount == 0):
		q.losses.finishControl()
		q.resumeBallots()
		return
	case ended.isMatchedControl:
		if ended.isMatchedControl, ended.retries.hasPassedControl = false, isAnswered; !isAnswered {
			ended.retries.refusalCount = 0
		}
	default:
		ended.isMatchedControl = ended.attempt != nil && ended.retries.refusalCount == maxRefusalCount-1 && !ended.retries.hasPassedControl
	}
	if ended.attempt != nil && q.releaseBallot(ended) {
		return
	}
	if ended.retries.failureCount >= maxPromptFailureCount {
		ended.priority = latePriority
	}
	if ended.dueTime = now; !isAnswered {
		ended.dueTime += max(q.limiter.throttle.limitBackoff(now, &ended.retries, ended.retries.drawBackoff(q.random)), computeRetryDelay(ended.retries.lastFailure))
	}
	if ended.loss.interrupted.kind == noLoss {
		q.timers.ReplaceOrInsert(ended)
	}
	ended.isWaiting = ended.loss.interrupted.kind != noLoss
	q.addQueuedCount(ended, 1)
}

// resumeBallots continues the backoff of the ballots whose interrupted calls have been judged, and ends the kept calls whose timeouts are excused.
func (q *Queue) resumeBallots() {
	for _, resumed := range q.losses.resumed {
		if resumed.isWaiting {
			resumed.isWaiting = false
			q.timers.ReplaceOrInsert(resumed)
		} else if resumed.isTimedOut && resumed.callID != 0 && !resumed.loss.isConfirmed {
			q.postponeTimeout(resumed, 0)
		}
	}
	q.losses.resumed = nil
}

// startControls also makes one control call while the new calls hang, because a hang may end before their timeouts.
func (q *Queue) startControls(now time.Duration) {
	// The timeout of the silence control may still excuse every loss.
	if q.losses.controlCount > 0 || q.silenceControl != nil || q.breaker.isOpen() {
		return
	}
	if q.losses.interruptedCount > 0 {
		for range controlRoundSize {
			q.addControl()
		}
		q.losses.controlCount = controlRoundSize
	} else if (q.areNewCallsHanging(now) || q.areFirstCallsHanging(now)) && q.hasUnusedSlot(now) {
		q.silenceControl = q.addControl()
	}
}

// hasUnusedSlot is false if a live ballot will take the slot that a reply has just left.
func (q *Queue) hasUnusedSlot(now time.Duration) bool {
	return q.limiter.callCount+q.ready[livePriority].Len() < q.limiter.computeSlotCount(now, livePriority)
}

func (q *Queue) addControl() *task {
	q.lastID++
	control := &task{sequence: q.lastID, tokenCount: int(q.limiter.meanTokenCount.value), isControl: true}
	if q.limiter.hasDeclaredLimit() {
		control.priority = latePriority
	}
	q.ready[control.priority].ReplaceOrInsert(control)
	return control
}
