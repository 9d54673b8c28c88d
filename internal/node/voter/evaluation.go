package voter

import (
	"errors"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// The reasons that a signed abstention gives, besides the values of claim.ReplyError.
const (
	ReasonModelTimeout      = "model_timeout"
	ReasonModelFailed       = "model_failed"
	ReasonModelUnavailable  = decision.ReasonModelUnavailable
	ReasonPromptTruncated   = "prompt_truncated"
	ReasonFailedCheck       = "failed_check"
	ReasonDispersalFailed   = "dispersal_failed"
	ReasonStoppedAtDecision = decision.ReasonStoppedAtDecision
)

// ListAbstentionReasons returns every reason that an abstention of this package can give.
func ListAbstentionReasons() []string {
	reasons := []string{
		ReasonModelTimeout, ReasonModelFailed, ReasonModelUnavailable, ReasonPromptTruncated,
		ReasonFailedCheck, ReasonDispersalFailed, ReasonStoppedAtDecision,
	}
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
	// Cause explains an abstention that followed a reply or a failed call.
	Cause         error
	PromptVersion string
	ModelName     string
	PromptDigest  []byte
	// Reply is the model's raw text, which is kept as the rationale.
	Reply []byte
}

// hasReply reports whether the model has served a call for the ballot.
func (e *Evaluation) hasReply() bool { return e.AbstentionReason == "" || len(e.Reply) > 0 }

// EvaluateReply converts the results of Model.Ask to a form that passes the checker, or an abstention.
func EvaluateReply(call model.Call, reply model.Reply, callError error) Evaluation {
	evaluation := Evaluation{PromptVersion: reply.PromptVersion, ModelName: reply.ModelName, PromptDigest: reply.PromptDigest, Reply: reply.Text}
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
	if err == nil && claim.HasAmbiguousReasoning(reply.Text, call.Claim) {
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

// describeFailedCheck returns the rule that the answer failed, and the error of its evaluation, if
// any. A check that is built into the checker has only an error.
func (e *Evaluation) describeFailedCheck() (rule, ruleError string) {
	if failure, ok := errors.AsType[*checker.RuleError](e.Cause); ok {
		return failure.Rule, failure.Cause
	}
	if e.AbstentionReason == ReasonFailedCheck && e.Cause != nil {
		return "", e.Cause.Error()
	}
	return "", ""
}
