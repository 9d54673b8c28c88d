package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode"
)

// ErrPromptTruncated reports a reply of a model that may not have read the whole claim. Some
// servers cut a prompt to their context size and answer without an error.
var ErrPromptTruncated = errors.New("model endpoint may have truncated the prompt")

const (
	// No server's context is smaller than minContextTokens, so a shorter prompt is never cut.
	minContextTokens = 512
	// A server's default context is a power of two from minDefaultContextTokens. A prompt that was
	// cut to it differs from it by at most the maxTemplateTokens that a chat template adds.
	minDefaultContextTokens = 2048
	maxTemplateTokens       = 4
	// maxServerPromptTokens covers what a server adds to the messages, such as the reply's schema.
	maxServerPromptTokens = 8192
	// maxCharactersPerToken is about twice what tokenizers achieve on English prose.
	maxCharactersPerToken = 8
	// A Chinese, Japanese or Korean character needs as many tokens as at least denseCharacterWeight letters.
	denseCharacterWeight = 3
	// estimatedBytesPerToken overestimates the tokens of English prose by about a third.
	estimatedBytesPerToken = 3
)

// checkPromptFits compares the token counts in reply with promptText, the text of all messages.
// contextTokens is the size of the server's context, or 0 if it is unknown.
func checkPromptFits(promptText string, reply Reply, contextTokens int) error {
	reportedCount, minCount := reply.PromptTokenCount, countMinTokens(promptText)
	usedCount := reportedCount + reply.CompletionTokenCount
	if reportedCount == 0 {
		usedCount = (len(promptText) + len(reply.Text)) / estimatedBytesPerToken
	}
	switch {
	case reportedCount > 0 && reportedCount < minCount && minCount > minContextTokens:
		return fmt.Errorf("%w: it read %d tokens of at least %d; raise the server's context size", ErrPromptTruncated, reportedCount, minCount)
	case contextTokens > 0 && usedCount > contextTokens:
		return fmt.Errorf("%w: the prompt and the reply have %d tokens, and context_tokens is %d", ErrPromptTruncated, usedCount, contextTokens)
	}
	return nil
}

// computeRequiredContext returns the tokens that a server must be able to read for its answer to count, or 0
// if the prompt fits every default context. A server that cuts a prompt keeps at least half of its
// context, so it has not cut one that fills less. reportedCount is 0 if the server has reported none.
func computeRequiredContext(promptText string, reportedCount int) int {
	// The result is the length of a probe, so a count that the text cannot have must not determine it.
	tokenCount := min(cmp.Or(reportedCount, len(promptText)/estimatedBytesPerToken), len(promptText)+maxServerPromptTokens)
	if tokenCount < minDefaultContextTokens-maxTemplateTokens {
		return 0
	}
	return 2 * tokenCount
}

func isDefaultContextSize(tokenCount int) bool {
	nearestPower := math.Exp2(math.Round(math.Log2(float64(tokenCount))))
	return nearestPower >= minDefaultContextTokens && math.Abs(nearestPower-float64(tokenCount)) <= maxTemplateTokens
}

// countMinTokens returns a lower bound on the tokens of text. Tokenizers split at whitespace, so
// each word is at least one token. A run of one punctuation mark may be a single token.
func countMinTokens(text string) int {
	tokenCount := 0
	for word := range strings.FieldsSeq(text) {
		weight, previous := 0, rune(0)
		for _, character := range word {
			switch {
			case character > unicode.MaxASCII && unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul):
				weight += denseCharacterWeight
			case character != previous || unicode.IsLetter(character) || unicode.IsDigit(character):
				weight++
			}
			previous = character
		}
		tokenCount += max(1, weight/maxCharactersPerToken)
	}
	return tokenCount
}
