// Package model defines the interface to a language model, and implements it
// for OpenAI-compatible chat-completions endpoints.
package model

import (
	"context"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

// Call is one request to a model.
type Call struct {
	Claim  *claim.Claim
	Policy *checker.Policy
	// Index distinguishes the calls that one replica makes for one attempt; the first has 0. An
	// endpoint never sees it, and a simulated model derives its random draws from it.
	Index int
}

// Reply is a model's raw answer to one claim.
type Reply struct {
	// Text is the input of claim.Canonicalize, and is stored as the rationale.
	Text          []byte
	PromptVersion string
}

// Model answers claims. Implementations are safe for concurrent use.
type Model interface {
	// Ask returns when the model has answered or ctx is done. An error becomes
	// an abstention; the fields of Reply may be set beside it.
	Ask(ctx context.Context, call Call) (Reply, error)
}

// ConcurrencyLimited is implemented by a Model that queues the calls beyond a limit. A queued call
// consumes its claim's timeout, so a node asks clients to stay within the limit.
type ConcurrencyLimited interface {
	// GetHeadroom returns the number of further calls that would start without queuing.
	GetHeadroom() int
}
