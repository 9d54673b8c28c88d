package model

import (
	"context"
	"errors"
	"fmt"
	"unicode"
	"unicode/utf8"
)

// ErrPromptTruncated reports a reply of a model that may not have read the whole claim. Some
// servers truncate a prompt that exceeds their context, and answer without an error.
var ErrPromptTruncated = errors.New("model endpoint may have truncated the prompt")

const (
	// overlapBytes is the length by which each half of a split prompt extends beyond the midpoint.
	overlapBytes = 128
	// maxSplitDepth bounds the probes for one prompt.
	maxSplitDepth = 5
)

// prepareTruncationCheck starts the probes that checkTruncation will probably need, so that they run
// beside the call. It does not block.
func (e *endpoint) prepareTruncationCheck(ctx context.Context, request chatRequest) {
	current, previous := e.history.getEvidence()
	predictedCount := e.history.predictTokenCount(request)
	isCovered := func() bool {
		return current.coversPrompt(request, predictedCount) || previous.coversPrompt(request, predictedCount)
	}
	if isCovered() || predictedCount == 0 && e.config.ContextTokens > 0 {
		return
	}
	fillerProbe := e.startFillerProbe(current, request, predictedCount)
	go func() {
		_, _ = fillerProbe.waitForCount(ctx) // Its result is in current.
		if ctx.Err() == nil && predictedCount > 0 && !isCovered() {
			e.startSplitProbes(current, request, byteRange{0, request.getByteCount()})
		}
	}()
}

// checkTruncation returns nil if there is evidence that reply answers the whole prompt of request.
func (e *endpoint) checkTruncation(ctx context.Context, request chatRequest, reply Reply) error {
	tokenCount := reply.PromptTokenCount
	current, previous := e.history.getEvidence()
	e.history.recordTokenDensity(request, tokenCount)
	current.recordTokenCount(tokenCount)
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
	if current.coversPrompt(request, tokenCount) {
		return nil
	}
	if !previous.coversPrompt(request, tokenCount) {
		return e.collectEvidence(ctx, current, request, tokenCount)
	}
	if current.renewalMutex.TryLock() {
		go func() {
			defer current.renewalMutex.Unlock()
			_ = e.collectEvidence(context.WithoutCancel(ctx), current, request, tokenCount) // The next call repeats it.
		}()
	}
	return nil
}

// collectEvidence returns nil once probes show that tokenCount is the count of the whole prompt.
func (e *endpoint) collectEvidence(ctx context.Context, current *contextEvidence, request chatRequest, tokenCount int) error {
	_, fillerError := e.startFillerProbe(current, request, tokenCount).waitForCount(ctx)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case current.coversPrompt(request, tokenCount):
		return nil
	case tokenCount == 0 && isTransientError(fillerError):
		return convertProbeError(ctx, fillerError)
	case tokenCount == 0:
		return fmt.Errorf("%w: it reports no usage, and its model did not repeat the markers of a context probe; set context_tokens in model.json", ErrPromptTruncated)
	}
	err := e.verifyTokenCount(ctx, current, request, byteRange{0, request.getByteCount()}, tokenCount, maxSplitDepth)
	// The result covers shorter prompts only once a filler probe has shown how the server treats an overflow.
	if err == nil && fillerError == nil && !current.isBelowHalfContext(tokenCount) {
		current.recordWholePrompt(request)
	}
	return err
}

// byteRange is a half-open range in the concatenated messages of a request.
type byteRange struct{ start, end int }

// splitRange returns two overlapping halves of r, and their overlap.
func (r byteRange) splitRange() [3]byteRange {
	middle := (r.start + r.end) / 2
	overlap := byteRange{max(r.start, middle-overlapBytes), min(r.end, middle+overlapBytes)}
	return [3]byteRange{{r.start, overlap.end}, {overlap.start, r.end}, overlap}
}

// verifyTokenCount returns nil if tokenCount, which the server reported for the range whole of request,
// includes every token. The tokens of a text are those of two overlapping halves minus those of the
// overlap; the chat template and the tokens that a boundary divides cancel out.
func (e *endpoint) verifyTokenCount(ctx context.Context, evidence *contextEvidence, request chatRequest, whole byteRange, tokenCount, remainingDepth int) error {
	var counts [3]int
	for index, started := range e.startSplitProbes(evidence, request, whole) {
		var err error
		if counts[index], err = started.waitForCount(ctx); err != nil {
			return convertProbeError(ctx, err)
		}
	}
	if overlapCount := counts[2]; counts[0]+counts[1]-overlapCount > tokenCount || overlapCount >= min(counts[0], counts[1]) {
		return fmt.Errorf("%w: it read %d tokens of a text whose halves have %d and %d, with %d in common; raise the server's context size",
			ErrPromptTruncated, tokenCount, counts[0], counts[1], overlapCount)
	}
	for index, halfCount := range counts[:2] {
		if evidence.isBelowHalfContext(halfCount) {
			continue
		}
		if remainingDepth == 1 {
			return fmt.Errorf("%w: 1/%d of it fills half of the known context; raise the server's context size", ErrPromptTruncated, 1<<maxSplitDepth)
		}
		if err := e.verifyTokenCount(ctx, evidence, request, whole.splitRange()[index], halfCount, remainingDepth-1); err != nil {
			return err
		}
	}
	return nil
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
