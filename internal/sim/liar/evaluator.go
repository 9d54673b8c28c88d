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
	subject, policy := attempt.Claim, attempt.Policy
	start, elapsed := time.Now(), a.clock()
	evaluation := a.inner.EvaluateAttempt(ctx, attempt)
	// The behavior applies to every vote signed after it starts, also on claims already in flight.
	liars := FindLiars(a.scenario, a.behavior, a.committee, a.clock())
	if !liars.Contains(a.replica) {
		return evaluation
	}
	if a.behavior == Mute {
		// The voter signs whatever EvaluateAttempt returns, as an honest node must. It runs one goroutine
		// for each attempt, so ending that goroutine is how an evaluator casts no vote.
		runtime.Goexit()
	}

	facts := subject.GetFacts()
	observation := &Observation{
		Facts: &facts, Policy: policy, Reference: a.sampler.GetReference(&facts),
		Families: decision.GroupFamilies(a.familyIndexes), Liars: liars, Forms: make([]claim.Form, len(a.familyIndexes)),
		Decide: func(forms []claim.Form) decision.Result { return a.predictOutcome(forms, policy, &facts) },
	}
	var honestLatency time.Duration
	for replica := range observation.Forms {
		observation.Forms[replica] = a.sampler.DrawAnswer(&facts, replica, elapsed).Form
		if !liars.Contains(replica) {
			honestLatency = max(honestLatency, a.sampler.DrawLatency(&facts, replica, elapsed))
		}
	}
	observation.Forms[a.replica] = evaluation.Form
	FindStrategy(a.behavior)(observation)
	if IsWaitingBehavior(a.behavior) {
		delay.Sleep(ctx, honestLatency-time.Since(start))
	}

	evaluation.Form, evaluation.AbstentionReason = observation.Forms[a.replica], ""
	// Under a policy other than the default, a lie may fail the checker by accident.
	if a.behavior != Invalid && policy.Check(&facts, evaluation.Form) != nil {
		evaluation.Form, evaluation.AbstentionReason = claim.Form{}, voter.ReasonFailedCheck
	}
	return evaluation
}

// predictOutcome applies the production rule, assuming that every replica is active.
func (a *lyingEvaluator) predictOutcome(forms []claim.Form, policy *checker.Policy, facts *claim.Facts) decision.Result {
	rule, err := decision.NewRule(a.familyIndexes)
	if err != nil {
		panic(err) // The node has already opened its ledger with the same families.
	}
	ballots := make([]decision.Ballot, len(forms))
	for replica, form := range forms {
		ballots[replica] = decision.Ballot{Cast: true, Form: form}
	}
	result, _ := rule.Evaluate(decision.Input{Ballots: ballots}, policy, facts)
	return result
}
