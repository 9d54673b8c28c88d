package voter

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
)

// The reasons that a signed abstention gives, besides the values of claim.ReplyError.
const (
	ReasonModelTimeout    = "model_timeout"
	ReasonModelFailed     = "model_failed"
	ReasonFailedCheck     = "failed_check"
	ReasonDispersalFailed = "dispersal_failed"
)

// Advice is what a replica intends to sign on one attempt.
type Advice struct {
	// Form is the zero value for an abstention.
	Form             claim.Form
	AbstentionReason string
	PromptVersion    string
	// Reply is the model's raw text, which is kept as the rationale.
	Reply []byte
}

// Advisor produces the advice on a claim.
type Advisor interface {
	Advise(ctx context.Context, subject *claim.Claim, policy *checker.Policy) Advice
}

// NewAdvisor returns the honest advisor. Whatever the model does, the advice is a form that
// passes the checker or an abstention, so an honest replica never signs evidence against itself.
func NewAdvisor(source model.Model, logger *slog.Logger) Advisor {
	return &modelAdvisor{source: source, logger: logger, logSampler: rate.Sometimes{Interval: 10 * time.Second}}
}

type modelAdvisor struct {
	source     model.Model
	logger     *slog.Logger
	logSampler rate.Sometimes
}

func (a *modelAdvisor) Advise(ctx context.Context, subject *claim.Claim, policy *checker.Policy) Advice {
	reply, err := a.source.Ask(ctx, subject, policy)
	advice := Advice{PromptVersion: reply.PromptVersion, Reply: reply.Text}
	if err != nil && ctx.Err() != nil {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			a.logSampler.Do(func() {
				a.logger.Warn("model call timed out; lower max_concurrency in model.json or raise expiry in node.json")
			})
		}
		advice.AbstentionReason = ReasonModelTimeout
		return advice
	}
	if err != nil {
		a.logSampler.Do(func() { a.logger.Warn("model call failed", "error", err) })
		advice.AbstentionReason = ReasonModelFailed
		return advice
	}
	form, err := claim.Canonicalize(reply.Text, policy)
	if err != nil {
		advice.AbstentionReason = err.Error()
		return advice
	}
	if facts := subject.GetFacts(); policy.Check(&facts, form) != nil {
		advice.AbstentionReason = ReasonFailedCheck
		return advice
	}
	advice.Form = form
	return advice
}
