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
	// fillerProbe is nil until the check needs one. Its length has fillerLengthIndex.
	fillerProbe       *contextProbe
	fillerLengthIndex int
}

// prepareTruncationCheck starts the probes that checkTruncation will probably need, so that they run
// beside the call. It does not block. The call's split probes end with ctx.
func (e *endpoint) prepareTruncationCheck(ctx context.Context, request chatRequest) *truncationCheck {
	c := &truncationCheck{splitVerifier: splitVerifier{endpoint: e, request: request, probes: map[byteRange][]splitProbe{}}, startTime: time.Now()}
	current, previous := e.history.getEvidence()
	predictedCount := e.history.predictTokenCount(request)
	if current.coversPrompt(request, predictedCount, densityTolerance) || previous.coversPrompt(request, predictedCount, densityTolerance) ||
		predictedCount == 0 && e.config.ContextTokens > 0 {
		return c
	}
	fillerProbe := c.startFillerProbe(predictedCount)
	startRequiredProbes := func(contextTokens int) {
		if ctx.Err() == nil && predictedCount > 0 && predictedCount >= contextTokens/2 {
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
// A density that is not verified requires a probe that ends after the start of the call.
func (c *truncationCheck) getMinProbeEndTime(tokenCount int) time.Time {
	current, previous := c.endpoint.history.getEvidence()
	if current.hasVerifiedDensity(c.request, tokenCount, renewalTolerance) || previous.hasVerifiedDensity(c.request, tokenCount, renewalTolerance) {
		return current.startTime
	}
	return c.startTime
}

// startFillerProbe joins or starts a probe of over twice tokenCount, which is 0 if the server reports no usage.
func (c *truncationCheck) startFillerProbe(tokenCount int) *contextProbe {
	e, request, retryDelay := c.endpoint, c.request, fillerRetryDelay
	if tokenCount == 0 || e.history.hasFalseCounts.Load() {
		// No split probe can replace a failed filler probe.
		retryDelay = 0
	}
	// The estimate is high, so a low prediction of tokenCount rarely causes a second probe after the reply.
	lengthIndex := getFillerLengthIndex(request, max(tokenCount, estimateTokenCount(request.instructions+request.userText)))
	minEndTime := c.getMinProbeEndTime(tokenCount)
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	if shared := e.history.fillerProbes[lengthIndex]; shared == nil || !shared.isReusable(minEndTime, retryDelay) {
		e.history.fillerProbes[lengthIndex] = startProbe(func() (probeResult, error) { return e.runFillerProbe(request, lengthIndex) })
	}
	c.fillerProbe, c.fillerLengthIndex = e.history.fillerProbes[lengthIndex], lengthIndex
	return c.fillerProbe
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
	filler, fillerError := c.fillerProbe.waitForResult(ctx)
	if requiredCount >= filler.tokenCount/2 && (filler.tokenCount >= getFillerWordCount(c.fillerLengthIndex) || tokenCount == 0) {
		filler, fillerError = c.startFillerProbe(tokenCount).waitForResult(ctx)
	}
	var err error
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case requiredCount < filler.tokenCount/2:
		current.recordWholePrompt(c.request, tokenCount, filler, false)
	case (tokenCount == 0 || filler.hasFalseCounts) && isTransientError(fillerError),
		fillerError != nil && !filler.hasFalseCounts && c.endpoint.history.hasFalseCounts.Load():
		return convertProbeError(ctx, fillerError)
	case tokenCount == 0:
		err = fmt.Errorf("%w: it reports no usage, and its model did not repeat the markers of a context probe; set context_tokens in model.json", ErrPromptTruncated)
	case !filler.hasFalseCounts:
		if err = c.verifyTokenCount(ctx, byteRange{0, c.request.getByteCount()}, tokenCount, max(tokenCount, filler.tokenCount), maxSplitDepth); err == nil {
			// The result covers shorter prompts only once a filler probe has shown how the server treats an overflow.
			current.recordWholePrompt(c.request, tokenCount, filler, fillerError == nil)
		}
	case tokenCount > filler.tokenCount:
		err = fmt.Errorf("%w: it reports %d tokens, but its model repeats all markers of a context probe only up to %d; raise the server's context size", ErrPromptTruncated, tokenCount, filler.tokenCount)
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
