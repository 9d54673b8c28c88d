package frontier_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/frontier"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func runCase(t testing.TB, name string, claimCount int) *frontier.Report {
	cases := frontier.ListCases(1)
	index := slices.IndexFunc(cases, func(candidate frontier.Case) bool { return candidate.Scenario.Name == name })
	report, err := frontier.Run(t.Context(), cases[index], claimCount)
	require.NoError(t, err)
	return report
}

func findRule(report *frontier.Report, name string) frontier.RuleReport {
	return report.Rules[slices.IndexFunc(report.Rules, func(rule frontier.RuleReport) bool { return rule.Rule == name })]
}

func TestEveryCaseDecidesAllClaimsWithTheHonestMajority(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	const claimCount = 1000
	for _, measured := range frontier.ListCases(1) {
		t.Run(measured.Scenario.Name, func(t *testing.T) {
			t.Parallel()
			report := runCase(t, measured.Scenario.Name, claimCount)
			for _, rule := range report.Rules {
				require.Equal(t, claimCount, rule.SemanticCommits+rule.VerdictCommits+rule.Aborts, rule.Rule)
			}
			require.Zero(t, findRule(report, frontier.ProductionRule).AgainstHonestMajority)
			require.Zero(t, report.HonestAbstainingShare)
			if measured.Scenario.Name == "invalid" {
				require.ElementsMatch(t, measured.Scenario.Adversaries[0].Replicas, report.Excluded)
			} else {
				require.Empty(t, report.Excluded)
			}
		})
	}
}

func TestSilentReplicasDelayPaymentsUntilTheirWaiver(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	unwaived, waived := runCase(t, "silent", 2000), runCase(t, "silent-waived", 2000)
	require.Greater(t, unwaived.PaymentP99Seconds, 4*3600.0)
	require.Less(t, waived.PaymentP99Seconds, 61.0)
	require.Less(t, waived.AwaitingCount, unwaived.AwaitingCount/2)
	for _, report := range []*frontier.Report{unwaived, waived} {
		require.Less(t, report.LatencyP99Seconds, 10.0)
		require.Equal(t, findRule(report, "plain t").Settled, findRule(report, frontier.ProductionRule).Settled)
	}
}

func TestMarkedLiarsHoldClaimsUntilTheirDissentIsWaived(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	unwaived, waived := runCase(t, "flip", 5000), runCase(t, "flip-waived", 5000)
	require.ElementsMatch(t, []int{3, 6, 9, 12}, waived.Waived)
	require.Less(t, findRule(unwaived, frontier.ProductionRule).Settled, 5000/10)
	require.Less(t, findRule(unwaived, frontier.ProductionRule).Aborts, findRule(unwaived, "plain t").Aborts+400)
	require.Greater(t, findRule(waived, frontier.ProductionRule).Settled, findRule(waived, "plain t").Settled-400)
	require.Zero(t, findRule(waived, frontier.ProductionRule).Mismatches)
}

func TestColludersDefeatAMajorityRuleAndNotTheLedger(t *testing.T) {
	t.Parallel()
	report := runCase(t, "collude-drift", 5000)
	ledger, majority := findRule(report, frontier.ProductionRule), findRule(report, "majority")
	require.Greater(t, majority.Mismatches, 500)
	require.Positive(t, majority.OverpaidCents)
	require.Positive(t, majority.AgainstHonestMajority)
	require.Zero(t, ledger.Mismatches)
	require.Greater(t, ledger.Settled, 5000*97/100)
}

func TestLiarsThatStartInABurstAbortLittleMoreThanTheClaimsInFlight(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse([]byte("{seed: 1, events: [{at: 30s, burst: 2000}], adversaries: [{replicas: [3, 6, 9, 12], behavior: flip, from: 32s}]}"))
	require.NoError(t, err)
	report, err := frontier.Run(t.Context(), frontier.Case{Scenario: parsed}, 6000)
	require.NoError(t, err)
	require.Less(t, findRule(report, frontier.ProductionRule).Aborts, findRule(report, "plain t").Aborts+2000+400)
	require.Zero(t, findRule(report, frontier.ProductionRule).Mismatches)
	require.Zero(t, report.HonestAbstainingShare)
}

func BenchmarkClaim(b *testing.B) { runCase(b, "collude-drift", b.N) }

// Every model of this case gives a malformed reply on 5% of its calls, so two families abstain on about a tenth of the claims.
func TestAbstentionsOfTwoFamiliesSettleNothing(t *testing.T) {
	t.Parallel()
	const claimCount = 1000
	ledger := findRule(runCase(t, "collude-drift-malformed", claimCount), frontier.ProductionRule)
	require.Greater(t, ledger.SemanticCommits-ledger.Settled, claimCount/20)
}
