package model

import (
	"cmp"
	"errors"
	"fmt"
)

// ErrPromptTruncated reports a prompt that the server has refused for its length, or that may exceed
// its context. Some servers truncate such a prompt, and answer without an error.
var ErrPromptTruncated = errors.New("prompt may not fit in the model's context")

const (
	// Every server is assumed to hold assumedContextTokens, and twice as many if it reports no usage.
	assumedContextTokens = 2048
	// templateTokens bounds what a chat template adds to the messages.
	templateTokens = 256
	// A reported count is ignored if it implies over maxBytesPerToken, as one that omits cached tokens does.
	maxBytesPerToken = 8
)

// ContextSize is what is known of a server's context.
type ContextSize struct {
	TokenCount int
	// IsLimit is true if the server holds no more than TokenCount, which is otherwise a lower bound.
	IsLimit bool
}

// exchangeSize describes a prompt and its reply. The token counts are those of Reply.
type exchangeSize struct {
	promptBytes, replyBytes, promptTokenCount, replyTokenCount int
}

func measureExchange(promptBytes int, reply Reply) exchangeSize {
	return exchangeSize{promptBytes, len(reply.Text), reply.PromptTokenCount, reply.CompletionTokenCount}
}

func (s exchangeSize) getDensity() float64 {
	return float64(s.promptBytes) / float64(s.promptTokenCount)
}

// checkFit returns nil if the server must have read all of a prompt. No token is shorter than a byte.
// The reported count may be that after a truncation, but a server that truncates keeps at least half of its context.
func (c ContextSize) checkFit(exchange exchangeSize) error {
	promptBytes, promptTokens, replyTokens := exchange.promptBytes, exchange.promptTokenCount, cmp.Or(exchange.replyTokenCount, exchange.replyBytes)
	maxPromptTokens := promptBytes + templateTokens
	isCountPlausible := promptTokens*maxBytesPerToken >= promptBytes
	if !isCountPlausible {
		promptTokens = maxPromptTokens
	}
	isPromptWhole := maxPromptTokens <= c.TokenCount || isCountPlausible && promptTokens < c.TokenCount/2 || !c.IsLimit && isBriefPrompt(exchange)
	// A server that shifts its context discards the start of the prompt while it generates.
	if isPromptWhole && (!c.IsLimit || promptTokens+replyTokens <= c.TokenCount) {
		return nil
	}
	return fmt.Errorf("%w of %d tokens: the prompt has %d bytes, and the server reports %d tokens for it and %d for the reply; raise the server's context, and set context_tokens to it",
		ErrPromptTruncated, c.TokenCount, promptBytes, exchange.promptTokenCount, exchange.replyTokenCount)
}

// isBriefPrompt reports whether a prompt fits in the context that every server is assumed to have.
func isBriefPrompt(exchange exchangeSize) bool {
	return exchange.promptBytes+templateTokens <= 2*assumedContextTokens && exchange.promptTokenCount < assumedContextTokens/2
}
