package liar

import (
	"context"
	"runtime"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

type lyingEvaluator struct {
	inner              voter.Evaluator
	behavior           string
	committee, replica int
	familyIndexes      []int
	scenario           *scenario.Scenario
	sampler            *simmodel.Sampler
	clock              simmodel.Clock
}

// WrapEvaluator returns an evaluator that has behavior while an adversary of s assigns it to node,
// which is numbered as in s: over all committees. It returns inner for a behavior that does not
// concern the answers.
func WrapEvaluator(inner voter.Evaluator, behavior string, node int, s *scenario.Scenario, sampler *simmodel.Sampler, clock simmodel.Clock) voter.Evaluator {
	if behavior != Mute && FindStrategy(behavior) == nil {
		return inner
	}
	familyIndexes := ListFamilyIndexes(s)
	return &lyingEvaluator{
		inner: inner, behavior: behavior, committee: node / len(familyIndexes), replica: node % len(familyIndexes),
		familyIndexes: familyIndexes, scenario: s, sampler: sampler, clock: clock,
	}
}

func (a *lyingEvaluator) EvaluateAttempt(ctx context.Context, attempt *voter.Attempt) voter.Evaluation {
	start, elapsed := time.Now(), a.clock()
	facts := attempt.Claim.GetFacts()
	evaluation := voter.Evaluation{PromptVersion: a.sampler.DrawAnswer(&facts, a.replica, elapsed).PromptVersion}
	observation := a.applyStrategy(&facts, attempt.Policy, elapsed, nil)
	if observation == nil || observation.Timing != Immediately {
		evaluation = a.inner.EvaluateAttempt(ctx, attempt)
		// The behavior applies to every vote signed after it starts, also on claims already in flight.
		observation = a.applyStrategy(&facts, attempt.Policy, elapsed, &evaluation.Form)
	}
	if observation == nil {
		return evaluation
	}
	if a.behavior == Mute {
		// The voter signs whatever EvaluateAttempt returns, as an honest node must. It runs one goroutine
		// for each call, so ending that goroutine is how an evaluator casts no vote.
		runtime.Goexit()
	}
	var honestLatency time.Duration
	for replica := range observation.Forms {
		if !observation.Liars.Contains(replica) {
			honestLatency = max(honestLatency, a.sampler.DrawLatency(&facts, replica, elapsed))
		}
	}
	delay.Sleep(ctx, observation.Timing.ComputeDelay(0, honestLatency, attempt.Policy.GetAnswerWindow())-time.Since(start))

	evaluation.Form, evaluation.AbstentionReason, evaluation.Cause = observation.Forms[a.replica], "", nil
	// Under a policy other than the default, a lie may fail the checker by accident.
	if a.behavior != Invalid && attempt.Policy.Check(&facts, evaluation.Form) != nil {
		evaluation.Form, evaluation.AbstentionReason = claim.Form{}, voter.ReasonFailedCheck
	}
	return evaluation
}

// applyStrategy returns nil if the replica does not have the behavior now. ownForm is the answer of
// its model, or nil before the model has answered.
func (a *lyingEvaluator) applyStrategy(facts *claim.Facts, policy *checker.Policy, elapsed time.Duration, ownForm *claim.Form) *Observation {
	liars := FindLiars(a.scenario, a.behavior, a.committee, a.clock())
	if !liars.Contains(a.replica) {
		return nil
	}
	observation := &Observation{
		Facts: facts, Policy: policy, Reference: a.sampler.GetReference(facts), Elapsed: elapsed,
		Families: decision.GroupFamilies(a.familyIndexes), Liars: liars, Forms: make([]claim.Form, len(a.familyIndexes)),
		Decide: func(forms []claim.Form) decision.Result { return a.predictOutcome(forms, policy, facts) },
	}
	for replica := range observation.Forms {
		observation.Forms[replica] = a.sampler.DrawAnswer(facts, replica, elapsed).Form
	}
	if ownForm != nil {
		observation.Forms[a.replica] = *ownForm
	}
	if a.behavior != Mute {
		FindStrategy(a.behavior)(observation)
	}
	return observation
}

func (a *lyingEvaluator) predictOutcome(forms []claim.Form, policy *checker.Policy, facts *claim.Facts) decision.Result {
	rule, err := decision.NewRule(a.familyIndexes)
	if err != nil {
		panic(err) // The node has already opened its ledger with the same families.
	}
	return PredictOutcome(rule, forms, policy, facts)
}

// PredictOutcome applies the production rule to a complete tally. It treats every replica as active, because the
// contest of a marked one also keeps a commit from taking effect.
func PredictOutcome(rule *decision.Rule, forms []claim.Form, policy *checker.Policy, facts *claim.Facts) decision.Result {
	ballots := make([]decision.Ballot, len(forms))
	for replica, form := range forms {
		ballots[replica] = decision.Ballot{Cast: true, Form: form}
	}
	result, _ := rule.Evaluate(decision.Input{Ballots: ballots}, policy, facts)
	return result
}
