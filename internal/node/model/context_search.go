package model

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
)

// MaxMeasuredTokens holds the largest claim at a token for each byte.
const MaxMeasuredTokens = 80_000

const (
	// The padded prompts grow, so that a quota or a slow server delays only the longest prompts.
	// The first covers a claim of about 40 KB, whose reply would otherwise wait for two calls.
	firstPaddingWords, paddingGrowthFactor = 20_000, 4
	// maxPaddingCount bounds the bisection after a refusal.
	maxPaddingCount = 6
	// After maxErrorCount consecutive errors above a length that the server has read, only a waiting reply
	// continues the search, and each further error bounds it as a refusal does.
	maxErrorCount      = 3
	markerCount        = 5
	paddingInstruction = "This is a test of your context. Reply with every code that follows the word CODE, and with nothing else."
)

var errMarkersLost = errors.New("model did not repeat the markers of a padded prompt; set context_tokens in model.json")

// contextSearch measures a server's context with prompts of padding, each word of which is at least one token.
type contextSearch struct {
	size ContextSize
	// minFailedWords is the shortest padded prompt that the server has not provably read, or 0.
	minFailedWords int
	paddingCount   int
	// errorCount consecutive requests have failed, and markerFailureCount replies have lacked markers.
	errorCount, markerFailureCount int
	isDone                         bool
	// hasGrown is true if this search has raised size, and hasVagueRefusal if an error that names no length has bounded it.
	hasGrown, hasVagueRefusal bool
}

// isProvisional reports whether the result may come from an outage, or from one faulty reply. It is final once a further search has not raised it.
func (s *contextSearch) isProvisional() bool {
	return s.isDone && (s.hasVagueRefusal || s.markerFailureCount == 1) && s.hasGrown && !s.size.IsLimit
}

// sendNextPadding makes one request. After an error, which says nothing about the context, the search can continue.
func (s *contextSearch) sendNextPadding(ctx context.Context, e *endpoint) error {
	wordCount := min(max(firstPaddingWords, paddingGrowthFactor*s.size.TokenCount), MaxMeasuredTokens)
	if s.minFailedWords > 0 {
		wordCount = (s.size.TokenCount + s.minFailedWords) / 2
	}
	keptCount, err := e.sendPadding(ctx, wordCount)
	failure, isFailure := errors.AsType[*EndpointError](err)
	if isFailure && !failure.IsRateLimited && s.size.TokenCount > 0 {
		s.errorCount++
	}
	if errors.Is(err, errMarkersLost) {
		s.markerFailureCount++
	}
	switch {
	case err == nil:
		s.size, s.hasGrown = ContextSize{TokenCount: max(keptCount, s.size.TokenCount), IsLimit: keptCount < wordCount}, true
		s.errorCount = 0
	case errors.Is(err, errMarkersLost) || errors.Is(err, ErrPromptTruncated) || isFailure && (failure.mayConcernLength || s.errorCount > maxErrorCount):
		// A refusal is no evidence for shorter prompts, because it may come from a proxy whose server truncates them.
		s.minFailedWords, s.hasVagueRefusal = wordCount, s.hasVagueRefusal || isFailure && !failure.BlamesClaim()
	default:
		return err
	}
	s.paddingCount++
	s.isDone = s.size.IsLimit || s.size.TokenCount == MaxMeasuredTokens || s.paddingCount == maxPaddingCount
	if s.isDone && s.size.TokenCount == 0 && !errors.Is(err, errMarkersLost) {
		*s = contextSearch{} // The server refuses every length, so the cause is another.
		return err
	}
	return nil
}

// sendPadding returns the number of tokens that the server has read of a padded prompt, up to wordCount. Evenly spaced
// markers show that where the server reports no usage, or where a proxy reports its own count of the whole prompt.
func (e *endpoint) sendPadding(ctx context.Context, wordCount int) (keptCount int, err error) {
	padding, codes := generatePadding(wordCount)
	// The instruction is at both ends, so that one copy survives any truncation.
	response, err := e.postRequest(ctx, chatRequest{instructions: paddingInstruction, userText: padding + paddingInstruction})
	if err != nil {
		return 0, err
	}
	repeatedCount := 0
	for _, code := range codes {
		if bytes.Contains(response.text, []byte(code)) {
			repeatedCount++
		}
	}
	switch reportedCount, _ := response.usage.countTokens(); {
	case reportedCount > 0 && reportedCount < wordCount:
		return reportedCount, nil
	case repeatedCount == markerCount || reportedCount > 0 && repeatedCount == 0:
		return wordCount, nil
	case len(bytes.TrimSpace(response.text)) == 0:
		return 0, newTransientError(ErrEmptyResponse)
	case response.finishReason == "" && repeatedCount > 0:
		return 0, newTransientError(fmt.Errorf("%w: none", ErrIncomplete))
	}
	return 0, errMarkersLost
}

// generatePadding draws its words at random, because some providers refuse a repetitive prompt.
func generatePadding(wordCount int) (padding string, codes []string) {
	vocabulary := strings.Fields("item road tree book door rain ship wall lamp card farm lake milk page ring town")
	var text strings.Builder
	for index := range markerCount {
		for range min(index, 1) * wordCount / (markerCount - 1) {
			text.WriteString(vocabulary[rand.IntN(len(vocabulary))] + " ")
		}
		codes = append(codes, fmt.Sprintf("%08X", rand.Uint32()))
		text.WriteString("CODE " + codes[index] + "\n")
	}
	return text.String(), codes
}
