package voter

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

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

// Evaluation is what a replica intends to sign on one attempt.
type Evaluation struct {
	// Form is the zero value for an abstention.
	Form             claim.Form
	AbstentionReason string
	PromptVersion    string
	// Reply is the model's raw text, which is kept as the rationale.
	Reply []byte
}

// Evaluator produces the evaluation on a claim.
type Evaluator interface {
	EvaluateAttempt(ctx context.Context, attempt *Attempt) Evaluation
}

// NewEvaluator returns the honest evaluator. Whatever the model does, the evaluation is a form that
// passes the checker or an abstention, so an honest replica never signs evidence against itself.
func NewEvaluator(source model.Model, logger *slog.Logger) Evaluator {
	return &modelEvaluator{source: source, logger: logger, logSampler: rate.Sometimes{Interval: 10 * time.Second}}
}

type modelEvaluator struct {
	source     model.Model
	logger     *slog.Logger
	logSampler rate.Sometimes
}

func (a *modelEvaluator) EvaluateAttempt(ctx context.Context, attempt *Attempt) Evaluation {
	subject, policy := attempt.Claim, attempt.Policy
	reply, err := a.source.Ask(ctx, model.Call{Claim: subject, Policy: policy})
	evaluation := Evaluation{PromptVersion: reply.PromptVersion, Reply: reply.Text}
	if err != nil && ctx.Err() != nil {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			a.logSampler.Do(func() {
				a.logger.Warn("model call timed out; lower max_concurrency in model.json or raise expiry in node.json")
			})
		}
		evaluation.AbstentionReason = ReasonModelTimeout
		return evaluation
	}
	if err != nil {
		a.logSampler.Do(func() { a.logger.Warn("model call failed", "error", err) })
		evaluation.AbstentionReason = ReasonModelFailed
		return evaluation
	}
	form, err := claim.Canonicalize(reply.Text, policy)
	if err != nil {
		evaluation.AbstentionReason = err.Error()
		return evaluation
	}
	if facts := subject.GetFacts(); policy.Check(&facts, form) != nil {
		evaluation.AbstentionReason = ReasonFailedCheck
		return evaluation
	}
	evaluation.Form = form
	return evaluation
}
