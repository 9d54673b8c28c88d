package voter

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	// At minCallRate, in calls a second, no paced call starts between two consecutive rejected probes.
	minCallRate = float64(time.Second) / float64(probeInterval+updateInterval)
	// A rejection leaves at most maxReducedCallRate, because the rate also grows while few calls use it.
	maxReducedCallRate = 50
	// From a ballot's getLastRetryTime, a gradual increase could make a slow reply miss the expiry. The rate
	// then rises to urgentCallRate in one step, but only once after an outage, so that later reductions last.
	urgentCallRate = 100
	// A rejection within raiseCheckPeriod of that step forbids another one until the pacing ends.
	raiseCheckPeriod = 2 * time.Second
	// While calls wait, the rate grows by rateGrowthShare in the latency of a rejection, which bounds the calls that
	// follow the first rejected one. That latency is clamped to minRejectionLatency and maxRejectionLatency.
	rateGrowthShare     = 0.2
	minRejectionLatency = 10 * time.Millisecond
	maxRejectionLatency = 100 * time.Millisecond
)

// callPacer limits the rate of primary calls in and after an outage of rate-limited probes. Some endpoints count rejected
// requests toward their limit, which the waiting ballots would exceed again if they all called at once. The
// concurrencyLimiter cannot prevent that, because a rejection frees its slot immediately.
type callPacer struct {
	// queue has one slot, whose holder waits for nextCallTime.
	queue concurrencyLimiter
	// These are values of the evaluator's now.
	endTime, nextCallTime, reductionTime, raiseCheckEndTime time.Duration
	// callRate is in calls a second. Each call adds rateIncrease to it.
	callRate, rateIncrease float64
	// callCount numbers the requests of primary calls. Bit i of rejectedMask is set if request callCount-i was rate-limited.
	callCount, rejectedMask uint64
	// isLimitExceeded is true if the latest rate-limited request is adjacent to another one. An exceeded limit rejects
	// consecutive requests, whereas a reduction at each random rejection would keep the rate below the load.
	isLimitExceeded bool
	// mayRaiseRate holds from a rate-limited probe until the rate has risen to urgentCallRate, unless isRaiseRejected.
	mayRaiseRate, isRaiseRejected bool
}

// recordCallStart returns the number of a request of a primary call.
func (p *callPacer) recordCallStart() uint64 {
	p.callCount, p.rejectedMask = p.callCount+1, p.rejectedMask<<1
	return p.callCount
}

// recordRejectedCall takes the number of a rate-limited request, and updates isLimitExceeded. A request beyond rejectedMask counts as adjacent.
func (p *callPacer) recordRejectedCall(callNumber uint64) {
	bit := uint64(1) << (p.callCount - callNumber)
	p.rejectedMask |= bit
	p.isLimitExceeded = bit == 0 || p.rejectedMask&(bit<<1|bit>>1) != 0
}

func (p *callPacer) setCallRate(now time.Duration, callRate float64) {
	p.callRate = max(minCallRate, callRate)
	p.nextCallTime = now + time.Duration(float64(time.Second)/p.callRate)
}

// recordRejection takes a rate-limited request from startTime. It reverts that call's increase, and
// halves the rate unless the call started before the last reduction.
func (p *callPacer) recordRejection(now, startTime time.Duration) {
	p.rateIncrease = rateGrowthShare / min(max(now-startTime, minRejectionLatency), maxRejectionLatency).Seconds()
	p.isRaiseRejected = p.isRaiseRejected || now < p.raiseCheckEndTime
	callRate := p.callRate - p.rateIncrease
	if startTime >= p.reductionTime {
		callRate, p.reductionTime = min(callRate/2, maxReducedCallRate), now
	}
	p.setCallRate(now, callRate)
}

// recordRateLimitedProbe takes a probe from startTime whose rejection the calls in flight do not explain. It requires e.mutex.
func (e *ModelEvaluator) recordRateLimitedProbe(startTime time.Duration) {
	if p := &e.pacer; e.outage.isConfirmed() || e.now < p.endTime && p.isLimitExceeded {
		p.isRaiseRejected = p.isRaiseRejected && e.now < p.endTime
		p.endTime = e.now + e.config.Timeout
		p.recordRejection(e.now, startTime)
		p.setCallRate(e.now, minCallRate)
		p.mayRaiseRate = !p.isRaiseRejected
	}
}

// isPacingCalls is false in an outage that no ballot awaits, where each makes only one call. It requires e.mutex.
func (e *ModelEvaluator) isPacingCalls() bool {
	return e.now < e.pacer.endTime && (!e.outage.isConfirmed() || e.outage.defersAbstentions(e.outage.suspicion, e.now))
}

// waitForPacer delays the next request of the primary call, at most until getLastCallTime. The oldest ballot is served first.
func (r *race) waitForPacer() {
	e, p := r.evaluator, &r.evaluator.pacer
	e.lockState()
	defer e.mutex.Unlock()
	if !e.isPacingCalls() || e.outage.probingRace == r {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.getLastCallTime()-e.now)
	defer cancel()
	request := p.queue.requestSlot(0, r.startTime)
	defer p.queue.withdrawRequest(0, request)
	if request != nil {
		e.mutex.Unlock()
		select {
		case <-request.granted:
		case <-ctx.Done():
		}
		e.lockState()
	}
	for ctx.Err() == nil && e.isPacingCalls() && e.now < p.nextCallTime {
		duration := p.nextCallTime - e.now
		e.mutex.Unlock()
		delay.Sleep(ctx, duration)
		e.lockState()
	}
	if ctx.Err() == nil {
		callRate := p.callRate + p.rateIncrease
		if isPreviousCallRejected := p.rejectedMask&1 != 0; p.mayRaiseRate && !isPreviousCallRejected && e.now >= r.getLastRetryTime() {
			callRate, p.mayRaiseRate, p.raiseCheckEndTime = max(callRate, urgentCallRate), false, e.now+raiseCheckPeriod
		}
		p.setCallRate(e.now, callRate)
	}
}
