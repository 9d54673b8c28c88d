package model

import (
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"sync"
	"time"
)

// initialRecheckTimeout is below the time for which a slow call stays open, so the reply that waits outlasts one lost request.
const initialRecheckTimeout = time.Minute

// contextRecheck notices a context that has become smaller than the measured or declared one. It sends one padded prompt at a time.
type contextRecheck struct {
	mutex     sync.Mutex
	isRunning bool
	schedule  paddingSchedule
	last      recheckResult
}

// recheckResult describes the last padded prompt.
type recheckResult struct {
	startTime time.Time
	wordCount int
	// reducedSize is the zero value unless the server has truncated a padded prompt.
	reducedSize ContextSize
}

func newContextRecheck() *contextRecheck {
	// The measured or declared size counts as a result that precedes every call.
	initial := recheckResult{startTime: time.Now().Add(-time.Nanosecond), wordCount: MaxMeasuredTokens}
	return &contextRecheck{schedule: paddingSchedule{timeout: initialRecheckTimeout}, last: initial}
}

// checkFit takes an exchange that fits size, and the start of its call. If its count suggests a truncation, isFinal is false until
// e has answered a padded prompt. The failure of that request is never returned, because the caller would discard the reply.
func (c *contextRecheck) checkFit(e *endpoint, size ContextSize, startTime time.Time, exchange exchangeSize) (isFinal bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A server that truncates keeps at least half of its context.
	wordCount := min(2*exchange.promptTokenCount+templateTokens, size.TokenCount-2*templateTokens, MaxMeasuredTokens)
	if c.needsPadding(wordCount, startTime, exchange) {
		if !c.isRunning && c.schedule.isDue() {
			c.isRunning = true
			go c.sendPadding(e, wordCount, c.schedule.getTimeout())
		}
		return false, nil
	}
	if c.last.reducedSize.IsLimit {
		return true, c.last.reducedSize.checkFit(exchange)
	}
	return true, nil
}

func (c *contextRecheck) needsPadding(wordCount int, startTime time.Time, exchange exchangeSize) bool {
	isOld := startTime.Sub(c.last.startTime) >= resultLifetime
	if exchange.promptTokenCount < assumedContextTokens/2 {
		return false
	} else if c.last.reducedSize.IsLimit {
		return isOld && c.last.reducedSize.checkFit(exchange) != nil
	}
	isCovered, isImplausible := c.last.wordCount >= wordCount, exchange.promptTokenCount*maxBytesPerToken < exchange.promptBytes
	return isImplausible && (!isCovered || c.last.startTime.Before(startTime)) || isNearPowerOfTwo(exchange.promptTokenCount) && (!isCovered || isOld)
}

func (c *contextRecheck) sendPadding(e *endpoint, wordCount int, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result := recheckResult{startTime: time.Now(), wordCount: wordCount}
	keptCount, err := e.sendPadding(ctx, wordCount)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRunning = false
	// A server that refuses a long prompt does not truncate it.
	if failure, isFailure := errors.AsType[*EndpointError](err); err != nil && !errors.Is(err, errMarkersLost) && (!isFailure || !failure.mayConcernLength && !failure.BlamesClaim()) {
		if c.schedule.backOff == 0 {
			slog.Warn("testing the model's context failed; a reply with a doubtful token count waits until a retry succeeds", "error", err)
		}
		c.schedule.recordFailure(err)
		return
	}
	if err == nil && keptCount < wordCount {
		result.reducedSize = ContextSize{TokenCount: keptCount, IsLimit: true}
		slog.Warn("model server truncates prompts that its measured or declared context should hold", "context_tokens", keptCount)
	}
	c.last, c.schedule = result, paddingSchedule{timeout: c.schedule.timeout}
}

// isNearPowerOfTwo reports whether tokenCount is a usual size of a context, or of the half that a server keeps.
func isNearPowerOfTwo(tokenCount int) bool {
	const margin = 16
	return tokenCount+margin-1<<(bits.Len(uint(tokenCount+margin))-1) <= 2*margin
}
