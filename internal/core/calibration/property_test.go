package calibration_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
)

// Whatever votes calibration has seen, a commit under its replica statuses and support margin has nine
// supporters, and for a semantic commit their amounts span at most 2%.
func TestCalibrationNeverLowersThresholdOrWidensTolerance(t *testing.T) {
	policy := checker.GetDefaultPolicy()
	facts := &claim.Facts{Terms: claim.Terms{
		LossDate: "2027-01-03", ClaimedCents: 500_000,
		Coverage: claim.Coverage{LimitCents: 500_000, EffectiveFrom: "2027-01-01", EffectiveTo: "2027-12-31"},
	}}
	forms := []claim.Form{{}, {Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}}}
	for _, payoutCents := range []int64{98_039, 98_040, 102_000, 102_001, 105_000, 100_000} {
		forms = append(forms, claim.Form{Verdict: claim.Approve, PayoutCents: payoutCents, ReasonCodes: []string{"COVERED_LOSS"}})
	}
	var abstainingCommitCount, marginCommitCount int
	rapid.Check(t, func(t *rapid.T) {
		c := newCommitteeWithRules(t, rapid.Uint32Range(3, rules.LatestVersion).Draw(t, "rules version"), "seed: 1")
		rule, err := decision.NewRule(c.membership.GetFamilyIndexes())
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		phaseGenerator := rapid.SliceOfN(rapid.SampledFrom([]float64{0, 0.05, 0.3, 0.6, 1}), 13, 13)
		for _, divergenceRates := range rapid.SliceOfN(phaseGenerator, 1, 4).Draw(t, "divergence rates of each phase") {
			for range 200 {
				input := decision.Input{SupportMargin: c.GetSupportMargin()}
				var votes []calibration.Observation
				for replica, rate := range divergenceRates {
					ballot := decision.Ballot{Cast: true, Form: forms[len(forms)-1]}
					if random.Float64() < rate {
						ballot.Form = forms[random.IntN(len(forms))]
					}
					if c.IsAbstaining(replica) {
						ballot.Status = decision.Abstaining
					}
					input.Ballots = append(input.Ballots, ballot)
					votes = append(votes, calibration.Observation{Cast: true, Form: ballot.Form, Sequence: random.Uint64N(1 << 40)})
				}
				c.Observe(votes, policy, unvotedTallies(0))

				result, _ := legacy.NewRule(rule, 4).Evaluate(input, policy, facts)
				if result.Outcome == claim.Abort {
					continue
				}
				require.GreaterOrEqual(t, len(result.Supporters), 9)
				var amounts []int64
				for _, replica := range result.Supporters {
					require.Equal(t, result.Form.Verdict, votes[replica].Form.Verdict)
					amounts = append(amounts, votes[replica].Form.PayoutCents)
				}
				if result.Outcome == claim.SemanticCommit {
					require.LessOrEqual(t, slices.Max(amounts)-slices.Min(amounts), slices.Min(amounts)/50)
				}
				abstainingCommitCount += min(len(c.listAbstaining()), 1)
				marginCommitCount += min(int(input.SupportMargin), 1)
			}
		}
	})
	require.Positive(t, abstainingCommitCount)
	require.Positive(t, marginCommitCount)
}
