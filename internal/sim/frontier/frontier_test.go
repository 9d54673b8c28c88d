package frontier_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/frontier"
)

func runCase(t testing.TB, name string, claimCount int) *frontier.Report {
	cases := frontier.ListCases(1)
	index := slices.IndexFunc(cases, func(candidate frontier.Case) bool { return candidate.Scenario.Name == name })
	report, err := frontier.Run(t.Context(), cases[index], claimCount)
	require.NoError(t, err)
	return report
}

func BenchmarkClaim(b *testing.B) { runCase(b, "collude-drift", b.N) }
