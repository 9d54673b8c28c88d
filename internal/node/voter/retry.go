package voter

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	// The backoff doubles from minBackoff to 16 s, so that every ballot resumes soon after an outage.
	// It continues to 256 s for a claim that fails while others succeed.
	minBackoff                                     = 500 * time.Millisecond
	maxBackoffExponent, maxIsolatedBackoffExponent = 5, 9
	// maxRetryAfter is the longest delay of a quota by the minute, with a margin for rounding.
	maxRetryAfter = 65 * time.Second
	// After maxPromptFailureCount failures, a ballot gets only the calls of a late one.
	maxPromptFailureCount = 6
	// A failure is isolated if a later call has succeeded since the previous one, and the endpoint has meanwhile
	// had fewer than one spurious failure in minRepliesPerFailure replies.
	minRepliesPerFailure = 20
	// With more spurious failures, it is isolated once they explain the ballot's failures with a chance under maxSpuriousProbability,
	// or once the ballot has lost its sample and so cannot approve.
	maxSpuriousProbability = 1e-6
	// The claim counts as the cause of maxRefusalCount isolated refusals, if a control call of its policy and length passes before the last.
	maxRefusalCount = 8
	// Any other isolated failure is an abstention once it has lasted for one part in releaseTimeoutDivisor of the release timeout,
	// and for minFailureDuration.
	releaseTimeoutDivisor, minFailureDuration = 4, 15 * time.Second

	// Without request_timeout_ms, a call may take timeoutFactor mean latencies, or initialTimeout before the first reply, and at least the expiry.
	timeoutFactor                          = 5
	minTimeout, initialTimeout, maxTimeout = 25 * time.Second, 150 * time.Second, 10 * time.Minute
	maxTimeoutExponent                     = 5
)

var errTimeout = &model.EndpointError{Cause: errors.New("model endpoint did not reply within the request timeout"), IsTransient: true}

// computeRetryDelay replaces a delay above maxRetryAfter with the longest backoff, because an operator can raise such a quota at any time.
func computeRetryDelay(failure *model.EndpointError) time.Duration {
	if failure.RetryAfter > maxRetryAfter {
		return minBackoff << maxBackoffExponent
	}
	return failure.RetryAfter
}

// computeMaxFailureDuration returns the time after which a ballot that alone keeps failing abstains. It would otherwise
// stay missing, and the release timeout would pay a claim that has silenced its dissenters.
func computeMaxFailureDuration(attempt *Attempt) time.Duration {
	releaseTimeout := cmp.Or(cmp.Or(attempt.Policy, checker.GetDefaultPolicy()).GetReleaseTimeout(), math.MaxInt64)
	return max(minFailureDuration, releaseTimeout/releaseTimeoutDivisor)
}

// endpointHistory tells a claim that always fails from an endpoint that sometimes does.
type endpointHistory struct {
	// A failure is spurious if the same request has succeeded later.
	replyCount, spuriousFailureCount int
}

func (h *endpointHistory) recordReply(answered *task) {
	h.replyCount++
	h.spuriousFailureCount += answered.retries.failureCount
}

// retryState describes the failed calls of one ballot.
type retryState struct {
	failureCount, isolatedCount, refusalCount int
	// passedCount failures have come after the success of a later call.
	passedCount int
	// timeoutCount is the number of times that the timeout has doubled.
	timeoutCount int
	// firstHistory is that at the first failure, and lastStartTime the start of the last failed call.
	firstHistory  endpointHistory
	lastStartTime time.Duration
	lastFailure   *model.EndpointError
	// hasPassedControl is true once the control call that maxRefusalCount requires was answered.
	hasPassedControl bool
	// firstIsolatedStart is the start of the first call that isolatedCount counts. isLastIsolated is true if it counts the last one.
	firstIsolatedStart time.Duration
	isLastIsolated     bool
}

func (r *retryState) recordFailure(startTime, lastReplyStartTime time.Duration, failure *model.EndpointError, history endpointHistory, hasLostSample bool) {
	r.lastFailure = failure
	if r.failureCount++; r.failureCount == 1 {
		r.firstHistory, r.lastStartTime = history, startTime
	}
	hasLaterReply := lastReplyStartTime > r.lastStartTime
	if r.lastStartTime = startTime; hasLaterReply && failure == errTimeout {
		r.timeoutCount++
	}
	if hasLaterReply {
		r.passedCount++
	}
	switch r.isLastIsolated = false; {
	case !hasLostSample && r.mayBeSpurious(history):
		r.isolatedCount, r.refusalCount, r.hasPassedControl = 0, 0, false
	case hasLaterReply:
		if r.isLastIsolated = true; r.isolatedCount == 0 {
			r.firstIsolatedStart = startTime
		}
		if r.isolatedCount++; failure.MayConcernClaim {
			r.refusalCount++
		}
	}
}

// mayBeSpurious reports whether the endpoint fails so often that it may have caused the ballot's failures by chance.
func (r *retryState) mayBeSpurious(history endpointHistory) bool {
	spuriousCount, replyCount := history.spuriousFailureCount-r.firstHistory.spuriousFailureCount, history.replyCount-r.firstHistory.replyCount
	failureShare := float64(spuriousCount+1) / float64(spuriousCount+replyCount+2)
	return spuriousCount*minRepliesPerFailure > replyCount && math.Pow(failureShare, float64(r.passedCount)) >= maxSpuriousProbability
}

func (r *retryState) drawBackoff(random *rand.Rand) time.Duration {
	backoff := minBackoff << max(min(r.failureCount-1, maxBackoffExponent), min(r.isolatedCount-1, maxIsolatedBackoffExponent))
	return backoff - time.Duration(random.Int64N(int64(backoff/4)))
}

// computeTimeout takes the latency of the recent replies in seconds.
func (r *retryState) computeTimeout(latency movingMean, expiry time.Duration) time.Duration {
	timeout := initialTimeout
	if latency.sampleCount > 0 {
		timeout = max(minTimeout, convertSeconds(timeoutFactor*latency.value))
	}
	return min(maxTimeout, max(timeout, expiry)<<min(r.timeoutCount, maxTimeoutExponent))
}
