package decision_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// buildPartialInput reads a letter for each replica: a approves, d denies, - abstains, ? is awaited and . is not.
func buildPartialInput(tally string) (input decision.Input) {
	ballots := map[rune]decision.Ballot{
		'a': {Cast: true, Form: claim.Form{Verdict: claim.Approve, PayoutCents: 100}}, 'd': {Cast: true, Form: claim.Form{Verdict: claim.Deny}},
		'-': {Cast: true}, '?': {Awaited: true}, '.': {},
	}
	for _, symbol := range tally {
		input.Ballots = append(input.Ballots, ballots[symbol])
	}
	return input
}

func TestContestedFormGetsARevoteOnlyUnderRulesVersion2IfItLacksOneSupporter(t *testing.T) {
	rule, err := decision.NewRule([]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3})
	require.NoError(t, err)
	for tally, expectedCount := range map[string]int{"daaadaaaaa---": 5, "daaadaaaaaa--": 0, "daaadaaaa----": 0} {
		input := buildPartialInput(tally)
		require.Zero(t, rule.SelectRevoters(input, -4, checker.GetDefaultPolicy()), tally)
		input.Variant = decision.WithContestedRevotes
		require.Equal(t, expectedCount, rule.SelectRevoters(input, -4, checker.GetDefaultPolicy()).Count(), tally)
	}
}
