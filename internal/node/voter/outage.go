package voter

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	// An outage is confirmed by minFailedProbeCount failed probes, once no new call has been served
	// for minOutageDuration.
	minFailedProbeCount = 2
	minOutageDuration   = 2 * time.Second
	// A request that has not failed within minAcceptedDuration shows that earlier, prompt errors concerned only their claims.
	minAcceptedDuration = 1500 * time.Millisecond
	// A working endpoint replies about once for each median latency that its calls spend in flight.
	// maxSilentLatencyCount of those without a reply raise a suspicion.
	maxSilentLatencyCount = 16
	// The endpoint hangs if such a silence then outlasts a probe by hangLatencyCount median latencies,
	// and by at least minHangTimeoutShare of the timeout.
	hangLatencyCount    = 4
	minHangTimeoutShare = 0.4
	// Nodes detect an outage and recover from it at different times, and their reports take time too.
	// A hold of the ballots therefore outlasts its cause by holdMargin.
	holdMargin = 2 * time.Second
	// maxHoldDuration lets a held attempt still be decided within the 30 s of promise 5.
	maxHoldDuration = 15 * time.Second
)

// suspicion lasts from a sign of an outage until the endpoint serves a call that started after it.
type suspicion struct {
	startTime        time.Duration
	failedProbeCount int
	isConfirmed      bool
	confirmationTime time.Duration
	// Until holdEndTime, a ballot without an answer waits for the recovery instead of abstaining.
	holdEndTime time.Duration
	// Until minAbstentionTime, such a ballot also waits, but the timers of its attempt run. The other
	// replicas could commit without it, so a prompt abstention would turn a short outage into a lost dissent.
	minAbstentionTime time.Duration
	// maxErrorLatency is the longest time that the endpoint has taken to fail a probe.
	maxErrorLatency time.Duration
	// medianLatency is the estimate at startTime, without the calls that hang.
	medianLatency time.Duration
	// newCallCount is the number of calls in flight that started during the suspicion.
	// recentCallCount of them started after the latest of the rejectedProbeCount rate-limited probes.
	newCallCount, recentCallCount, rejectedProbeCount int
	// busyCallCount is the highest number of calls in flight at which a probe was rate-limited.
	busyCallCount int
	// waitingRaces holds the ballots in waitForRecovery, in the order of their arrival.
	waitingRaces []*race
}

// recordCallStart accepts a nil receiver. It and its result require the evaluator's mutex.
func (s *suspicion) recordCallStart() (recordCallEnd func()) {
	if s == nil {
		return func() {}
	}
	s.newCallCount++
	s.recentCallCount++
	rejectedProbeCount := s.rejectedProbeCount
	return func() {
		if s.newCallCount--; s.rejectedProbeCount == rejectedProbeCount {
			s.recentCallCount--
		}
	}
}

// recordRejectedProbe reports whether the node's own calls can explain the rate limit. They cannot
// once half of them have ended and the endpoint has accepted no call in their stead. A call counts as
// accepted if it has outlasted a probe, because a rejection takes time too.
func (s *suspicion) recordRejectedProbe(inFlightCount int) (isBusy bool) {
	acceptedCount := inFlightCount - s.recentCallCount
	s.busyCallCount = max(s.busyCallCount, acceptedCount)
	isBusy = s.newCallCount > s.recentCallCount || 2*acceptedCount > s.busyCallCount
	s.recentCallCount = 0
	s.rejectedProbeCount++
	return isBusy
}

// outageDetector tracks whether the endpoint can answer. A failed first call or a silence only
// raises a suspicion, because the claims may be the cause. Probes then confirm the suspicion, unless
// the endpoint serves a probe or another call that started later.
type outageDetector struct {
	probeTarget
	// cancelProbe ends the latest probe, and requires the evaluator's mutex. It is nil before the first.
	cancelProbe context.CancelFunc
	// probingRace is the ballot whose primary call replaces the probe, or nil.
	probingRace *race
	// probeFailure is the latest failure of a probe since one was served, or nil.
	probeFailure *model.EndpointError
	// isIdleProbe is true if the latest probe started without a suspicion.
	isIdleProbe bool
	// These count from the start of the process.
	idleProbeCount, totalBallotCount int
	unusable                         unusableReplies
	// suspicion is nil while there is none.
	suspicion                     *suspicion
	isProbing                     bool
	probeStartTime, nextProbeTime time.Duration
	// retryAfterTime delays the next probe as the endpoint has asked, unless a ballot cannot wait for it.
	retryAfterTime time.Duration
	// acceptedStartTime is the latest start of a request that has lasted for minAcceptedDuration.
	acceptedStartTime time.Duration
	// servedProbeStartTime is the start of the latest probe that has had a reply.
	servedProbeStartTime time.Duration
	// silentCallTime is the total time that calls have spent in flight since the last reply.
	silentCallTime time.Duration
}

func (o *outageDetector) isConfirmed() bool { return o.suspicion != nil && o.suspicion.isConfirmed }

func (o *outageDetector) isHoldingBallots(now time.Duration) bool {
	return o.isConfirmed() && now < o.suspicion.holdEndTime
}

// defersAbstentions also awaits a probe that started before s.minAbstentionTime and after a failed one,
// because its reply may show that the outage ended in time.
func (o *outageDetector) defersAbstentions(s *suspicion, now time.Duration) bool {
	isProbeAwaited := o.isProbing && s.failedProbeCount > 0 && o.probeStartTime < s.minAbstentionTime
	return isProbeAwaited || now < max(s.holdEndTime, s.minAbstentionTime)
}

// isProbeAccepted reports whether a probe that started after minStartTime has outlasted every error response
// of the suspicion. The endpoint is then probably serving it, which only its reply can prove.
func (o *outageDetector) isProbeAccepted(minStartTime, now time.Duration) bool {
	return o.isProbing && o.probeStartTime > minStartTime && now-o.probeStartTime >= o.suspicion.maxErrorLatency+updateInterval
}

// raiseSuspicion requires e.mutex.
func (e *ModelEvaluator) raiseSuspicion() {
	if o := &e.outage; o.suspicion == nil && o.policy != nil {
		o.suspicion = &suspicion{startTime: e.now, medianLatency: min(e.hedging.latency.median, e.hedging.latency.servedMedian)}
		o.nextProbeTime, o.retryAfterTime = e.now+probeInterval, 0
		e.holdBallotsUntil(e.now + minOutageDuration + holdMargin)
		if e.config.HasModelQuorum != nil {
			o.suspicion.minAbstentionTime = e.now + e.config.Timeout
		}
	}
}

// holdBallotsUntil has no effect outside a committee. It requires e.mutex and a suspicion.
func (e *ModelEvaluator) holdBallotsUntil(endTime time.Duration) {
	if e.config.HasModelQuorum != nil {
		e.outage.suspicion.holdEndTime = endTime
	}
}

// extendHold excludes step, in which ordering has stalled, from the duration of a hold. No attempt expires
// meanwhile, and HasModelQuorum is outdated. It requires e.mutex.
func (e *ModelEvaluator) extendHold(step time.Duration) {
	s := e.outage.suspicion
	if s != nil && e.now-step < s.minAbstentionTime {
		s.minAbstentionTime += step
	}
	if s != nil && e.now-step < s.holdEndTime {
		s.confirmationTime += step
		s.holdEndTime = max(s.holdEndTime, e.now+holdMargin)
	}
}

// updateOutage does the work that depends on the passage of time. It requires e.mutex.
func (e *ModelEvaluator) updateOutage() {
	o, latency := &e.outage, &e.hedging.latency
	isSilenceUnusual := latency.isReliable() && o.silentCallTime > maxSilentLatencyCount*latency.median || e.limiter.isSilent(e.now)
	if isSilenceUnusual {
		e.raiseSuspicion()
	}
	s := o.suspicion
	if s == nil {
		return
	}
	hangDuration := max(hangLatencyCount*max(s.medianLatency, e.limiter.baseLatency), time.Duration(minHangTimeoutShare*float64(e.config.Timeout)))
	// A silence that follows late replies comes from a queue in which the calls time out.
	if isSilenceUnusual && o.isProbing && !e.limiter.wasLastReplyLate && e.now-max(o.probeStartTime, e.limiter.lastProgressTime) >= hangDuration {
		e.confirmOutage(fmt.Errorf("no call and no probe has had a reply for %s", hangDuration.Round(time.Second)))
	}
	if s.isConfirmed && e.config.HasModelQuorum != nil && !e.config.HasModelQuorum() {
		s.holdEndTime = min(e.now+holdMargin, s.confirmationTime+maxHoldDuration)
	}
}

// isLastCallDue gives a waiting ballot one call in time for its expiry while a probe has no result, because that probe may
// be lost, or an earlier error slow. It requires the evaluator's mutex.
func (r *race) isLastCallDue() bool {
	e, lastCallTime := r.evaluator, r.getLastCallTime()
	isProbePending := e.outage.isProbing && e.now-e.outage.probeStartTime >= minAcceptedDuration
	return isProbePending && !e.isOrderingStalled && r.callStartTime < lastCallTime && lastCallTime <= e.now
}

// isCallDueAfterLostProbe lets a waiting ballot call once for each usual latency, and at most once in minOutageDuration,
// while the probe has outlasted two such intervals. It requires the evaluator's mutex.
func (r *race) isCallDueAfterLostProbe() bool {
	e, interval := r.evaluator, max(r.getUsualLatency(), minOutageDuration)
	return e.outage.isProbing && e.now-e.outage.probeStartTime >= 2*interval && e.now-r.callStartTime >= interval
}

// waitForRecovery holds a ballot during s. It reports whether s was an outage that has probably ended, so that another
// call may succeed. That call starts beside the probe, because two consecutive latencies may exceed the expiry.
// An outage can end before the first probe, so one is assumed if isFirstFailure.
func (r *race) waitForRecovery(ctx context.Context, s *suspicion, isFirstFailure bool) bool {
	e := r.evaluator
	e.lockState()
	isPromptError := e.now-r.callStartTime < minAcceptedDuration/2
	s.waitingRaces = append(s.waitingRaces, r)
	e.mutex.Unlock()
	defer func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		s.waitingRaces = slices.DeleteFunc(s.waitingRaces, func(other *race) bool { return other == r })
	}()
	retryTime := r.lastFailureTime + max(r.lastFailure.RetryAfter, minBackOff)
	for {
		e.lockState()
		hasEnded, isHeld := e.outage.suspicion != s, e.outage.defersAbstentions(s, e.now)
		wasOutage := s.isConfirmed || s.failedProbeCount > 0 || isFirstFailure && isHeld
		isCallDue := !hasEnded && isHeld && (r.isLastCallDue() || r.isCallDueAfterLostProbe() ||
			wasOutage && (e.outage.isProbeAccepted(r.callStartTime, e.now) || r.startBallotProbe()))
		if !hasEnded && isHeld && e.now >= r.getLastRetryTime() {
			e.outage.retryAfterTime = 0
		}
		isClaimRefused := !s.isConfirmed && s.failedProbeCount == 0 && isPromptError && e.outage.acceptedStartTime > r.callStartTime
		isIntermittent := r.isFailureIntermittent()
		isCallDue = isCallDue || isIntermittent && e.now >= retryTime
		if isCallDue && !hasEnded && r.shouldCancelProbe() {
			e.outage.cancelProbe()
		}
		e.mutex.Unlock()
		isResolved := hasEnded || isClaimRefused
		if isCallDue || isResolved && wasOutage {
			return true
		}
		if (isResolved || !isHeld) && !isIntermittent || !delay.Sleep(ctx, updateInterval) {
			return false
		}
	}
}

// recordEndpointSuccess takes a served call that started at startTime. It requires e.mutex.
func (e *ModelEvaluator) recordEndpointSuccess(startTime time.Duration) {
	o := &e.outage
	o.silentCallTime = 0
	if o.suspicion == nil {
		return
	}
	// Older calls may still succeed while every new one fails, but any reply refutes a hang.
	if isHang := o.isConfirmed() && o.suspicion.failedProbeCount == 0; startTime < o.suspicion.startTime && !isHang {
		return
	}
	if o.isConfirmed() {
		e.config.Logger.Info("model endpoint has recovered")
	}
	o.suspicion = nil
}

// recordFailedProbe requires e.mutex.
func (e *ModelEvaluator) recordFailedProbe(cause error) {
	s := e.outage.suspicion
	if s.failedProbeCount++; s.failedProbeCount >= minFailedProbeCount && e.now-s.startTime >= minOutageDuration {
		e.confirmOutage(cause)
	}
}

// confirmOutage requires e.mutex.
func (e *ModelEvaluator) confirmOutage(cause error) {
	if s := e.outage.suspicion; !s.isConfirmed {
		s.isConfirmed, s.confirmationTime = true, e.now
		e.holdBallotsUntil(e.now + holdMargin)
		e.limiter.resetLimit()
		e.config.Logger.Error("model endpoint is unavailable; the replica abstains until a probe or a call succeeds", "error", cause)
	}
}
