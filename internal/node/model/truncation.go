package model

import (
	"context"
	"errors"
	"fmt"
	"time"
	"unicode"
	"unicode/utf8"
)

// ErrPromptTruncated reports a reply of a model that may not have read the whole claim. Some
// servers truncate a prompt that exceeds their context, and answer without an error.
var ErrPromptTruncated = errors.New("model endpoint may have truncated the prompt")

// truncationCheck finds out whether the server reads the whole prompt of one call.
type truncationCheck struct {
	splitVerifier
	startTime time.Time
	// maxReusableTokenCount is that of the history at startTime, so that another call's search causes no search after the reply.
	maxReusableTokenCount int
	// fillerProbe is nil until the check needs one. Its length has fillerLengthIndex.
	fillerProbe       *contextProbe
	fillerLengthIndex int
}

// prepareTruncationCheck starts the probes that checkTruncation will probably need, so that they run
// beside the call. It does not block. The call's split probes end with ctx.
func (e *endpoint) prepareTruncationCheck(ctx context.Context, request chatRequest) *truncationCheck {
	c := &truncationCheck{splitVerifier: splitVerifier{endpoint: e, request: request, probes: map[byteRange][]splitProbe{}}, startTime: time.Now()}
	c.maxReusableTokenCount = e.history.getMaxReusableTokenCount()
	current, previous := e.history.getEvidence()
	predictedCount := e.history.predictTokenCount(request)
	if current.coversPrompt(request, predictedCount, densityTolerance) || previous.coversPrompt(request, predictedCount, densityTolerance) ||
		predictedCount == 0 && e.config.ContextTokens > 0 {
		return c
	}
	fillerProbe := c.startFillerProbe(predictedCount)
	startRequiredProbes := func(contextTokens int) {
		if ctx.Err() == nil && c.canUseSplitProbes(predictedCount) && predictedCount >= contextTokens/2 {
			c.startSplitProbes(ctx, byteRange{0, request.getByteCount()}, predictedCount, contextTokens)
		}
	}
	if hint := e.contextHint.Load(); hint > 0 {
		startRequiredProbes(int(hint))
	}
	go func() {
		filler, _ := fillerProbe.waitForResult(ctx) // Split probes replace a failed filler probe.
		startRequiredProbes(filler.tokenCount)
	}()
	return c
}

// getMinProbeEndTime returns the time after which a filler probe must have ended to apply to this prompt.
// A density that is not verified, or a tokenCount above maxReusableTokenCount, requires a probe that ends after the start of the call.
func (c *truncationCheck) getMinProbeEndTime(tokenCount int) time.Time {
	if tokenCount > c.maxReusableTokenCount {
		return c.startTime
	}
	current, previous := c.endpoint.history.getEvidence()
	if current.hasVerifiedDensity(c.request, tokenCount, renewalTolerance) || previous.hasVerifiedDensity(c.request, tokenCount, renewalTolerance) {
		return current.startTime
	}
	return c.startTime
}

// startFillerProbe joins or starts a probe of over twice tokenCount, which is 0 if the server reports no usage.
func (c *truncationCheck) startFillerProbe(tokenCount int) *contextProbe {
	// The estimate is high, so a low prediction of tokenCount rarely causes a second probe after the reply.
	c.fillerLengthIndex = getFillerLengthIndex(c.request, max(tokenCount, estimateTokenCount(c.request.instructions+c.request.userText)))
	c.fillerProbe = c.getSharedFillerProbe(c.fillerLengthIndex, tokenCount)
	return c.fillerProbe
}

// getSharedFillerProbe starts a probe of lengthIndex unless the latest one applies to a prompt of tokenCount.
func (c *truncationCheck) getSharedFillerProbe(lengthIndex, tokenCount int) *contextProbe {
	e, request, minEndTime := c.endpoint, c.request, c.getMinProbeEndTime(tokenCount)
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	shared, retryDelay := e.history.fillerProbes[lengthIndex], time.Duration(0)
	if shared != nil && shared.isFailureConfirmed.Load() && c.canUseSplitProbes(tokenCount) {
		retryDelay = fillerRetryDelay
	}
	if shared == nil || !shared.isReusable(minEndTime, retryDelay) || shared.hasInsufficientResult(tokenCount) {
		// The margin covers a low prediction of tokenCount.
		sufficientCount := tokenCount + tokenCount/16
		e.history.fillerProbes[lengthIndex] = startProbe(func() (probeResult, error) { return e.runFillerProbe(request, lengthIndex, sufficientCount) })
	}
	return e.history.fillerProbes[lengthIndex]
}

func (c *truncationCheck) canUseSplitProbes(tokenCount int) bool {
	return tokenCount > 0 && !c.endpoint.history.hasFalseCounts()
}

// getFillerDeadline returns the time from which a filler probe is overdue. A server that has truncated the prompt reads
// about as much of a filler, and replies more briefly, so a probe that reveals a truncation takes about the call's latency at most.
func (c *truncationCheck) getFillerDeadline(latency time.Duration) time.Time {
	return time.Now().Add(max(minFillerWait-time.Since(c.startTime), latency+fillerLatencyMargin))
}

// waitForFillerProbe returns errProbeOverdue at deadline if split probes can replace the probe. It starts them beforehand.
func (c *truncationCheck) waitForFillerProbe(ctx context.Context, tokenCount int, deadline time.Time) (probeResult, error) {
	splitTime := time.Now().Add(max(fillerHedgeDelay-time.Since(c.startTime), fillerLatencyMargin))
	result, err := c.fillerProbe.waitUntilDeadline(ctx, splitTime)
	for errors.Is(err, errProbeOverdue) {
		if !c.canUseSplitProbes(tokenCount) {
			// The record of false counts may expire before the probe ends.
			result, err = c.fillerProbe.waitUntilDeadline(ctx, time.Now().Add(fillerLatencyMargin))
			continue
		}
		if !time.Now().Before(deadline) {
			break
		}
		c.startSplitProbes(ctx, byteRange{0, c.request.getByteCount()}, tokenCount, tokenCount)
		result, err = c.fillerProbe.waitUntilDeadline(ctx, deadline)
	}
	return result, err
}

// repeatFillerProbe excludes an outage as the cause of a failed probe. If the probe fails again, a filler
// below tokenCount, a length that the endpoint has just served, can still reveal false counts.
func (c *truncationCheck) repeatFillerProbe(ctx context.Context, tokenCount int, deadline time.Time) (probeResult, error) {
	c.startFillerProbe(tokenCount)
	result, err := c.waitForFillerProbe(ctx, tokenCount, deadline)
	if isTransientError(err) && time.Now().Before(deadline) && c.canUseSplitProbes(tokenCount) {
		shorter := c.getSharedFillerProbe(getFillerLengthIndex(c.request, tokenCount/2)-1, tokenCount)
		_, _ = shorter.waitUntilDeadline(ctx, deadline) // The probe records false counts in the history.
	}
	return result, err
}

// checkTruncation returns nil if there is evidence that reply answers the whole prompt.
func (c *truncationCheck) checkTruncation(ctx context.Context, reply Reply) error {
	e, request, tokenCount := c.endpoint, c.request, reply.PromptTokenCount
	current, previous := e.history.getEvidence()
	if contextTokens := e.config.ContextTokens; contextTokens > 0 {
		usedCount := tokenCount + reply.CompletionTokenCount
		if tokenCount == 0 {
			usedCount = estimateTokenCount(request.instructions + request.userText + string(reply.Text))
		}
		if usedCount > contextTokens {
			return fmt.Errorf("%w: the prompt and the reply have %d tokens, and context_tokens is %d", ErrPromptTruncated, usedCount, contextTokens)
		}
		if tokenCount == 0 {
			return nil
		}
	}
	if previous.hasVerifiedDensity(request, tokenCount, renewalTolerance) {
		current.recordDensity(request, tokenCount)
	}
	if current.coversPrompt(request, tokenCount, renewalTolerance) {
		return nil
	}
	if !current.coversPrompt(request, tokenCount, densityTolerance) && !previous.coversPrompt(request, tokenCount, densityTolerance) {
		return c.collectEvidence(ctx, current, tokenCount)
	}
	if current.renewalMutex.TryLock() {
		go func() {
			defer current.renewalMutex.Unlock()
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*fillerProbeTimeout)
			defer cancel()
			_ = c.collectEvidence(ctx, current, tokenCount) // The next call repeats it.
		}()
	}
	return nil
}

// collectEvidence returns nil once probes show that tokenCount is the count of the whole prompt. A
// truncation voids all evidence, because the context may have shrunk.
func (c *truncationCheck) collectEvidence(ctx context.Context, current *contextEvidence, tokenCount int) error {
	requiredCount := tokenCount
	if tokenCount == 0 {
		requiredCount = estimateTokenCount(c.request.instructions + c.request.userText)
	}
	if c.fillerProbe == nil || !c.fillerProbe.isReusable(c.getMinProbeEndTime(tokenCount), fillerRetryDelay) {
		c.startFillerProbe(tokenCount)
	}
	latency := time.Since(c.startTime)
	deadline := c.getFillerDeadline(latency)
	filler, fillerError := c.waitForFillerProbe(ctx, tokenCount, deadline)
	isTooShort := filler.tokenCount >= getFillerWordCount(c.fillerLengthIndex) || tokenCount == 0
	mayBeOutage := fillerError != nil && tokenCount > filler.tokenCount && !errors.Is(fillerError, errProbeOverdue) && !c.fillerProbe.isFailureConfirmed.Load()
	if ctx.Err() == nil && requiredCount >= filler.tokenCount/2 && (isTooShort || mayBeOutage) {
		if isTooShort {
			deadline = c.getFillerDeadline(latency)
		}
		filler, fillerError = c.repeatFillerProbe(ctx, tokenCount, deadline)
	}
	for ctx.Err() == nil && filler.isInsufficient(tokenCount) {
		filler, fillerError = c.repeatFillerProbe(ctx, tokenCount, c.getFillerDeadline(latency))
	}
	if fillerError != nil {
		defer c.endpoint.limiter.prioritizeSplitProbes()()
	}
	var err error
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case requiredCount < filler.tokenCount/2:
		current.recordWholePrompt(c.request, tokenCount, filler, false)
	case filler.hasFalseCounts && tokenCount > 0 && tokenCount <= filler.tokenCount:
	case (tokenCount == 0 || filler.hasFalseCounts) && isTransientError(fillerError),
		fillerError != nil && !filler.hasFalseCounts && c.endpoint.history.hasFalseCounts():
		return convertProbeError(ctx, fillerError)
	case tokenCount == 0:
		err = fmt.Errorf("%w: it reports no usage, and its model did not repeat the markers of a context probe; set context_tokens in model.json", ErrPromptTruncated)
	case !filler.hasFalseCounts:
		if err = c.verifyTokenCount(ctx, byteRange{0, c.request.getByteCount()}, tokenCount, max(tokenCount, filler.tokenCount), maxSplitDepth); err != nil {
			break
		}
		if fillerError != nil && c.endpoint.history.hasFalseCounts() {
			return convertProbeError(ctx, fillerError) // A filler has lost markers during the split probes.
		}
		c.fillerProbe.isFailureConfirmed.Store(fillerError != nil)
		// The result covers shorter prompts only once a filler probe has shown how the server treats an overflow.
		current.recordWholePrompt(c.request, tokenCount, filler, fillerError == nil)
	default:
		err = fmt.Errorf("%w: it reports %d tokens, but the markers of a context probe show a context of only %d; raise the server's context size", ErrPromptTruncated, tokenCount, filler.tokenCount)
	}
	if errors.Is(err, ErrPromptTruncated) {
		c.endpoint.history.discardEvidence()
	}
	return err
}

// convertProbeError omits IsRateLimited, so that a probe does not lower the limit on concurrent calls.
func convertProbeError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return &EndpointError{Cause: fmt.Errorf("a context probe failed: %w", err), IsTransient: isTransientError(err)}
}

// estimateTokenCount serves endpoints that report no usage. It counts a token for three ASCII letters
// or spaces, for two bytes of other scripts, and for each digit or punctuation mark.
func estimateTokenCount(text string) int {
	letterCount, nonASCIIByteCount, otherCount := 0, 0, 0
	for _, character := range []byte(text) {
		switch {
		case character >= utf8.RuneSelf:
			nonASCIIByteCount++
		case character == ' ' || unicode.IsLetter(rune(character)):
			letterCount++
		default:
			otherCount++
		}
	}
	return letterCount/3 + nonASCIIByteCount/2 + otherCount
}
