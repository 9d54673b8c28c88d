package voter

import (
	"math"
	"slices"
	"time"
)

// This file has the evidence that a failure was independent of the sample. journal/lost-sample-evidence.md has the reasons.

const (
	// A fault may continue for faultLifetime after the fixed claim last had it.
	faultLifetime = 30 * time.Second
	// The times at which a node learns of failures are imprecise by cutTimeResolution.
	cutTimeResolution = 10 * time.Millisecond
	// maxCoincidenceProbability bounds the chance that failures which depend on their samples pass for a common cut.
	maxCoincidenceProbability = 1e-3
	// A gap of minPauseDuration between two inputs means that the process has not run.
	minPauseDuration = 2 * time.Second
)

// fault describes the failures of one kind that the fixed claim has had. Its zero value is none.
type fault struct {
	lastFailureTime time.Duration
	// isIntermittent is true if the fault has returned after answers, so that answers do not show its end.
	isIntermittent bool
}

// hasAnswerSince reports whether another call has started from time on, and was answered before the call of t started.
func (t *task) hasAnswerSince(time time.Duration) bool {
	return t.startCounters.lastAnswerStart >= time
}

// coversCall reports whether the fault has not ended before a call that has had it.
func (f fault) coversCall(failed *task) bool {
	return f.lastFailureTime != 0 && failed.permit.startTime <= f.lastFailureTime+faultLifetime && (f.isIntermittent || !failed.hasAnswerSince(f.lastFailureTime))
}

// recordFixedClaimLoss takes a failure of a control call or a health check. It excuses the losses of that kind unless the fault has begun after them.
func (t *lossTracker) recordFixedClaimLoss(now time.Duration, failed *task, kind lossKind) {
	if kind == noLoss || kind == unusableReply {
		return
	}
	if t.isOutageCurrent() {
		t.outage.kinds |= 1 << kind
	}
	current := &t.faults[kind]
	isRecent := current.lastFailureTime != 0 && failed.permit.startTime <= current.lastFailureTime+2*faultLifetime
	*current = fault{lastFailureTime: now, isIntermittent: isRecent && (current.isIntermittent || failed.hasAnswerSince(current.lastFailureTime))}
	t.reviewSuspects(func(suspect *task) (isJudged bool) {
		loss := suspect.loss.interrupted
		return loss.kind == kind && (current.isIntermittent || !failed.hasAnswerSince(loss.endTime))
	})
}

// outage is a period in which the fixed claim has kept failing.
type outage struct {
	// startTime is the start of the call that has proven it, and proofTime the end of that call.
	startTime, proofTime, endTime time.Duration
	// kinds holds those of the fixed claim's failures.
	kinds lossKindSet
	// hasSparedCall is true once a call from before the outage has been answered. The outage then hits only new calls.
	hasSparedCall bool
}

// explainsKinds takes the kinds of failure that calls have had during the outage. A timeout is the node's
// own act, and may meet a healthy call, so only the fixed claim's timeout explains it.
func (o *outage) explainsKinds(kinds lossKindSet) bool {
	otherKinds := kinds &^ o.kinds
	return otherKinds == 0 || !o.hasSparedCall && otherKinds&(1<<timedOutCall) == 0
}

// recordAnswer ignores an answer that may have been sent before the outage.
func (o *outage) recordAnswer(now, callStartTime time.Duration) {
	o.hasSparedCall = o.hasSparedCall || callStartTime < o.startTime && now > o.proofTime+minSampleDuration
}

func (t *lossTracker) isOutageCurrent() bool {
	return t.outage != nil && t.lastAnswerStart <= t.outage.proofTime
}

// recordOutage takes a failure of the fixed claim that proves an outage. It excuses the failures that no answer has followed.
func (t *lossTracker) recordOutage(now time.Duration, failed *task, kind lossKind) {
	if !t.isOutageCurrent() {
		t.outage = &outage{startTime: failed.permit.startTime, proofTime: now}
	}
	t.outage.endTime = now
	t.outage.kinds |= 1 << kind
	excuseLoss := func(suspect *task, loss suspectedLoss) (isExcused bool) {
		if isExcused = loss.kind != noLoss && t.lastAnswerStart < loss.endTime && t.outage.explainsKinds(1<<loss.kind); isExcused {
			t.excuseByOutage(suspect, loss.kind)
		}
		return isExcused
	}
	t.reviewSuspects(func(suspect *task) (isJudged bool) { return excuseLoss(suspect, suspect.loss.interrupted) })
	for suspect := range t.suspects {
		if excuseLoss(suspect, suspect.loss.unusable) {
			suspect.loss.unusable = suspectedLoss{}
		}
	}
}

func (t *lossTracker) excuseByOutage(ballot *task, kind lossKind) {
	// hasLostSample settles the excuses of an earlier outage.
	if t.hasLostSample(ballot); ballot.loss.outage != t.outage {
		ballot.loss.outage, ballot.loss.outageKinds = t.outage, 0
	}
	ballot.loss.outageKinds |= 1 << kind
}

// cutRun holds the calls for ballots that the endpoint has cut since the last answer.
type cutRun struct {
	startTimes                []time.Duration
	firstEndTime, lastEndTime time.Duration
	// startCutCount is lossCounters.cutCount at the start of the oldest call.
	startCutCount int
}

func (r *cutRun) addCall(now time.Duration, cut *task) {
	if len(r.startTimes) == 0 {
		r.firstEndTime, r.startCutCount = now, math.MaxInt
	}
	r.startTimes, r.lastEndTime, r.startCutCount = append(r.startTimes, cut.permit.startTime), now, min(r.startCutCount, cut.startCounters.cutCount)
}

// isCommonCut reports whether the time, and not their samples, has ended the calls of the run. A sample ends its call after a
// random latency, which cannot make the ends denser than the starts. cutCount is the current one.
func (r *cutRun) isCommonCut(cutCount int) bool {
	const minCallCount, spreadFactor = 3, 1.5
	callCount := len(r.startTimes)
	if callCount < minCallCount {
		return false
	}
	// The shortest interval with most of the starts is not lengthened by the stray calls beside a batch of claims.
	slices.Sort(r.startTimes)
	startSpread := time.Duration(math.MaxInt64)
	for index, startTime := range r.startTimes[callCount/2:] {
		startSpread = min(startSpread, startTime-r.startTimes[index])
	}
	// This bounds the chance that callCount-1 of the other cuts since the oldest start end as near to the first one.
	endShare := float64(r.lastEndTime-r.firstEndTime+cutTimeResolution) / (spreadFactor * float64(startSpread))
	logProbability := computeLogBinomial(cutCount-r.startCutCount-1, callCount-1) + float64(callCount-1)*math.Log(endShare)
	return logProbability < math.Log(maxCoincidenceProbability)
}

func computeLogBinomial(totalCount, chosenCount int) float64 {
	computeLogFactorial := func(count int) float64 {
		value, _ := math.Lgamma(float64(count + 1))
		return value
	}
	return computeLogFactorial(totalCount) - computeLogFactorial(chosenCount) - computeLogFactorial(totalCount-chosenCount)
}

// finishCutRun follows an answer.
func (t *lossTracker) finishCutRun() {
	if t.run.isCommonCut(t.cutCount) {
		t.reviewSuspects(func(suspect *task) (isJudged bool) {
			return suspect.loss.interrupted.isCut && suspect.loss.interrupted.endTime >= t.run.firstEndTime
		})
		if t.outage != nil && t.outage.endTime >= t.run.firstEndTime {
			t.outage.kinds |= 1<<partialReply | 1<<lateError
		}
	}
	t.run.startTimes = t.run.startTimes[:0]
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
