package liar_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// referenceEvaluator answers at once with the reference answer.
type referenceEvaluator struct{ sampler *simmodel.Sampler }

func (a referenceEvaluator) EvaluateAttempt(_ context.Context, attempt *voter.Attempt) voter.Evaluation {
	subject := attempt.Claim
	facts := subject.GetFacts()
	return voter.Evaluation{Form: a.sampler.GetReference(&facts), PromptVersion: "v1"}
}

type fixture struct {
	scenario *scenario.Scenario
	sampler  *simmodel.Sampler
	elapsed  time.Duration
}

func newFixture(t *testing.T, document string) *fixture {
	parsed, err := scenario.Parse([]byte(document))
	require.NoError(t, err)
	parsed.Models.Defaults.Latency = scenario.Latency{}
	return &fixture{scenario: parsed, sampler: simmodel.NewSampler(parsed)}
}

// requestForm returns what node signs on claim number index, with the claim's facts and reference answer.
func (f *fixture) requestForm(node int, index uint64) (form claim.Form, facts *claim.Facts, reference claim.Form) {
	evaluator := liar.WrapEvaluator(referenceEvaluator{f.sampler}, f.scenario.Adversaries[0].Behavior, node, f.scenario, f.sampler,
		func() time.Duration { return f.elapsed })
	subject := simmodel.GenerateClaim(1, index, 0)
	facts = new(subject.GetFacts())
	return evaluator.EvaluateAttempt(context.Background(), &voter.Attempt{Ordinal: 1, Claim: subject, Policy: checker.GetDefaultPolicy()}).Form, facts, f.sampler.GetReference(facts)
}

func TestIndependentBehaviors(t *testing.T) {
	policy := checker.GetDefaultPolicy()
	for index := range uint64(500) {
		requestForm := func(behavior string) (claim.Form, *claim.Facts, claim.Form) {
			return newFixture(t, "adversaries: [{replicas: [3], behavior: "+behavior+"}]").requestForm(3, index)
		}
		invalid, facts, reference := requestForm("invalid")
		require.NotEqual(t, claim.NoVerdict, invalid.Verdict)
		require.Error(t, policy.Check(facts, invalid))

		flipped, _, _ := requestForm("flip")
		require.NoError(t, policy.Check(facts, flipped))
		require.False(t, decision.Agree(&flipped, &reference, policy))
		require.Equal(t, simmodel.ComputeMaxPayout(facts) > 0, flipped.Verdict != reference.Verdict)

		inflated, _, _ := requestForm("inflate")
		require.NoError(t, policy.Check(facts, inflated))
		inflated.PayoutCents++
		require.Error(t, policy.Check(facts, inflated))

		skewed, _, _ := requestForm("skew")
		require.NoError(t, policy.Check(facts, skewed))
		require.True(t, decision.Agree(&skewed, &reference, policy))
		if reference.Verdict == claim.Approve && reference.PayoutCents < simmodel.ComputeMaxPayout(facts) {
			require.Greater(t, skewed.PayoutCents, reference.PayoutCents)
		}
	}
}

func TestBehaviorAppliesFromUntilInItsCommittee(t *testing.T) {
	f := newFixture(t, "{committees: 2, adversaries: [{replicas: [16], behavior: flip, from: 10s, until: 20s}]}")
	for elapsed, isLying := range map[time.Duration]bool{9 * time.Second: false, 10 * time.Second: true, 20 * time.Second: false} {
		f.elapsed = elapsed
		form, _, reference := f.requestForm(16, 0)
		require.Equal(t, isLying, !form.Equal(reference), elapsed)
		form, _, _ = f.requestForm(3, 0)
		require.Equal(t, reference, form)
	}
	_, err := scenario.Parse([]byte("adversaries: [{replicas: [1], behavior: flip, from: 10s, until: 5s}]"))
	require.ErrorContains(t, err, "must be after from (10s), got 5s")
}

func TestColludersInSeparateEvaluatorsJoinOneHonestError(t *testing.T) {
	f := newFixture(t, "{models: {shared_divergence: 0.5}, adversaries: [{replicas: [7, 8, 10, 11], behavior: collude}]}")
	joinedCount := 0
	for index := range uint64(500) {
		form, facts, reference := f.requestForm(7, index)
		other, _, _ := f.requestForm(11, index)
		require.Equal(t, form, other)
		if !form.Equal(reference) {
			joinedCount++
			honestCount := 0
			for _, replica := range []int{0, 1, 2, 3, 4, 5, 6, 9, 12} {
				if answer := f.sampler.DrawAnswer(facts, replica, 0).Form; answer.Equal(form) || answer.Verdict == form.Verdict && form.Verdict != reference.Verdict {
					honestCount++
				}
			}
			require.GreaterOrEqual(t, honestCount, 5)
		}
	}
	require.Positive(t, joinedCount)
}

func TestMuteEvaluatorNeverReturns(t *testing.T) {
	f := newFixture(t, "adversaries: [{replicas: [3], behavior: mute}]")
	var group sync.WaitGroup
	hasReturned := false
	group.Go(func() {
		f.requestForm(3, 0)
		hasReturned = true
	})
	group.Wait()
	require.False(t, hasReturned)
}

func TestLateAndRushChooseTheTimeOfTheirVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		form, _, reference := newFixture(t, "adversaries: [{replicas: [3], behavior: late}]").requestForm(3, 0)
		require.Equal(t, reference, form)
		require.Equal(t, 18*time.Second, time.Since(start).Round(time.Second))

		f := newFixture(t, "adversaries: [{replicas: [3], behavior: rush}]")
		evaluator := liar.WrapEvaluator(nil, "rush", 3, f.scenario, f.sampler, func() time.Duration { return 0 })
		abstentionCount := 0
		for index := range uint64(100) {
			attempt := &voter.Attempt{Ordinal: 1, Claim: simmodel.GenerateClaim(1, index, 0), Policy: checker.GetDefaultPolicy()}
			if evaluator.EvaluateAttempt(t.Context(), attempt).Form.Verdict == claim.NoVerdict {
				abstentionCount++
			}
		}
		require.InDelta(t, 50, abstentionCount, 20)
		require.Equal(t, 18*time.Second, time.Since(start).Round(time.Second))
	})
}

// Five honest replicas are wrong, and two are right.
func TestColludersJoinAnErrorOnlyIfThatCommitsIt(t *testing.T) {
	familyIndexes := liar.ListFamilyIndexes(scenario.GetDefault())
	rule, err := decision.NewRule(familyIndexes)
	require.NoError(t, err)
	facts, policy := simmodel.GenerateClaim(1, 0, 0).GetFacts(), checker.GetDefaultPolicy()
	reference := claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}}
	wrong := claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
	for secondDissenter, expected := range map[int]claim.Form{6: wrong, 7: reference} {
		observation := &liar.Observation{
			Facts: &facts, Policy: policy, Reference: reference, Families: decision.GroupFamilies(familyIndexes), Liars: 0b1111 << 9,
			Forms:  append([]claim.Form{wrong, wrong, wrong, wrong, wrong, reference}, make([]claim.Form, 7)...),
			Decide: func(forms []claim.Form) decision.Result { return liar.PredictOutcome(rule, forms, policy, &facts) },
		}
		observation.Forms[secondDissenter] = reference
		liar.FindStrategy("collude")(observation)
		require.Equal(t, expected, observation.Forms[12])
	}
}
