package voter

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/node/model"
)

// firstRevoteCallIndex keeps model.Call.Index distinct between the two ballots of an attempt.
const firstRevoteCallIndex = 100

var errTimeout = errors.New("model call timed out; raise expiry in node.json if the model needs more time")

type callResult struct {
	Evaluation
	isPrimary bool
}

// race runs the calls for one ballot, each on its own goroutine. Unless a comment says otherwise, only the
// ballot's goroutine changes a field.
type race struct {
	evaluator *ModelEvaluator
	attempt   *Attempt
	settings  *model.CallSettings
	// startTime is a value of the evaluator's now, and deadline a value of its timeoutTime, which its mutex guards.
	startTime, deadline time.Duration
	// expiryTime is the deadline without holds, as at the replicas whose endpoints work, in now less stallDuration.
	// callStartTime is now at the latest request of the primary call. The evaluator's mutex guards both.
	expiryTime, callStartTime time.Duration
	// callNumber is the callPacer's number of that request. Only the primary call uses it.
	callNumber uint64
	// isCallInFlight is set by the primary call during each of its requests.
	isCallInFlight atomic.Bool
	// backupCount of the extra calls are backup calls, the latest of them from backupStartTime.
	backupCount     int
	backupStartTime time.Duration
	// cancelBackupCall ends the latest backup call. It is nil before the first.
	cancelBackupCall context.CancelFunc
	// checkAge is the age at which the race last considered hedges.
	checkAge time.Duration
	// minServedCount is the limiter's servedCount from which the race may hedge.
	minServedCount int
	// ctx ends all calls, and extraContext the extra ones.
	ctx, extraContext        context.Context
	cancel, cancelExtraCalls context.CancelFunc
	// results has room for the result of every call.
	results chan *callResult
	decided chan struct{}

	// runningCount includes the primary call.
	extraCallCount, runningCount int
	// hasFailedCall is set by the primary call when it fails. A hedge would then ignore its back-off.
	hasFailedCall atomic.Bool
	// lastFailure ended a request of the primary call at lastFailureTime. Only that call uses them.
	lastFailure     *model.EndpointError
	lastFailureTime time.Duration
	// answers holds the valid answers in their order of arrival.
	answers []*callResult
	// abstention is that of the primary call, or the last one if the policy has rejected several replies.
	abstention       *callResult
	failedCheckCount int
}

// raceCalls returns the answer of one of the calls for the ballot, or an abstention if none of them answers.
func (e *ModelEvaluator) raceCalls(ctx context.Context, attempt *Attempt) Evaluation {
	spareAnswer := e.takeSpareAnswer(attempt)
	if attempt.isSecondBallot() {
		e.metrics.revotes.Inc()
	}
	if len(spareAnswer) > 0 {
		return (<-spareAnswer).Evaluation
	}
	r := e.startRace(ctx, attempt)
	result := r.waitForResult(ctx, spareAnswer)
	r.finishRace(result)
	r.answers = slices.DeleteFunc(r.answers, func(answer *callResult) bool { return answer == result })
	if r.runningCount+len(r.answers) > 0 && result.hasReply() && r.mayNeedSecondBallot(result.Form) {
		r.retainCalls()
	} else {
		r.cancel()
	}
	return result.Evaluation
}

func (e *ModelEvaluator) startRace(ctx context.Context, attempt *Attempt) *race {
	r := &race{evaluator: e, attempt: attempt, decided: make(chan struct{}, 1)}
	r.ctx, r.cancel = context.WithCancel(context.WithoutCancel(ctx))
	r.extraContext, r.cancelExtraCalls = context.WithCancel(r.ctx)

	e.lockState()
	e.limiter.ballotCount++
	e.outage.totalBallotCount++
	if e.outage.isIdleProbe {
		e.outage.cancelProbe() // It may occupy the endpoint's only slot.
	}
	if e.config.GetPolicy == nil {
		e.outage.policy = attempt.Policy
	}
	if attempt.isSecondBallot() {
		// The primary call is charged but never refused.
		e.hedging.budget.spendCall()
	} else {
		e.hedging.budget.earnCalls(e.settings.GetCallsPerBallot(), e.limiter.ballotCount)
	}
	r.settings, r.startTime, r.deadline = e.settings, e.now, e.timeoutTime+e.config.Timeout
	r.expiryTime = e.now - e.stallDuration + e.config.Timeout
	r.minServedCount = e.limiter.servedCount + e.limiter.ballotCount/minServedShareDivisor
	e.mutex.Unlock()

	r.results = make(chan *callResult, 2+maxBackupCount+r.getSchedule().getMaxCount())
	attempt.setRace(r)
	return r
}

func (r *race) startCall(isPrimary bool, call func() Evaluation) {
	r.runningCount++
	r.evaluator.workers.Go(func() { r.results <- &callResult{call(), isPrimary} })
}

// waitForResult starts the calls as they become due. spareAnswer may be nil.
func (r *race) waitForResult(ctx context.Context, spareAnswer <-chan *callResult) *callResult {
	if r.attempt.isDecided.Load() && r.shouldStopAtDecision() {
		return r.selectAnswerOrAbstain(ReasonStoppedAtDecision, nil)
	}
	r.startCall(true, r.callWithRetries)
	timer := time.NewTimer(r.getFirstDelay())
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return &callResult{Evaluation: Evaluation{AbstentionReason: ReasonModelTimeout}}
		case answer := <-spareAnswer:
			return answer
		case result := <-r.results:
			r.recordResult(result)
		case <-r.decided:
			if r.cancelExtraCalls(); r.shouldStopAtDecision() {
				return r.selectAnswerOrAbstain(ReasonStoppedAtDecision, nil)
			}
		case <-timer.C:
			if r.isLostInOutage() {
				return r.selectAnswerOrAbstain(ReasonModelUnavailable, nil)
			}
			if r.isOverdue() {
				return r.selectAnswerOrAbstain(ReasonModelTimeout, errTimeout)
			}
			r.startDueCalls()
			r.startDueBackupCall()
			timer.Reset(r.getNextDelay())
		}
		if result := r.selectResult(); result != nil {
			return result
		}
		if len(r.answers) > 0 {
			// A deferral must end even if the checks for hedges have.
			timer.Reset(updateInterval)
		}
	}
}

func (r *race) recordResult(result *callResult) {
	r.runningCount--
	isFailedCheck := result.AbstentionReason == ReasonFailedCheck && !r.attempt.isSecondBallot()
	if isFailedCheck {
		r.failedCheckCount++
	}
	if result.AbstentionReason == "" {
		r.answers = append(r.answers, result)
	} else if result.isPrimary || isFailedCheck && r.failedCheckCount > 1 {
		r.abstention = result
	}
}

// selectResult returns nil while the ballot awaits a further call. A first ballot ends at its second reply that the policy
// rejects. The cause is then the claim and not chance, so the ballot would otherwise take as long as the slowest of its calls.
func (r *race) selectResult() *callResult {
	switch answerCount := len(r.answers); {
	case answerCount == 0 && (r.runningCount == 0 || r.failedCheckCount > 1):
		return r.abstention
	case answerCount == 0:
		return nil
	case r.answers[answerCount-1].isPrimary:
		return r.answers[answerCount-1]
	case r.shouldAwaitPrimaryCall():
		return nil
	}
	return r.answers[0]
}

func (r *race) selectAnswerOrAbstain(reason string, cause error) *callResult {
	if len(r.answers) > 0 {
		return r.answers[0]
	}
	return &callResult{Evaluation: Evaluation{AbstentionReason: reason, Cause: cause}}
}

func (r *race) hasPrimaryCallFailed() bool { return r.abstention != nil || r.hasFailedCall.Load() }

// shouldAwaitPrimaryCall reports whether the answer of a hedge is deferred. The fastest of several replies tends to be
// the shortest, so hedges hide some of the dissent that would contest a wrong answer.
func (r *race) shouldAwaitPrimaryCall() bool {
	if r.attempt.isSecondBallot() && r.settings.IsRacing() || r.hasPrimaryCallFailed() {
		return false
	}
	e, progress := r.evaluator, r.evaluator.config.GetProgress(r.attempt)
	e.lockState()
	defer e.mutex.Unlock()
	if !r.settings.IsRacing() {
		// A fault of the node can lose a held answer, which must therefore never be dissent.
		return !r.isDissent(r.answers[0].Form, progress) && r.getExpiryTime()-e.now > backupMargin+2*progress.VoteDelay
	}
	return progress.IsDisputed && e.now-r.startTime+progress.VoteDelay < r.getSchedule().computeDeferralAge(e.hedging.latency.median, r.attempt.Policy.GetAnswerWindow())
}

// finishRace updates the measurements of the evaluator.
func (r *race) finishRace(result *callResult) {
	e := r.evaluator
	e.lockState()
	defer e.mutex.Unlock()
	e.limiter.ballotCount--
	if isLate := e.now-r.startTime > r.attempt.Policy.GetAnswerWindow(); isLate || result.AbstentionReason == "" {
		e.hedging.wasLastBallotLate = isLate
	}
	if r.extraCallCount > 0 && len(r.answers) > 0 && r.isHedged() {
		e.hedging.recordRace(e.now, r.extraCallCount, !r.answers[0].isPrimary)
		if !r.answers[0].isPrimary {
			e.metrics.hedgeWins.Inc()
		}
	}
}

// newCall takes 0 for the primary call, and the number of an extra call otherwise.
func (r *race) newCall(index int) model.Call {
	if r.attempt.isSecondBallot() {
		index += firstRevoteCallIndex
	}
	return model.Call{Claim: r.attempt.Claim, Policy: r.attempt.Policy, Index: index}
}

// restartTimeout gives an early call the whole timeout from the admission of its claim. A new call would join the end of the endpoint's queue.
func (r *race) restartTimeout() {
	r.evaluator.lockState()
	defer r.evaluator.mutex.Unlock()
	r.deadline = r.evaluator.timeoutTime + r.evaluator.config.Timeout
	r.expiryTime = r.evaluator.now - r.evaluator.stallDuration + r.evaluator.config.Timeout
}

func (r *race) isOverdue() bool {
	r.evaluator.lockState()
	defer r.evaluator.mutex.Unlock()
	return r.evaluator.timeoutTime >= r.deadline
}

// getExpiryTime returns the value of now at which the other replicas expire the attempt. It requires the evaluator's mutex.
func (r *race) getExpiryTime() time.Duration {
	return r.expiryTime + r.evaluator.stallDuration - time.Duration(r.attempt.expiryReduction.Load())
}

// isLostInOutage reports whether a request hangs in a confirmed outage. Once ballots no longer await the recovery, it gets only
// the time of a timely answer. A hold extends its deadline by at most the answer window, so that the attempt is decided within 30 s.
func (r *race) isLostInOutage() bool {
	e, window := r.evaluator, r.attempt.Policy.GetAnswerWindow()
	e.lockState()
	defer e.mutex.Unlock()
	if !e.outage.isConfirmed() {
		return false
	}
	isLate := e.now-max(r.startTime, r.callStartTime) >= max(window, 2*e.hedging.latency.servedMedian)
	isExpired := e.timeoutTime >= r.deadline || e.now >= max(r.getExpiryTime(), r.callStartTime)+window
	return isLate && !e.outage.defersAbstentions(e.outage.suspicion, e.now) || isExpired && r.isCallInFlight.Load()
}

// handleDecision ends the extra calls, and the primary call if shouldStopAtDecision says so. Any goroutine may call it.
func (r *race) handleDecision() { wakeup.Send(r.decided) }

// shouldStopAtDecision is true for a second ballot, if the settings say so, or if other ballots wait for the endpoint, because
// those can still affect their outcomes. A node that misses the answer window stops only while claims wait for the
// whole committee. Its prompt abstentions would count as timely votes, and hide both its slowness and its dissent.
func (r *race) shouldStopAtDecision() bool {
	e, admission := r.evaluator, &Admission{}
	if e.config.GetAdmission != nil {
		admission = e.config.GetAdmission()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isEndpointScarce := e.limiter.ballotCount > e.limiter.getLimit()
	if r.attempt.isSecondBallot() || admission.IsOverloaded || isEndpointScarce && admission.WaitingCount > 0 {
		return true
	}
	return !e.hedging.wasLastBallotLate && (isEndpointScarce || r.settings.StopAtDecision || r.settings.Hedging == model.HedgingFast)
}
