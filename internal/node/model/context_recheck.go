package model

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"
)

// initialRecheckTimeout is below the time for which a slow call stays open, so the reply that waits outlasts one lost request.
const initialRecheckTimeout = time.Minute

const (
	// minDoubtfulTokens is the least that a server keeps of a prompt that it truncates.
	minDoubtfulTokens = assumedContextTokens / 2
	// A truncation raises the bytes per reported token. They are doubtful from densityMargin times the highest
	// value of the last densityCount prompts, which at most one in densityCount whole prompts reaches by chance.
	densityMargin, densityCount = 1.03, 256
	// The share of the narrative changes the density, so fewer than minGeneralSampleCount prompts judge only those of a similar length.
	minGeneralSampleCount, maxLengthDeviation = 64, 0.05
	// An endpoint blocks padded prompts if maxBlockedCount of them fail in a row, and it answers a brief prompt after each.
	maxBlockedCount = 3
	// A padded prompt for which no reply waits is repeated until it has a result, so it may take only one part in paddingQuotaDivisor of tokens_per_minute.
	paddingQuotaDivisor = 10
)

// contextRecheck notices a context that has become smaller than the measured or declared one. It sends one padded prompt at a time.
type contextRecheck struct {
	mutex     sync.Mutex
	isRunning bool
	schedule  paddingSchedule
	last      recheckResult
	// samples describes the latest prompts that were taken for whole, oldest first.
	samples []densitySample
	// unjudged holds the prompts that have voted before their padded prompt returned. Only its result makes them samples.
	unjudged     []exchangeSize
	blockedCount int
	// baselineWordCount is the length of the padded prompt that the first sample still needs, or 0.
	baselineWordCount int
	// demandTime is when a padded prompt was first needed after the last result, or zero.
	demandTime time.Time
	// awaitedDensity is the highest density of the prompts that have voted since demandTime without a sample to judge them.
	awaitedDensity float64
	// awaitedWordCount is the length of the padded prompt that those prompts need.
	awaitedWordCount int
}

type densitySample struct {
	promptBytes int
	// density is the number of bytes for each reported token.
	density float64
}

// recheckResult describes the last padded prompt.
type recheckResult struct {
	startTime, endTime time.Time
	wordCount          int
	// reducedSize is the zero value unless the server has truncated a padded prompt.
	reducedSize ContextSize
}

func newContextRecheck() *contextRecheck {
	// The measured or declared size counts as a result that precedes every call.
	initial := recheckResult{startTime: time.Now().Add(-time.Nanosecond), wordCount: MaxMeasuredTokens}
	return &contextRecheck{schedule: paddingSchedule{timeout: initialRecheckTimeout}, last: initial}
}

// fitQuery describes an exchange that fits the measured or declared context.
type fitQuery struct {
	exchange exchangeSize
	size     ContextSize
	// startTime is that of the call.
	startTime time.Time
	// isRecentlyMeasured is true if size comes from padded prompts within resultLifetime.
	isRecentlyMeasured bool
	// maxDuration is a result of computeMaxCallDuration, or 0.
	maxDuration time.Duration
}

// computeMaxCallDuration bounds a call whose prompt no sample can judge, so that a slow padded prompt costs no whole prompt
// its vote. A server that truncates reads at most twice as much of a padded prompt as of a claim, so it is not much slower.
// An expiry of 0 sets no bound. Under a declared limit no reply waits, because it would hold a slot, and its
// claim may have spent an unknown part of the expiry in the node's queue.
func computeMaxCallDuration(expiry time.Duration, settings *CallSettings) time.Duration {
	if settings.MaxConcurrency > 0 || settings.RequestsPerMinute > 0 || settings.TokensPerMinute > 0 {
		return 0
	}
	return min(cmp.Or(expiry, math.MaxInt64)/5*4, cmp.Or(settings.GetRequestTimeout(), math.MaxInt64)-4*measurementPollInterval)
}

// mayWait is false once padded prompts have proven too slow or keep failing, so that such a fault delays only the calls at its onset.
func (c *contextRecheck) mayWait(query fitQuery) bool {
	isLate := !c.demandTime.IsZero() && time.Since(c.demandTime) >= query.maxDuration || c.last.endTime.Sub(c.last.startTime) >= query.maxDuration
	return !isLate && time.Since(query.startTime) < query.maxDuration
}

// checkFit is not final until e has answered a padded prompt, if the count suggests a truncation or no sample can judge it.
// The failure of that request is never returned, because the caller would discard the reply.
func (c *contextRecheck) checkFit(e *endpoint, query fitQuery) (isFinal bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	exchange, startTime := query.exchange, query.startTime
	// A server that truncates keeps at least half of its context.
	wordCount := min(2*exchange.promptTokenCount+templateTokens, query.size.TokenCount-2*templateTokens, MaxMeasuredTokens)
	if c.needsPadding(wordCount, startTime, exchange) {
		c.startPadding(e, wordCount)
		return false, nil
	}
	if c.last.reducedSize.IsLimit {
		return true, c.last.reducedSize.checkFit(exchange)
	}
	if neededCount := max(c.baselineWordCount, c.awaitedWordCount); neededCount > 0 {
		c.startPadding(e, neededCount)
	}
	mayRepeatPadding := e.config.TokensPerMinute == 0 || wordCount <= e.config.TokensPerMinute/paddingQuotaDivisor
	switch {
	case exchange.promptTokenCount < minDoubtfulTokens:
	case len(c.samples) == 0 && query.isRecentlyMeasured || exchange.getDensity() <= densityMargin*c.getMaxDensity() || c.isDoubtful(exchange):
		c.recordDensity(exchange)
	case c.last.wordCount >= wordCount && (c.last.endTime.After(startTime) || c.last.startTime.Equal(startTime)):
		// A padded prompt has overlapped or followed the call.
		c.recordDensity(exchange)
	case c.mayWait(query):
		c.startPadding(e, wordCount)
		return false, nil
	case len(c.samples) == 0:
		if mayRepeatPadding {
			c.baselineWordCount = wordCount
			c.startPadding(e, wordCount)
		}
		c.recordDensity(exchange)
	default:
		// The first prompt of each length is usually whole, and a padded prompt for each would strain a small endpoint.
		if slices.ContainsFunc(c.unjudged, func(earlier exchangeSize) bool { return hasSimilarLength(earlier.promptBytes, exchange) }) {
			c.startPadding(e, wordCount)
		}
		c.unjudged = append(c.unjudged[max(0, len(c.unjudged)-minGeneralSampleCount+1):], exchange)
		if !c.demandTime.IsZero() && mayRepeatPadding {
			c.awaitedDensity, c.awaitedWordCount = max(c.awaitedDensity, exchange.getDensity()), max(c.awaitedWordCount, wordCount)
		}
	}
	return true, nil
}

func (c *contextRecheck) startPadding(e *endpoint, wordCount int) {
	if c.demandTime.IsZero() {
		c.demandTime = time.Now()
	}
	if !c.isRunning && c.schedule.isDue() {
		c.isRunning = true
		go c.sendPadding(e, wordCount, c.schedule.getTimeout())
	}
}

func hasSimilarLength(promptBytes int, exchange exchangeSize) bool {
	return math.Abs(float64(promptBytes-exchange.promptBytes)) <= maxLengthDeviation*float64(exchange.promptBytes)
}

// judgePrompts takes the result of a padded prompt, which shows that a prompt of under half its length was whole.
func (c *contextRecheck) judgePrompts(result recheckResult) {
	if c.baselineWordCount > 0 && result.reducedSize.IsLimit {
		c.samples, c.baselineWordCount = nil, 0
	} else if c.baselineWordCount <= result.wordCount {
		c.baselineWordCount = 0
	}
	c.unjudged = slices.DeleteFunc(c.unjudged, func(exchange exchangeSize) bool {
		isWhole := !result.reducedSize.IsLimit && 2*exchange.promptTokenCount <= result.wordCount
		if isWhole {
			c.recordDensity(exchange)
		}
		return isWhole || result.reducedSize.IsLimit
	})
}

// getMaxDensity returns 0 without a sample.
func (c *contextRecheck) getMaxDensity() (maxDensity float64) {
	for _, sample := range c.samples {
		maxDensity = max(maxDensity, sample.density)
	}
	return maxDensity
}

// isDoubtful reports whether the bytes for each reported token suggest that the prompt of exchange was truncated.
func (c *contextRecheck) isDoubtful(exchange exchangeSize) bool {
	isComparable := func(sample densitySample) bool {
		return len(c.samples) >= minGeneralSampleCount || hasSimilarLength(sample.promptBytes, exchange)
	}
	density := exchange.getDensity()
	// The samples lag while a padded prompt is slow, so they cannot judge a density that it is still to confirm.
	return density > maxBytesPerToken || density > densityMargin*max(c.getMaxDensity(), c.awaitedDensity) && slices.ContainsFunc(c.samples, isComparable)
}

// recordDensity does not raise the highest value for a prompt within its margin, so the margin does not accumulate.
func (c *contextRecheck) recordDensity(exchange exchangeSize) {
	density, maxDensity := exchange.getDensity(), c.getMaxDensity()
	if density > maxBytesPerToken {
		return
	} else if density <= densityMargin*maxDensity {
		density = min(density, maxDensity)
	}
	c.samples = append(c.samples[max(0, len(c.samples)-densityCount+1):], densitySample{exchange.promptBytes, density})
}

func (c *contextRecheck) needsPadding(wordCount int, startTime time.Time, exchange exchangeSize) bool {
	isOld := startTime.Sub(c.last.startTime) >= resultLifetime
	if exchange.promptTokenCount < minDoubtfulTokens {
		return false
	} else if c.last.reducedSize.IsLimit {
		return isOld && c.last.reducedSize.checkFit(exchange) != nil
	}
	isCovered := c.last.wordCount >= wordCount
	return c.isDoubtful(exchange) && (!isCovered || c.last.startTime.Before(startTime)) || isNearPowerOfTwo(exchange.promptTokenCount) && (!isCovered || isOld)
}

func (c *contextRecheck) sendPadding(e *endpoint, wordCount int, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result := recheckResult{startTime: time.Now(), wordCount: wordCount}
	e.usage.recordRecheck(e.computeCharge(wordCount, 0))
	keptCount, err := e.sendPadding(ctx, wordCount)
	failure, isFailure := errors.AsType[*EndpointError](err)
	// A server that refuses a long prompt does not truncate it.
	hasResult := err == nil || errors.Is(err, errMarkersLost) || isFailure && (failure.mayConcernLength || failure.BlamesClaim())
	isBlocked := !hasResult && (!isFailure || !failure.IsRateLimited) && e.answersBriefPrompt(timeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRunning, c.blockedCount = false, c.blockedCount+1; !isBlocked {
		c.blockedCount = 0
	}
	if c.blockedCount == maxBlockedCount {
		slog.Warn("model endpoint blocks padded prompts, so the node cannot notice a smaller context", "error", err)
	}
	if !hasResult && c.blockedCount < maxBlockedCount {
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
	result.endTime, c.demandTime, c.awaitedDensity, c.awaitedWordCount = time.Now(), time.Time{}, 0, 0
	c.judgePrompts(result)
	c.last, c.schedule = result, paddingSchedule{timeout: c.schedule.timeout}
}

func (e *endpoint) answersBriefPrompt(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	e.usage.recordRecheck(e.computeCharge(0, 0))
	return e.requestBriefReply(ctx) == nil
}

// isNearPowerOfTwo reports whether tokenCount is a usual size of a context, or of the half that a server keeps.
func isNearPowerOfTwo(tokenCount int) bool {
	const margin = 16
	return tokenCount+margin-1<<(bits.Len(uint(tokenCount+margin))-1) <= 2*margin
}
