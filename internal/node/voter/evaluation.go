package voter

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// The reasons that a signed abstention gives, besides the values of claim.ReplyError.
const (
	ReasonModelFailed     = "model_failed"
	ReasonPromptTruncated = "prompt_truncated"
	ReasonFailedCheck     = "failed_check"
	ReasonSampleLost      = "sample_lost"
)

// maxRuleErrorBytes bounds the text that an abstention carries.
const maxRuleErrorBytes = 256

// Attempt asks for one ballot of this replica.
type Attempt = ledger.Attempt

// Evaluator makes one call for a ballot.
type Evaluator interface {
	EvaluateAttempt(ctx context.Context, attempt *Attempt) Evaluation
}

// ModelEvaluator is the honest Evaluator.
type ModelEvaluator struct {
	Model model.Model
	// Expiry is the value for model.Call.
	Expiry  time.Duration
	isBrief bool
}

// EvaluateAttempt implements Evaluator.
func (e ModelEvaluator) EvaluateAttempt(ctx context.Context, attempt *Attempt) Evaluation {
	call := model.Call{Claim: attempt.Claim, Policy: attempt.Policy, IsBrief: e.isBrief, Expiry: e.Expiry}
	reply, err := e.Model.Ask(ctx, call)
	if e.isBrief {
		return Evaluation{Cause: err}
	}
	return EvaluateReply(call, reply, err)
}

// ListAbstentionReasons returns every reason that an abstention of this package can give.
func ListAbstentionReasons() []string {
	reasons := []string{ReasonModelFailed, ReasonPromptTruncated, ReasonFailedCheck, ReasonSampleLost}
	for _, reason := range claim.ListReplyErrors() {
		reasons = append(reasons, string(reason))
	}
	return reasons
}

// Evaluation is what a replica intends to sign in one ballot.
type Evaluation struct {
	// Form is the zero value for an abstention.
	Form             claim.Form
	AbstentionReason string
	// Cause explains an abstention. Queue.FinishCall decides whether the call is repeated instead.
	Cause         error
	PromptVersion string
	ModelName     string
	PromptDigest  []byte
	// Reply is the model's raw text, which is kept as the rationale.
	Reply                                  []byte
	PromptTokenCount, CompletionTokenCount int
}

// EvaluateReply converts the results of Model.Ask to a form that passes the checker, or an abstention.
func EvaluateReply(call model.Call, reply model.Reply, callError error) Evaluation {
	evaluation := Evaluation{
		PromptVersion: reply.PromptVersion, ModelName: reply.ModelName, PromptDigest: reply.PromptDigest, Reply: reply.Text,
		PromptTokenCount: reply.PromptTokenCount, CompletionTokenCount: reply.CompletionTokenCount,
	}
	buildAbstention := func(reason string, cause error) Evaluation {
		evaluation.AbstentionReason, evaluation.Cause = reason, cause
		return evaluation
	}
	if errors.Is(callError, model.ErrPromptTruncated) {
		return buildAbstention(ReasonPromptTruncated, callError)
	}
	if callError != nil {
		return buildAbstention(ReasonModelFailed, callError)
	}
	form, err := claim.Canonicalize(reply.Text, call.Policy)
	if err == nil && claim.HasAmbiguousReasoning(reply.Text, call.Claim) && (form.Verdict == claim.Approve || mayContainAnswer(call.Claim)) {
		err = claim.ErrInvalidJSON
	}
	if err != nil {
		return buildAbstention(err.Error(), err)
	}
	if err := call.Policy.Check(new(call.Claim.GetFacts()), form); err != nil {
		return buildAbstention(ReasonFailedCheck, err)
	}
	evaluation.Form = form
	return evaluation
}

// mayContainAnswer reports whether a reply may have quoted its object from subject. A claimant can encode
// an object, so this only decides whether a denial counts.
func mayContainAnswer(subject *claim.Claim) bool {
	return bytes.Contains(bytes.ToLower(subject.Encode()), []byte("verdict"))
}

// isAnswer reports whether the model has given a verdict, even one that cannot vote. Only that shows a healthy endpoint.
func (e *Evaluation) isAnswer() bool {
	invalidAnswers := []claim.ReplyError{claim.ErrMissingPayout, claim.ErrInvalidPayout, claim.ErrInvalidCodes, claim.ErrUnknownCode}
	return e.Cause == nil || e.AbstentionReason == ReasonFailedCheck || slices.Contains(invalidAnswers, claim.ReplyError(e.AbstentionReason))
}

// newVote returns the vote on attempt, without a rationale.
func (e *Evaluation) newVote(attempt *Attempt) *wire.Vote {
	var rule, ruleError string
	if failure, ok := errors.AsType[*checker.RuleError](e.Cause); ok {
		rule, ruleError = failure.Rule, failure.Cause
	} else if e.AbstentionReason == ReasonFailedCheck && e.Cause != nil {
		ruleError = e.Cause.Error() // A check that is built into the checker has no rule.
	}
	return &wire.Vote{
		Subject: bytes.Clone(attempt.Subject[:]), Ordinal: decision.FirstOrdinal,
		Context:       decision.Usage{PromptTokens: uint32(e.PromptTokenCount), CompletionTokens: uint32(e.CompletionTokenCount)}.Encode(),
		PromptVersion: e.PromptVersion, ModelName: e.ModelName, PromptDigest: e.PromptDigest,
		Verdict: uint32(e.Form.Verdict), PayoutCents: e.Form.PayoutCents, ReasonCodes: e.Form.ReasonCodes,
		AbstentionReason: e.AbstentionReason,
		FailedRule:       rule, FailedRuleError: strings.ToValidUTF8(ruleError[:min(len(ruleError), maxRuleErrorBytes)], ""),
	}
}
