package simmodel

import (
	"errors"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// BytesPerToken is the length of every token of a simulated model.
const BytesPerToken = 4

// ErrQuotaExceeded is the error of a call beyond a simulated quota.
var ErrQuotaExceeded = errors.New("simulated quota of this minute is exceeded")

func countPromptTokens(call model.Call) int {
	const instructionTokens = 800 // They include the claim's terms.
	return instructionTokens + len(call.Claim.Narrative)/BytesPerToken
}

// minuteQuota counts the accepted calls of the current minute.
type minuteQuota struct {
	mutex                    sync.Mutex
	resetTime                time.Duration
	requestCount, tokenCount int
}

// chargeCall charges a call on arrival, or returns a rate limit with the time until the next minute.
func (q *minuteQuota) chargeCall(limits *scenario.Profile, elapsed time.Duration, tokenCount int) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if elapsed >= q.resetTime {
		q.resetTime, q.requestCount, q.tokenCount = elapsed.Truncate(time.Minute)+time.Minute, 0, 0
	}
	if limits.RequestsPerMinute > 0 && q.requestCount >= limits.RequestsPerMinute || limits.TokensPerMinute > 0 && q.tokenCount+tokenCount > limits.TokensPerMinute {
		return &model.EndpointError{Cause: ErrQuotaExceeded, IsTransient: true, IsRateLimited: true, RetryAfter: q.resetTime - elapsed}
	}
	q.requestCount, q.tokenCount = q.requestCount+1, q.tokenCount+tokenCount
	return nil
}
