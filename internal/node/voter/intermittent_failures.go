package voter

import (
	"maps"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

// A served probe suggests that a claim has caused its own failures. That does not follow on an endpoint that alternates
// between errors and replies, where an abstention would drop an answer that the next request may get.

// failureClass groups the failures that may have one cause.
type failureClass struct {
	isRateLimited bool
	// message is empty for a transient failure.
	message string
}

func classifyFailure(failure *model.EndpointError) failureClass {
	if failure.IsTransient {
		return failureClass{isRateLimited: failure.IsRateLimited}
	}
	return failureClass{message: failure.Error()}
}

// recordRecovery takes the latest failure, or nil, of a claim or probe that the endpoint has now served.
// It ignores a rate limit, toward which further calls may count. It requires e.mutex.
func (e *ModelEvaluator) recordRecovery(failure *model.EndpointError) {
	if failure == nil || failure.IsRateLimited || e.config.HasModelQuorum == nil {
		return
	}
	maps.DeleteFunc(e.intermittentEndTimes, func(_ failureClass, endTime time.Duration) bool { return endTime <= e.now })
	e.intermittentEndTimes[classifyFailure(failure)] = e.now + e.config.Timeout
}

// isFailureIntermittent reports whether the endpoint has recovered from a failure like r.lastFailure within the
// timeout, and another call can still affect the outcome. It requires the evaluator's mutex.
func (r *race) isFailureIntermittent() bool {
	e := r.evaluator
	return e.now < e.intermittentEndTimes[classifyFailure(r.lastFailure)] && !r.attempt.isDecided.Load() &&
		max(e.now, r.lastFailureTime+r.lastFailure.RetryAfter)+e.hedging.latency.servedMedian < r.getExpiryTime()
}
