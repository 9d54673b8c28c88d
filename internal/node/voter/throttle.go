package voter

import (
	"time"

	"github.com/lorvane/quorate/internal/node/backpressure"
)

const (
	throttleHorizon = 5 * time.Second
	// A learned limit ends learnedLimitLifetime after its last evidence, so the full capacity is back within 30 s.
	learnedLimitLifetime = 20 * time.Second
	// The throttle starts once the recent rejections exceed minEvidenceCount, which the retries of one claim
	// do not reach, and minRejectedShare of the accepted calls.
	minEvidenceCount, minRejectedShare = 4, 0.1
	// A throttled node starts probingFactor times the calls that the endpoint has accepted, so it notices a higher limit.
	probingFactor       = 1.5
	minThrottledRate    = 0.5
	maxThrottledBackoff = time.Second
)

// throttle learns a limit from an endpoint's rejections, whether their cause is a rate, a quota or a number of slots.
type throttle struct {
	accepted, rejected backpressure.Meter
	calls              bucket
	endTime            time.Duration
	// Until evidenceEndTime, the rejections are known not to depend on the claim.
	evidenceEndTime time.Duration
	// The provider has asked for a pause of pauseDuration. No call starts before pauseEndTime.
	pauseDuration, pauseEndTime time.Duration
}

func newThrottle() throttle {
	meter := backpressure.Meter{Horizon: throttleHorizon}
	return throttle{accepted: meter, rejected: meter, calls: newQuotaBucket(0)}
}

// computeRate returns the calls per second that the endpoint accepts.
func (t *throttle) computeRate(now time.Duration) float64 {
	if now >= t.endTime {
		return backpressure.Unlimited
	}
	return max(minThrottledRate, t.accepted.GetRate(now))
}

func (t *throttle) computeDelay(now time.Duration) time.Duration {
	t.calls.setRate(now, probingFactor*t.computeRate(now))
	return max(t.pauseEndTime-now, t.calls.computeDelay(now, 1))
}

// limitBackoff shortens the backoff after a rejection that the throttle's own probing explains. That rejects a third of all
// calls, so a doubling backoff would let about one claim in 200 expire.
func (t *throttle) limitBackoff(now time.Duration, retries *retryState, backoff time.Duration) time.Duration {
	if now < t.endTime && retries.lastFailure.IsRateLimited && retries.failureCount < maxPromptFailureCount {
		return min(backoff, maxThrottledBackoff)
	}
	return backoff
}

// recordCall counts a call as accepted until it is rejected, because a reply can take minutes.
func (t *throttle) recordCall(now time.Duration) {
	t.calls.chargeTokens(now, 1)
	t.accepted.AddEvents(now, 1)
}

// confirmLimit takes evidence that no submitted claim can produce: a rejected health check, or a reply to a request that was rejected before.
func (t *throttle) confirmLimit(now time.Duration) { t.evidenceEndTime = now + learnedLimitLifetime }

// recordRejection takes the number of earlier failures of the same ballot. A claim that keeps failing says nothing about the others.
func (t *throttle) recordRejection(now, retryAfter time.Duration, failureCount int) (needsEvidence bool) {
	if t.accepted.AddEvents(now, -1); failureCount >= maxPromptFailureCount {
		return false
	}
	t.rejected.AddEvents(now, 1)
	if t.rejected.GetCount(now) > minEvidenceCount+minRejectedShare*t.accepted.GetCount(now) {
		if now >= t.evidenceEndTime {
			return true
		}
		t.endTime = now + learnedLimitLifetime
		if now+retryAfter > t.pauseEndTime {
			t.pauseDuration, t.pauseEndTime = retryAfter, now+retryAfter
		}
	} else if now < min(t.endTime, t.evidenceEndTime) && failureCount == 0 {
		t.endTime = now + learnedLimitLifetime
	}
	return false
}
