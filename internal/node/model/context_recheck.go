package model

import (
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"sync/atomic"
	"time"
)

// contextRecheck notices a context that has become smaller than the measured or declared one.
type contextRecheck struct {
	// slot admits one padded prompt at a time.
	slot chan struct{}
	last atomic.Pointer[recheckResult]
}

// recheckResult describes the last padded prompt.
type recheckResult struct {
	startTime time.Time
	wordCount int
	// reducedSize is the zero value unless the server has truncated a padded prompt.
	reducedSize ContextSize
}

func newContextRecheck() *contextRecheck {
	recheck := &contextRecheck{slot: make(chan struct{}, 1)}
	recheck.last.Store(&recheckResult{startTime: time.Now(), wordCount: MaxMeasuredTokens})
	return recheck
}

// checkFit takes a reply that fits size, and the start of its call. If its count suggests a truncation, it sends a padded prompt to e.
func (c *contextRecheck) checkFit(ctx context.Context, e *endpoint, size ContextSize, startTime time.Time, promptBytes int, reply Reply) error {
	// A server that truncates keeps at least half of its context.
	wordCount := min(2*reply.PromptTokenCount+templateTokens, size.TokenCount-2*templateTokens, MaxMeasuredTokens)
	isNeeded := func() bool {
		last := c.last.Load()
		if reply.PromptTokenCount < assumedContextTokens/2 {
			return false
		} else if last.reducedSize.IsLimit {
			return startTime.Sub(last.startTime) >= resultLifetime && last.reducedSize.checkFit(promptBytes, reply) != nil
		}
		isCovered, isImplausible := last.wordCount >= wordCount, reply.PromptTokenCount*maxBytesPerToken < promptBytes
		return isImplausible && (!isCovered || !last.startTime.After(startTime)) ||
			isNearPowerOfTwo(reply.PromptTokenCount) && (!isCovered || startTime.Sub(last.startTime) >= resultLifetime)
	}
	if isNeeded() {
		select {
		case c.slot <- struct{}{}:
			defer func() { <-c.slot }()
		case <-ctx.Done():
			return ctx.Err()
		}
		if isNeeded() {
			if err := c.sendPadding(ctx, e, wordCount); err != nil {
				return err
			}
		}
	}
	if reducedSize := c.last.Load().reducedSize; reducedSize.IsLimit {
		return reducedSize.checkFit(promptBytes, reply)
	}
	return nil
}

func (c *contextRecheck) sendPadding(ctx context.Context, e *endpoint, wordCount int) error {
	result := &recheckResult{startTime: time.Now(), wordCount: wordCount}
	keptCount, err := e.sendPadding(ctx, wordCount)
	// A server that refuses a long prompt does not truncate it.
	if failure, isFailure := errors.AsType[*EndpointError](err); err != nil && !errors.Is(err, errMarkersLost) && (!isFailure || !failure.mayConcernLength && !failure.BlamesClaim()) {
		return err
	}
	if err == nil && keptCount < wordCount {
		result.reducedSize = ContextSize{TokenCount: keptCount, IsLimit: true}
		slog.Warn("model server truncates prompts that its measured or declared context should hold", "context_tokens", keptCount)
	}
	c.last.Store(result)
	return nil
}

// isNearPowerOfTwo reports whether tokenCount is a usual size of a context, or of the half that a server keeps.
func isNearPowerOfTwo(tokenCount int) bool {
	const margin = 16
	return tokenCount+margin-1<<(bits.Len(uint(tokenCount+margin))-1) <= 2*margin
}
