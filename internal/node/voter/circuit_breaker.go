package voter

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

const (
	// minFailureStreak consecutive failures start health checks, and minFailedCheckCount of those open the circuit. So does one timeout.
	minFailureStreak, minFailedCheckCount = 2, 3
	minAbandonedCount                     = 16
	maxCheckInterval                      = 5 * time.Second
	// An idle endpoint gets a brief check every idleCheckInterval, unless those would use over idleCheckShare of a declared quota.
	idleCheckInterval, idleCheckShare = 25 * time.Second, 0.1
	// A rate limit is an outage once it has outlasted a quota by the minute.
	maxRateLimitDuration = 70 * time.Second
	// A check passes once it has lasted minPassingDuration longer than twice the slowest error of the outage took. The
	// recovery of a slow model thus needs no whole reply, unless needsReply is set.
	minPassingDuration = 3 * time.Second
)

// circuitBreaker stops the calls for ballots while health checks fail. Those are its trial calls too, so it closes without any claim.
type circuitBreaker struct {
	// failureStreak counts the calls that have failed since the last reply, the first at streakStartTime.
	failureStreak   int
	streakStartTime time.Duration
	// abandonedCount of those calls were still open when their subject closed.
	abandonedCount int
	// failedCheckCount checks have failed since the start of the last successful call, timeoutCount of them by a timeout.
	failedCheckCount, timeoutCount int
	lastFailure                    *model.EndpointError
	lastFailureStart               time.Duration
	// maxFailureLatency is that of the failureStreak.
	maxFailureLatency time.Duration
	// needsReply holds from a timeout, an unusable reply or a check that has passed without a reply, until the next reply.
	needsReply       bool
	lastSuccessStart time.Duration
	// checks are in the order of their start. They overlap after a failure, so that a hung one does not delay the recovery.
	checks           []*task
	nextCheckTime    time.Duration
	isCheckRequested bool
	// idleCheckTime is 0 if an idle endpoint needs no check. That check is brief if the last call under the current settings had a reply.
	idleCheckTime time.Duration
	hasReply      bool
}

func (b *circuitBreaker) isOpen() bool {
	return b.failedCheckCount >= minFailedCheckCount || b.timeoutCount > 0
}

// isUnresponsive reports whether the endpoint hangs or is slower than the expiry, which a timeout can take minutes to show.
func (b *circuitBreaker) isUnresponsive() bool { return b.abandonedCount >= minAbandonedCount }

// needsCheck reports whether the endpoint is suspect, so that only the reply to a whole claim proves its health.
func (b *circuitBreaker) needsCheck(isStalled bool) bool {
	return b.failedCheckCount > 0 || b.isCheckRequested || b.isUnresponsive() || (isStalled || b.failureStreak >= minFailureStreak) && len(b.checks) == 0
}

func (b *circuitBreaker) addCheck(now time.Duration, check *task) {
	b.checks, b.nextCheckTime, b.isCheckRequested = append(b.checks, check), now+maxCheckInterval, false
}

// advanceChecks closes the circuit if a check in flight has passed. It returns the checks that are no longer needed.
func (b *circuitBreaker) advanceChecks(now time.Duration) (obsolete []*task) {
	b.checks = slices.DeleteFunc(b.checks, func(check *task) bool { return check.callID == 0 })
	for _, check := range b.checks {
		if startTime := check.permit.startTime; b.failedCheckCount > 0 && !b.needsReply && now-startTime >= minPassingDuration+2*b.maxFailureLatency {
			b.closeCircuit(startTime)
			b.needsReply = b.failedCheckCount == 0
		}
	}
	for len(b.checks) > 0 && b.checks[0].permit.startTime < b.lastSuccessStart {
		obsolete, b.checks = append(obsolete, b.checks[0]), b.checks[1:]
	}
	return obsolete
}

// closeCircuit takes the start of a call that the endpoint has served. A call from before the last failed check proves nothing.
func (b *circuitBreaker) closeCircuit(startTime time.Duration) {
	if startTime >= b.lastFailureStart {
		b.failedCheckCount, b.timeoutCount, b.lastSuccessStart = 0, 0, max(b.lastSuccessStart, startTime)
	}
}

// recordReply takes the calls per second that the declared quotas allow.
func (b *circuitBreaker) recordReply(now, startTime time.Duration, quotaRate float64) {
	if b.closeCircuit(startTime); b.failedCheckCount == 0 {
		b.maxFailureLatency, b.needsReply = 0, false
	}
	if b.failureStreak, b.streakStartTime, b.abandonedCount, b.hasReply = 0, 0, 0, true; b.idleCheckTime != 0 {
		b.idleCheckTime = now + max(idleCheckInterval, convertSeconds(1/(idleCheckShare*quotaRate)))
	}
}

func (b *circuitBreaker) recordFailure(now time.Duration, failed *task, failure *model.EndpointError, kind lossKind) {
	if b.failureStreak, b.hasReply = b.failureStreak+1, false; b.streakStartTime == 0 {
		b.streakStartTime = now
	}
	if b.maxFailureLatency = max(b.maxFailureLatency, now-failed.permit.startTime); !failed.isHealthCheck() {
		return
	}
	if !failure.IsRateLimited || failure.RetryAfter > maxRetryAfter || now-b.streakStartTime >= maxRateLimitDuration {
		b.lastFailure, b.lastFailureStart = failure, failed.permit.startTime
		b.needsReply = b.needsReply || failure == errTimeout || kind == unusableReply
		if b.failedCheckCount++; failure == errTimeout {
			b.timeoutCount++
		}
		if !b.isOpen() {
			// The node keeps sending new claims until the circuit opens, so a provider gains nothing by delaying these checks.
			b.nextCheckTime = now + minBackoff*time.Duration(b.failedCheckCount)
			return
		}
	}
	b.nextCheckTime = max(b.nextCheckTime, now+computeRetryDelay(failure))
}
