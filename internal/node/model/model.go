// Package model defines the interface to a language model, and implements it for
// OpenAI-compatible chat-completions endpoints. One call is one request: retries, hedges and the
// concurrency limit belong to package voter.
package model

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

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
	// RetryCount is the number of earlier, failed requests for this call.
	RetryCount int
	// IsBackup is true if the call repeats a request that may have been lost with its connection.
	IsBackup bool
	// IsReplyUnused lets the endpoint end the reply after a few tokens.
	IsReplyUnused bool
	// ConcurrencyLimit bounds the calls and context probes in flight together. If it is 0, max_concurrency does.
	ConcurrencyLimit int
	// SlotTimeout, unless it is 0, is the time after which the request no longer counts toward ConcurrencyLimit.
	SlotTimeout time.Duration
	// RecordContextProbe, unless nil, receives the cost of each further request that the call causes to
	// detect a truncated prompt. It may run on any goroutine, also after Ask has returned.
	RecordContextProbe func(usage Reply, duration time.Duration)
}

// ProbeClaim is the claim of every call that only tests the endpoint.
var ProbeClaim = &claim.Claim{
	Terms: claim.Terms{ID: "PROBE", Attempt: 1, LossDate: "2026-03-01", ClaimedCents: 100_000, Coverage: claim.Coverage{
		Type: "auto", LimitCents: 1_000_000, DeductibleCents: 50_000, EffectiveFrom: "2026-01-01", EffectiveTo: "2026-12-31",
	}},
	Narrative: "Hail dented the hood of the parked car.",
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

// EndpointError is a fault of the endpoint or its settings, and never a reason to abstain: an outage, a rate limit,
// exhausted credit, a wrong key, an unknown deployment, a cut stream or an unexpected model. Any other error of Model.Ask,
// except that of ctx, has its cause in the claim: a refusal, a content filter, a prompt that does not fit, or an unusable reply.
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
	// mayConcernLength is true if a shorter prompt may be served.
	mayConcernLength bool
}

func (e *EndpointError) Error() string { return e.Cause.Error() }
func (e *EndpointError) Unwrap() error { return e.Cause }

// Hedging selects the schedule on which a node repeats a slow call.
type Hedging string

// The values of CallSettings.Hedging.
const (
	HedgingOff Hedging = "off"
	// HedgingBalanced repeats only a call that seems lost, and prefers its answer while it can still count.
	HedgingBalanced Hedging = "balanced"
	// HedgingFast races several calls, which halves the p99, and implies StopAtDecision. It is not the
	// default because the fastest reply hides dissent, which adds wrong commits. Select it only when
	// waiting costs more than they do (journal/bug-hedging-hides-dissent.md).
	HedgingFast Hedging = "fast"
)

// These are the values of CallSettings.CallsPerBallot that Hedging selects, and its maximum.
const (
	balancedCallsPerBallot = 1.68
	fastCallsPerBallot     = 3.5
	highestCallsPerBallot  = 16
)

// HighestMaxConcurrency is the maximum of CallSettings.MaxConcurrency.
const HighestMaxConcurrency = 1 << 16

const (
	// defaultMaxConcurrency admits the 2,000 claims in flight at peak load, with their hedges.
	defaultMaxConcurrency   = 8192
	defaultMaxRetries       = 4
	highestMaxRetries       = 100
	highestRequestTimeoutMs = 3_600_000
)

// CallSettings is the part of a model's settings that governs when a node calls it.
type CallSettings struct {
	// MaxConcurrency is the ceiling of the adaptive limit on the calls in flight.
	MaxConcurrency int `json:"max_concurrency,omitzero" yaml:"max_concurrency"`
	// RequestsPerMinute and TokensPerMinute are this node's share of the endpoint's quota, or 0 if it is undeclared.
	RequestsPerMinute int `json:"requests_per_minute,omitzero" yaml:"requests_per_minute"`
	TokensPerMinute   int `json:"tokens_per_minute,omitzero" yaml:"tokens_per_minute"`
	// RequestTimeoutMs bounds one request. 0 selects the default of package voter.
	RequestTimeoutMs int `json:"request_timeout_ms,omitzero" yaml:"request_timeout_ms"`
	// ContextTokens is the size of the server's context, or 0 if it is undeclared. Model.Ask enforces it.
	ContextTokens int `json:"context_tokens,omitzero" yaml:"context_tokens"`
	// InitialAdmissionLimit is the number of claims that may await the model before it has shown a
	// higher throughput.
	InitialAdmissionLimit int     `json:"initial_admission_limit,omitzero" yaml:"initial_admission_limit"`
	MaxRetries            *int    `json:"max_retries,omitzero" yaml:"max_retries"`
	Hedging               Hedging `json:"hedging,omitzero" yaml:"hedging"`
	// CallsPerBallot, unless it is 0, makes calls race within that budget. A value of 7 cuts the p99 by a
	// further sixth, for twice the calls of HedgingFast (journal/hard-claims.md).
	CallsPerBallot float64 `json:"calls_per_ballot,omitzero" yaml:"calls_per_ballot"`
	// StopAtDecision cancels a first call when its attempt is decided, which saves about a tenth
	// of the model time. It is off by default because the audit and the calibration then lack the
	// slowest answers. Turn it on when model time is scarce (journal/hedging.md).
	StopAtDecision bool `json:"stop_at_decision,omitzero" yaml:"stop_at_decision"`
}

// defaultInitialAdmissionLimit is what one slot serves in 14 s at a mean latency of 2.4 s.
const defaultInitialAdmissionLimit = 6

// NewCallSettings returns the default settings with the given ceiling.
func NewCallSettings(maxConcurrency int) CallSettings {
	return CallSettings{
		MaxConcurrency: maxConcurrency, InitialAdmissionLimit: defaultInitialAdmissionLimit,
		MaxRetries: new(defaultMaxRetries), Hedging: HedgingBalanced,
	}
}

// Validate returns an error that names the first invalid key.
func (s *CallSettings) Validate() error {
	modes := []Hedging{HedgingOff, HedgingBalanced, HedgingFast}
	switch {
	case s.MaxConcurrency < 1 || s.MaxConcurrency > HighestMaxConcurrency:
		return fmt.Errorf("max_concurrency must be between 1 and %d, got %d", HighestMaxConcurrency, s.MaxConcurrency)
	case s.RequestsPerMinute < 0:
		return fmt.Errorf("requests_per_minute must not be negative, got %d", s.RequestsPerMinute)
	case s.TokensPerMinute < 0:
		return fmt.Errorf("tokens_per_minute must not be negative, got %d", s.TokensPerMinute)
	case s.RequestTimeoutMs < 0 || s.RequestTimeoutMs > highestRequestTimeoutMs:
		return fmt.Errorf("request_timeout_ms must be between 1 and %d, got %d", highestRequestTimeoutMs, s.RequestTimeoutMs)
	case s.ContextTokens != 0 && s.ContextTokens < MinContextTokens:
		return fmt.Errorf("context_tokens must be at least %d, got %d", MinContextTokens, s.ContextTokens)
	case s.InitialAdmissionLimit < 1 || s.InitialAdmissionLimit > HighestMaxConcurrency:
		return fmt.Errorf("initial_admission_limit must be between 1 and %d, got %d", HighestMaxConcurrency, s.InitialAdmissionLimit)
	case s.MaxRetries == nil || *s.MaxRetries < 0 || *s.MaxRetries > highestMaxRetries:
		return fmt.Errorf("max_retries must be between 0 and %d", highestMaxRetries)
	case !slices.Contains(modes, s.Hedging):
		return fmt.Errorf("hedging must be one of %q, got %q", modes, s.Hedging)
	case s.CallsPerBallot != 0 && !(s.CallsPerBallot >= 1 && s.CallsPerBallot <= highestCallsPerBallot):
		return fmt.Errorf("calls_per_ballot must be between 1 and %d, got %v", highestCallsPerBallot, s.CallsPerBallot)
	}
	return nil
}

// GetRequestTimeout returns 0 if the settings declare none.
func (s *CallSettings) GetRequestTimeout() time.Duration {
	return time.Duration(s.RequestTimeoutMs) * time.Millisecond
}

// IsRacing reports whether a ballot may take the fastest answer of several calls.
func (s *CallSettings) IsRacing() bool {
	return s.Hedging == HedgingFast || s.Hedging == HedgingBalanced && s.CallsPerBallot != 0
}

// GetCallsPerBallot returns the bound on a claim's mean number of model calls, divided by the number of replicas.
func (s *CallSettings) GetCallsPerBallot() float64 {
	if s.Hedging == HedgingFast {
		return cmp.Or(s.CallsPerBallot, fastCallsPerBallot)
	}
	return cmp.Or(s.CallsPerBallot, balancedCallsPerBallot)
}

// Configured is implemented by a Model that has its own CallSettings, which may change at any time.
type Configured interface {
	GetCallSettings() CallSettings
}

// Metered is implemented by a Model whose calls count toward a quota of tokens.
type Metered interface {
	// EstimateTokenCount returns what the endpoint will charge to tokens_per_minute for call. It includes the reply limit
	// where a provider charges that on arrival, and follows the reported usage, so a caller needs no correction after the reply.
	EstimateTokenCount(call Call) int
}

// Remote is implemented by a Model that calls a server, which can fail while the node is idle.
type Remote interface {
	// RefreshSettings applies changed settings if their prompt renders under policy. It returns the number of changes so far,
	// and an error if the prompt of the current settings does not render.
	RefreshSettings(policy *checker.Policy) (changeCount int, err error)
}
