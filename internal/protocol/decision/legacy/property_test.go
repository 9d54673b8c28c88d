package legacy_test

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
)

// TestMain sets defaults that the command line can override.
func TestMain(m *testing.M) {
	for name, value := range map[string]string{"rapid.seed": "1", "rapid.checks": "5000"} {
		if err := flag.Set(name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

var committeeGenerator = rapid.SampledFrom([][]int{
	defaultFamilies, defaultFamilies, {0, 1, 2, 3}, {0, 0, 1, 1, 2, 2, 3}, {0, 1, 2, 0, 1, 2, 3, 4, 5, 6},
	{0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3},
})

// drawBallot returns a cast ballot. It follows the majority except with a probability that
// grows with noise, and its amount is often exactly on the edge of a window.
func drawBallot(t *rapid.T, noise int) decision.Ballot {
	ballot := decision.Ballot{Cast: true, Form: newApproval(100_000 + rapid.SampledFrom([]int64{0, 1, 1000, 2000}).Draw(t, "jitter"))}
	if rapid.Uint64().Draw(t, "noise sample")*0x9e3779b97f4a7c15>>60 >= uint64(noise) {
		return ballot
	}
	ballot.Form = rapid.SampledFrom([]claim.Form{
		{}, newDenial("SUSPECTED_FRAUD"), newDenial("EXCLUDED_PERIL"), newApproval(100_000, "PARTIAL_COVERAGE"),
		newApproval(98_039), newApproval(98_040), newApproval(102_001), newApproval(103_020), newApproval(150_000),
	}).Draw(t, "form")
	return ballot
}

func drawInput(t *rapid.T, replicaCount, maxAwaitedCount int) decision.Input {
	input := decision.Input{SupportMargin: decision.SupportMargin(rapid.SampledFrom([]int{0, 0, 1, 2}).Draw(t, "margin"))}
	noise := rapid.IntRange(2, 12).Draw(t, "noise")
	for range replicaCount {
		input.Ballots = append(input.Ballots, drawBallot(t, noise))
	}
	drawReplicas := func(maxCount int, label string) []int {
		return rapid.SliceOfN(rapid.IntRange(0, replicaCount-1), 0, maxCount).Draw(t, label)
	}
	for replica := range input.Ballots {
		if ballot := &input.Ballots[replica]; ballot.Form.PayoutCents != 100_000 && rapid.IntRange(0, 2).Draw(t, "revote") == 2 {
			ballot.SecondCast, ballot.SecondForm = true, drawBallot(t, noise/2).Form
		}
	}
	for _, replica := range drawReplicas(3, "silent") {
		input.Ballots[replica] = decision.Ballot{}
	}
	for _, replica := range drawReplicas(maxAwaitedCount, "awaited") {
		input.Ballots[replica] = decision.Ballot{}
		if rapid.Bool().Draw(t, "awaits second ballot") {
			input.Ballots[replica] = drawBallot(t, noise)
		}
		input.Ballots[replica].Awaited = true
	}
	for _, replica := range drawReplicas(3, "abstaining") {
		input.Ballots[replica].Status = decision.Abstaining
	}
	for _, replica := range drawReplicas(1, "excluded") {
		input.Ballots[replica].Status = decision.Excluded
	}
	return input
}

func newRule(t require.TestingT, families []int, rulesVersion uint32) *legacy.Rule {
	rule, err := decision.NewRule(families)
	require.NoError(t, err)
	return legacy.NewRule(rule, rulesVersion)
}

func TestFinalOutcomeMatchesNaiveRule(t *testing.T) {
	policies := []*checker.Policy{checker.GetDefaultPolicy(), newTieredPolicy(t, 100_500, 11)}
	seen := map[string]bool{}
	rapid.Check(t, func(t *rapid.T) {
		families, policy := committeeGenerator.Draw(t, "families"), rapid.SampledFrom(policies).Draw(t, "policy")
		input := drawInput(t, len(families), 0)
		input.Expired = rapid.Bool().Draw(t, "expired")
		result, certain := newRule(t, families, 4).Evaluate(input, policy, &testFacts)
		require.True(t, certain)
		require.Equal(t, naiveRule{families, input, policy}.decideOutcome(), result)
		seen[string(result.Outcome)+string(result.AbortReason)] = true
	})
	require.Len(t, seen, 6, "expected both commits and all four abort reasons")
}

func TestAwaitedVotesCannotChangeACertainOutcome(t *testing.T) {
	policy := checker.GetDefaultPolicy()
	earlyOutcomes := map[claim.Outcome]bool{}
	rapid.Check(t, func(t *rapid.T) {
		families := committeeGenerator.Draw(t, "families")
		input := drawInput(t, len(families), 5)
		early, certain := newRule(t, families, 4).Evaluate(input, policy, &testFacts)
		if !certain {
			require.True(t, slices.ContainsFunc(input.Ballots, func(ballot decision.Ballot) bool { return ballot.Awaited }))
			return
		}
		for _, noise := range []int{0, 8, 16} {
			completed := decision.Input{Ballots: slices.Clone(input.Ballots), SupportMargin: input.SupportMargin}
			for replica, ballot := range input.Ballots {
				if ballot.Awaited {
					if next := &completed.Ballots[replica]; ballot.Cast {
						next.SecondCast, next.SecondForm = true, drawBallot(t, noise).Form
					} else {
						next.Cast, next.Form = true, drawBallot(t, noise).Form
					}
					earlyOutcomes[early.Outcome] = true
				}
			}
			final := naiveRule{families, completed, policy}.decideOutcome()
			require.Equal(t, final.Outcome, early.Outcome)
			require.Equal(t, final.Form.Verdict, early.Form.Verdict)
			require.Equal(t, final.Form.ReasonCodes, early.Form.ReasonCodes)
		}
	})
	require.Len(t, earlyOutcomes, 3)
}

func TestCommitAgreesWithMostHonestReplicas(t *testing.T) {
	policy := checker.GetDefaultPolicy()
	rapid.Check(t, func(t *rapid.T) {
		families := committeeGenerator.Draw(t, "families")
		input := drawInput(t, len(families), 5)
		result, _ := newRule(t, families, 4).Evaluate(input, policy, &testFacts)
		if result.Outcome != claim.SemanticCommit && result.Outcome != claim.VerdictCommit {
			return
		}
		agreeingCount, belowCount, aboveCount := 0, 0, 0
		for _, ballot := range input.Ballots {
			if form := ballot.GetLastForm(); form.Verdict == result.Form.Verdict &&
				(result.Outcome == claim.VerdictCommit || decision.Agree(form, &result.Form, policy)) {
				agreeingCount++
				if form.PayoutCents <= result.Form.PayoutCents {
					belowCount++
				}
				if form.PayoutCents >= result.Form.PayoutCents {
					aboveCount++
				}
			}
		}
		// The worst case is that all f Byzantine replicas are among those that agree.
		faultLimit := cluster.ComputeFaultLimit(len(families))
		require.Greater(t, 2*(agreeingCount-faultLimit), len(families)-faultLimit)
		if result.Outcome == claim.SemanticCommit {
			require.NoError(t, policy.Check(&testFacts, result.Form))
			require.Greater(t, min(belowCount, aboveCount), faultLimit, "honest amounts must bracket the payout")
		}
	})
}

func TestTiersAndSupportMarginOnlyRemoveCommits(t *testing.T) {
	policies := []*checker.Policy{newTieredPolicy(t, 0, 1), newTieredPolicy(t, 100_500, 11), newTieredPolicy(t, 0, 13)}
	strength := map[claim.Outcome]int{claim.VerdictCommit: 1, claim.SemanticCommit: 2}
	rapid.Check(t, func(t *rapid.T) {
		rule, input := newRule(t, defaultFamilies, 4), drawInput(t, len(defaultFamilies), 0)
		strict, _ := rule.Evaluate(input, rapid.SampledFrom(policies).Draw(t, "policy"), &testFacts)
		input.SupportMargin = 0
		plain, _ := rule.Evaluate(input, checker.GetDefaultPolicy(), &testFacts)
		require.LessOrEqual(t, strength[strict.Outcome], strength[plain.Outcome])
	})
}
