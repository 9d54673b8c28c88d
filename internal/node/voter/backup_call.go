package voter

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/model"
)

// The latency of a reply correlates with its answer, so by default calls do not race. A backup call covers
// a lost request. The other replicas could pay a claim that this one would deny, so no budget and no overload refuses it.

// maxBackupCount allows one backup call after the answer window, and one for a fault that lasts until near the expiry.
// isFinalCallDue can add a third.
const maxBackupCount = 2

// The backup calls of up to maxHarmlessBallotCount ballots add little load, even to a slow endpoint.
const maxHarmlessBallotCount = 4

// A call is probably slow and not lost if minSlowerReplyCount recent replies took longer. Its backup call may displace others at the endpoint.
const minSlowerReplyCount = 3

// backupMargin is the time before the expiry, beyond the delay of a vote, at which a backup call's answer is used.
// It covers a pause that is too short to be detected.
const backupMargin = timing.PauseThreshold + updateInterval

// finalCallMargin covers updateInterval and the ordering of a vote.
const finalCallMargin = 1250 * time.Millisecond

// getLastCallTime returns the latest value of now at which a call of the usual latency precedes the expiry. It requires the evaluator's mutex.
func (r *race) getLastCallTime() time.Duration {
	return r.getExpiryTime() - backupMargin - r.getUsualLatency()
}

// getUsualLatency requires the evaluator's mutex.
func (r *race) getUsualLatency() time.Duration {
	return cmp.Or(r.evaluator.hedging.latency.servedMedian*5/4, r.attempt.Policy.GetAnswerWindow())
}

// getTimeUntilBackupCall requires the evaluator's mutex.
func (r *race) getTimeUntilBackupCall() time.Duration {
	e, window, reduction := r.evaluator, r.attempt.Policy.GetAnswerWindow(), time.Duration(r.attempt.expiryReduction.Load())
	maxLatency := 2 * e.hedging.latency.servedMedian
	if e.hedging.latency.servedMedian < window {
		// The backup call of a timely model gets as much time as the primary call has had.
		maxLatency = min(maxLatency, (e.config.Timeout-reduction)/2)
	}
	previousStartTime, lastStartTime := max(r.callStartTime, r.backupStartTime), r.getExpiryTime()-backupMargin-maxLatency
	dueTime := max(r.startTime+window, previousStartTime+maxLatency, min(previousStartTime+window, lastStartTime))
	if r.backupCount > 0 || r.hasFailedCall.Load() {
		dueTime = min(dueTime, max(r.startTime+window, r.getLastCallTime(), previousStartTime+r.getUsualLatency()))
	}
	return dueTime - e.now
}

// areRepliesLate reports whether the latest reply came after the answer window. A single one may be an outlier,
// so it counts only for a median latency. None counts once the ballot of a timely model needs its last call. It requires the evaluator's mutex.
func (r *race) areRepliesLate() bool {
	e, window := r.evaluator, r.attempt.Policy.GetAnswerWindow()
	latencies, age := e.hedging.latency.servedLatencies, e.now-e.limiter.lastProgressTime
	count := len(latencies)
	if e.limiter.ballotCount <= maxHarmlessBallotCount || count == 0 || latencies[count-1] <= window || age >= window {
		return false
	}
	if e.hedging.latency.servedMedian < window && e.now >= r.getLastCallTime() {
		return false
	}
	return age < e.hedging.latency.servedMedian || count > 1 && latencies[count-2] > window
}

// isBackupCallDue requires the evaluator's mutex.
func (r *race) isBackupCallDue() bool {
	// The expiry waits for the end of a partition, and so does the last backup call, which the partition may lose too.
	if r.evaluator.isOrderingStalled && r.backupCount == maxBackupCount-1 {
		return false
	}
	// Without a free slot, or while replies arrive after the answer window, the call delays others.
	// A reply to a later request then has to show that not all calls are slow.
	l := &r.evaluator.limiter
	return r.getTimeUntilBackupCall() <= 0 && (l.estimateCallCount() < l.getLimit() && !r.areRepliesLate() || l.servedStartTime > r.callStartTime || l.hasProbeSlot)
}

// isBackupCallCongested reports whether the first backup call only delays the primary calls of an overloaded endpoint: it is
// overdue too, the last two replies were late, and no request after the primary call has had one. It requires the evaluator's mutex.
func (r *race) isBackupCallCongested() bool {
	e, latencies := r.evaluator, r.evaluator.hedging.latency.servedLatencies
	if r.backupCount != 1 || e.now-r.backupStartTime < r.getUsualLatency() || e.limiter.servedStartTime > r.callStartTime {
		return false
	}
	return r.areRepliesLate() && len(latencies) > 1 && latencies[len(latencies)-2] > r.attempt.Policy.GetAnswerWindow() &&
		!r.hasFailedCall.Load() && e.config.GetAdmission != nil && e.config.GetAdmission().IsOverloaded
}

// isFinalCallDue allows one call beyond maxBackupCount, at the last time from which a reply of the median latency precedes the expiry.
// It applies only after a failure or a backup call, with a free slot, and if no recent reply was late. It requires the evaluator's mutex.
func (r *race) isFinalCallDue() bool {
	e, latency, window := r.evaluator, &r.evaluator.hedging.latency, r.attempt.Policy.GetAnswerWindow()
	if r.backupCount == 0 && !r.hasFailedCall.Load() || len(latency.servedLatencies) == 0 || slices.Max(latency.servedLatencies) > window {
		return false
	}
	endTime := r.getExpiryTime() - latency.servedMedian
	dueTime := endTime - finalCallMargin
	return max(r.callStartTime, r.backupStartTime) < dueTime && dueTime <= e.now && e.now < endTime &&
		!e.isOrderingStalled && e.limiter.estimateCallCount() < e.limiter.getLimit()
}

// shouldYieldSlot reports whether the ballot defers its backup call, at most until getLastCallTime, because recent replies have taken longer than
// the primary call so far. One suffices while other calls wait for a slot. It requires the evaluator's mutex.
func (r *race) shouldYieldSlot() bool {
	e, slowerCount := r.evaluator, 0
	for _, latency := range e.hedging.latency.servedLatencies {
		if latency > e.now-r.callStartTime {
			slowerCount++
		}
	}
	mayQueueAtEndpoint := slowerCount >= minSlowerReplyCount && e.limiter.ballotCount > maxHarmlessBallotCount
	return e.now < r.getLastCallTime() && (mayQueueAtEndpoint || slowerCount > 0 && len(e.limiter.requests) > 0)
}

func (r *race) startDueBackupCall() {
	if r.settings.Hedging == model.HedgingOff || r.backupCount > maxBackupCount || len(r.answers) > 0 ||
		!r.isCallInFlight.Load() || r.attempt.isWaiting.Load() || r.attempt.isDecided.Load() {
		return
	}
	e := r.evaluator
	e.lockState()
	defer e.mutex.Unlock()
	shouldYield := r.shouldYieldSlot()
	if r.isBackupCallCongested() || shouldYield && r.backupCount == 1 {
		r.cancelBackupCall()
	}
	isDue := r.backupCount < maxBackupCount && r.isBackupCallDue() || r.isFinalCallDue()
	if shouldYield || !isDue {
		return
	}
	e.hedging.budget.spendCall()
	r.extraCallCount++
	r.backupCount, r.backupStartTime = r.backupCount+1, e.now
	call := r.newCall(r.extraCallCount)
	call.IsBackup = true
	ctx, cancel := context.WithCancel(r.extraContext)
	r.cancelBackupCall = cancel
	r.startCall(false, func() Evaluation {
		defer cancel()
		return r.makeBackupCall(ctx, call)
	})
}

// makeBackupCall repeats call after a transient failure while the primary call is in flight, unless Retry-After exceeds backupMargin.
func (r *race) makeBackupCall(ctx context.Context, call model.Call) Evaluation {
	for ; ; call.RetryCount++ {
		if reason := r.waitForSlot(ctx); reason != "" {
			return Evaluation{AbstentionReason: reason}
		}
		reply, err := r.evaluator.callInSlot(ctx, hedgeCall, call, true)
		failure, isFailure := errors.AsType[*model.EndpointError](err)
		backOff := minBackOff << min(call.RetryCount, maxBackOffExponent)
		mayRetry := isFailure && failure.IsTransient && failure.RetryAfter <= backupMargin && call.RetryCount < *r.settings.MaxRetries
		if !mayRetry || !r.isCallInFlight.Load() || !delay.Sleep(ctx, max(backOff, failure.RetryAfter)) {
			return EvaluateReply(call, reply, err)
		}
	}
}
