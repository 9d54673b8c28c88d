package voter

import (
	"errors"
	"slices"

	"github.com/lorvane/quorate/internal/node/model"
)

// A probe occupies a slot for a whole latency. If ballots need every slot, the call of one that has no time for
// two latencies therefore replaces it. Its failure proves nothing, so this applies only to a confirmed outage.

// findProbingRace returns the waiting ballot whose call replaces the next probe, or nil. It requires e.mutex.
func (e *ModelEvaluator) findProbingRace() *race {
	l := &e.limiter
	if !e.outage.isConfirmed() || l.ballotCount < l.getLimit() || l.inFlightCount >= l.getLimit() {
		return nil
	}
	races := e.outage.suspicion.waitingRaces
	if index := slices.IndexFunc(races, func(r *race) bool { return e.now >= r.getLastCallTime()-r.getUsualLatency() }); index >= 0 {
		return races[index]
	}
	return nil
}

// startBallotProbe reports whether the next request of the primary call is the probe. It requires the evaluator's mutex.
func (r *race) startBallotProbe() bool {
	e, o := r.evaluator, &r.evaluator.outage
	if o.mayStartProbe(e.now) && e.findProbingRace() == r {
		o.probingRace = r
		o.isProbing, o.probeStartTime, o.isIdleProbe = true, e.now, false
		o.cancelProbe = func() { r.finishBallotProbe(nil) }
	}
	return o.probingRace == r
}

// finishBallotProbe has no effect unless r is the probingRace. It requires the evaluator's mutex.
func (r *race) finishBallotProbe(err error) {
	e, o := r.evaluator, &r.evaluator.outage
	if o.probingRace != r {
		return
	}
	o.probingRace, o.isProbing, o.nextProbeTime = nil, false, e.now+probeInterval
	if failure, isFailure := errors.AsType[*model.EndpointError](err); isFailure && o.isConfirmed() {
		o.suspicion.maxErrorLatency = max(o.suspicion.maxErrorLatency, e.now-o.probeStartTime)
		o.retryAfterTime = e.now + min(failure.RetryAfter, maxProbeInterval)
	}
}

// shouldCancelProbe reports whether the only ballot is about to call beside a probe, without time for two latencies. The server may have
// fewer slots than the limit. The next probe must start in time to defer abstentions. It requires the evaluator's mutex.
func (r *race) shouldCancelProbe() bool {
	e, o := r.evaluator, &r.evaluator.outage
	return o.isConfirmed() && o.probingRace == nil && e.limiter.ballotCount == 1 && o.isProbeAccepted(r.callStartTime, e.now) &&
		e.now >= r.getLastCallTime()-r.getUsualLatency() && e.now+probeInterval < o.suspicion.minAbstentionTime
}
