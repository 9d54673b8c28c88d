// Package model defines the interface to a language model, and implements it for
// OpenAI-compatible chat-completions endpoints. One call is one request: retries and
// limits belong to package voter.
package model

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

// Call is one request to a model.
type Call struct {
	Claim  *claim.Claim
	Policy *checker.Policy
	// IsBrief replaces the prompt with one whose reply takes a few tokens. Only the error of such a call has a meaning.
	IsBrief bool
	// Expiry is the time for which a claim awaits its ballots, or 0 if there is no limit.
	Expiry time.Duration
}

// ProbeClaim is the claim of every call that only tests the endpoint.
var ProbeClaim = &claim.Claim{
	Terms: claim.Terms{ID: "PROBE", Attempt: 1, LossDate: "2026-03-01", ClaimedCents: 100_000, Coverage: claim.Coverage{
		Type: "auto", LimitCents: 1_000_000, DeductibleCents: 50_000, EffectiveFrom: "2026-01-01", EffectiveTo: "2026-12-31",
	}},
	Narrative: "Hail dented the hood of the parked car.",
}

// PadProbeClaim returns ProbeClaim with a narrative that makes its encoding about byteCount long.
func PadProbeClaim(byteCount int) *claim.Claim {
	padded := *ProbeClaim
	padded.Narrative += strings.Repeat(" "+ProbeClaim.Narrative, max(0, byteCount-len(ProbeClaim.Encode()))/len(ProbeClaim.Narrative))
	return &padded
}

// Reply is a model's raw answer to one claim.
type Reply struct {
	// Text is the input of claim.Canonicalize, and is stored as the rationale.
	Text          []byte
	PromptVersion string
	// ModelName is the model that the response names, or else the requested one.
	ModelName string
	// PromptDigest is the SHA-256 of the system message.
	PromptDigest []byte
	// The token counts are 0 if the endpoint reports none.
	PromptTokenCount, CompletionTokenCount int
}

// Model answers claims. Implementations are safe for concurrent use.
type Model interface {
	// Ask returns when the model has answered or ctx is done. The fields of Reply may be set
	// beside an error.
	Ask(ctx context.Context, call Call) (Reply, error)
}

// EndpointError is a call that the model has not answered: an HTTP error, a cut stream or the reply of another model.
// Any other error of Model.Ask, except that of ctx, describes a reply: a refusal, an unusable one, or one whose prompt may not fit.
type EndpointError struct {
	Cause error
	// IsTransient is false if the fault probably lasts until an operator acts.
	IsTransient bool
	// IsRateLimited is true if the endpoint asks for fewer requests.
	IsRateLimited bool
	// RetryAfter is the delay that the endpoint asks for, or 0.
	RetryAfter time.Duration
	// Setting is the parameter that the endpoint has refused, or "".
	Setting string
	// MayConcernClaim is true if the model's server has refused the content of the request.
	MayConcernClaim bool
	// HasPartialReply is true if the model had begun its reply, or has ended it without any text.
	HasPartialReply bool
	// IsUnsent is true if the request has got no connection. Otherwise it has waited ConnectionDelay for one.
	IsUnsent        bool
	ConnectionDelay time.Duration
	// mayConcernLength is true if a shorter prompt may be served.
	mayConcernLength bool
}

func (e *EndpointError) Error() string { return e.Cause.Error() }
func (e *EndpointError) Unwrap() error { return e.Cause }

func newTransientError(cause error) error { return &EndpointError{Cause: cause, IsTransient: true} }

func newPartialReplyError(cause error) error {
	return &EndpointError{Cause: cause, IsTransient: true, HasPartialReply: true}
}

// BlamesClaim reports whether the server names the length or the content of the prompt. A faulty server does so for every prompt.
func (e *EndpointError) BlamesClaim() bool {
	return errors.Is(e, ErrRefused) || errors.Is(e, ErrPromptTruncated)
}

// HighestMaxConcurrency is the maximum of CallSettings.MaxConcurrency.
const HighestMaxConcurrency = 1 << 16

const highestRequestTimeoutMs = 3_600_000

// CallSettings is the part of a model's settings that governs when a node calls it.
type CallSettings struct {
	// MaxConcurrency bounds the calls in flight, or is 0 if it is undeclared.
	MaxConcurrency int `json:"max_concurrency,omitzero" yaml:"max_concurrency"`
	// RequestsPerMinute and TokensPerMinute are this node's share of the endpoint's quota, or 0 if it is undeclared.
	RequestsPerMinute int `json:"requests_per_minute,omitzero" yaml:"requests_per_minute"`
	TokensPerMinute   int `json:"tokens_per_minute,omitzero" yaml:"tokens_per_minute"`
	// RequestTimeoutMs bounds one request. 0 selects the default of package voter.
	RequestTimeoutMs int `json:"request_timeout_ms,omitzero" yaml:"request_timeout_ms"`
	// ContextTokens is the size of the server's context, or 0 if it is undeclared. Model.Ask enforces it.
	ContextTokens int `json:"context_tokens,omitzero" yaml:"context_tokens"`
}

// Validate returns an error that names the first invalid key.
func (s *CallSettings) Validate() error {
	switch {
	case s.MaxConcurrency < 0 || s.MaxConcurrency > HighestMaxConcurrency:
		return fmt.Errorf("max_concurrency must be between 1 and %d, got %d", HighestMaxConcurrency, s.MaxConcurrency)
	case s.RequestsPerMinute < 0:
		return fmt.Errorf("requests_per_minute must not be negative, got %d", s.RequestsPerMinute)
	case s.TokensPerMinute < 0:
		return fmt.Errorf("tokens_per_minute must not be negative, got %d", s.TokensPerMinute)
	case s.RequestTimeoutMs < 0 || s.RequestTimeoutMs > highestRequestTimeoutMs:
		return fmt.Errorf("request_timeout_ms must be between 1 and %d, got %d", highestRequestTimeoutMs, s.RequestTimeoutMs)
	case s.ContextTokens != 0 && s.ContextTokens < MinContextTokens:
		return fmt.Errorf("context_tokens must be at least %d, got %d", MinContextTokens, s.ContextTokens)
	}
	return nil
}

// GetRequestTimeout returns 0 if the settings declare none.
func (s *CallSettings) GetRequestTimeout() time.Duration {
	return time.Duration(s.RequestTimeoutMs) * time.Millisecond
}

// Configured is implemented by a Model that has its own CallSettings, which may change at any time.
type Configured interface {
	GetCallSettings() CallSettings
}

// Streaming is implemented by a Model whose calls may read a stream, which takes more memory than a wait for a whole response.
type Streaming interface {
	IsStreaming() bool
}

// Metered is implemented by a Model whose calls count toward a quota of tokens.
type Metered interface {
	// EstimateTokenCount returns what the endpoint will charge to tokens_per_minute for call. It includes the reply limit
	// where a provider charges that on arrival, and follows the reported usage, so a caller needs no correction after the reply.
	EstimateTokenCount(call Call) int
}

// Remote is implemented by a Model that calls a server, which can fail while the node is idle.
type Remote interface {
	// RefreshSettings applies changed settings if their prompt renders under policy. It returns the number of
	// changes so far, and an error if the prompt of the current settings does not render.
	RefreshSettings(policy *checker.Policy) (changeCount int, err error)
	GetBaseURL() string
	// TakeRecheckCharge returns the requests since its last call with which the model has tested a doubtful token count.
	TakeRecheckCharge() Charge
}
