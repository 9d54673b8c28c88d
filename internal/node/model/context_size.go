package model

import (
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

// checkFit returns nil if the server must have read all of a prompt of promptBytes. No token is shorter than a byte.
// The reported count may be that after a truncation, but a server that truncates keeps at least half of its context.
func (c ContextSize) checkFit(promptBytes int, reply Reply) error {
	promptTokens, replyTokens := reply.PromptTokenCount, reply.CompletionTokenCount
	maxPromptTokens := promptBytes + templateTokens
	isCountPlausible := promptTokens*maxBytesPerToken >= promptBytes
	if !isCountPlausible {
		promptTokens = maxPromptTokens
	}
	if replyTokens == 0 {
		replyTokens = len(reply.Text)
	}
	isPromptWhole := maxPromptTokens <= c.TokenCount || isCountPlausible && promptTokens < c.TokenCount/2 || !c.IsLimit && isBriefPrompt(promptBytes, reply)
	// A server that shifts its context discards the start of the prompt while it generates.
	if isPromptWhole && (!c.IsLimit || promptTokens+replyTokens <= c.TokenCount) {
		return nil
	}
	return fmt.Errorf("%w of %d tokens: the prompt has %d bytes, and the server reports %d tokens for it and %d for the reply; raise the server's context, and set context_tokens to it",
		ErrPromptTruncated, c.TokenCount, promptBytes, reply.PromptTokenCount, reply.CompletionTokenCount)
}

// isBriefPrompt reports whether a prompt fits in the context that every server is assumed to have.
func isBriefPrompt(promptBytes int, reply Reply) bool {
	return promptBytes+templateTokens <= 2*assumedContextTokens && reply.PromptTokenCount < assumedContextTokens/2
}
