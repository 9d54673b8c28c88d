package frontier_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/sim/frontier"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func runCase(t testing.TB, name string, claimCount int) *frontier.Report {
	return runCaseWithRules(t, rules.LatestVersion, name, claimCount)
}

func runCaseWithRules(t testing.TB, rulesVersion uint32, name string, claimCount int) *frontier.Report {
	cases := frontier.ListCases(1)
	index := slices.IndexFunc(cases, func(candidate frontier.Case) bool { return candidate.Scenario.Name == name })
	cases[index].RulesVersion = rulesVersion
	report, err := frontier.Run(t.Context(), cases[index], claimCount)
	require.NoError(t, err)
	return report
}

func findRule(report *frontier.Report, name string) frontier.RuleReport {
	return report.Rules[slices.IndexFunc(report.Rules, func(rule frontier.RuleReport) bool { return rule.Rule == name })]
}

func TestEveryCaseDecidesAllClaimsWithTheHonestMajority(t *testing.T) {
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

func TestRevoteRecoversClaimsWhileFourReplicasDoNotVote(t *testing.T) {
	for _, name := range []string{"silent", "late"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runCaseWithRules(t, 3, name, 2000)
			require.Positive(t, report.SecondBallotCount)
			require.Greater(t, findRule(report, frontier.ProductionRule).SemanticCommits, 2000*92/100)
			require.Less(t, report.LatencyP99Seconds, 10.0)
		})
	}
}

func TestNoSecondBallotAddsWrongCommitsWhileFourReplicasAreDead(t *testing.T) {
	selection.SkipUnlessSelected(t)
	current, earlier := runCase(t, "hard-silent", 5000), runCaseWithRules(t, 3, "hard-silent", 5000)
	require.Zero(t, current.SecondBallotCount)
	require.Less(t, findRule(current, frontier.ProductionRule).Mismatches, findRule(earlier, frontier.ProductionRule).Mismatches)
	require.Greater(t, findRule(current, frontier.ProductionRule).SemanticCommits, 5000*82/100)
}

func TestColludersDefeatAMajorityRuleAndNotTheLedger(t *testing.T) {
	t.Parallel()
	report := runCase(t, "collude-drift", 5000)
	ledger, majority := findRule(report, frontier.ProductionRule), findRule(report, "majority")
	require.Greater(t, majority.Mismatches, 500)
	require.Positive(t, majority.OverpaidCents)
	require.Positive(t, majority.AgainstHonestMajority)
	require.Zero(t, ledger.Mismatches)
	require.Greater(t, ledger.SemanticCommits, 5000*97/100)
}

func TestPoisonBlocksFewerThanATenthOfClaims(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	silentAborts := findRule(runCaseWithRules(t, 3, "silent", 5000), frontier.ProductionRule).Aborts
	for _, name := range []string{"poison", "poison-greedy"} {
		report := runCaseWithRules(t, 3, name, 5000)
		ledger := findRule(report, frontier.ProductionRule)
		require.Greater(t, ledger.Aborts, silentAborts, name)
		require.Less(t, ledger.Aborts, 500, name)
	}
}

func TestCopiedDissentCountsTowardTheBlockingLimit(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	report := runCaseWithRules(t, 3, "poison-revote", 5000)
	require.Greater(t, findRule(report, frontier.ProductionRule).SemanticCommits, 5000*80/100)
	require.Zero(t, report.HonestAbstainingShare)
}

func TestLiarsThatStartInABurstAbortFewClaims(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse([]byte("{seed: 1, events: [{at: 30s, burst: 2000}], adversaries: [{replicas: [3, 6, 9, 12], behavior: flip, from: 32s}]}"))
	require.NoError(t, err)
	report, err := frontier.Run(t.Context(), frontier.Case{Scenario: parsed, RulesVersion: 3}, 3300)
	require.NoError(t, err)
	require.Less(t, findRule(report, frontier.ProductionRule).Aborts, 3300*2/100)
}

// Each of the four liars blocks about a fifth of the claims, and so uses its allowance of 10,000 within 70,000 claims.
func TestLiarsBlockFewClaimsOnceTheirAllowanceIsUsed(t *testing.T) {
	selection.SkipUnlessSelected(t)
	countCommits := func(claimCount int) int {
		report := runCase(t, "poison-half", claimCount)
		require.Zero(t, report.HonestAbstainingShare)
		return findRule(report, frontier.ProductionRule).SemanticCommits
	}
	require.Greater(t, countCommits(75_000)-countCommits(70_000), 5000*75/100, "four dead replicas leave 85%")
}

func TestLiarsThatStartInABurstAbortLittleMoreThanTheirAllowance(t *testing.T) {
	selection.SkipUnlessSelected(t)
	parsed, err := scenario.Parse([]byte("{seed: 1, events: [{at: 30s, burst: 2000}], adversaries: [{replicas: [3, 6, 9, 12], behavior: flip, from: 32s}]}"))
	require.NoError(t, err)
	report, err := frontier.Run(t.Context(), frontier.Case{Scenario: parsed}, 20_000)
	require.NoError(t, err)
	require.Less(t, findRule(report, frontier.ProductionRule).Aborts, 10_000+2000, "the allowance and the claims in flight")
	require.Zero(t, findRule(report, frontier.ProductionRule).Mismatches)
	require.Zero(t, report.HonestAbstainingShare)
}

func BenchmarkClaim(b *testing.B) { runCase(b, "collude-drift", b.N) }
