package legacy_test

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
	for tally, expectedCount := range map[string]int{"daaadaaaaa---": 5, "daaadaaaaaa--": 0, "daaadaaaa----": 0} {
		input := buildPartialInput(tally)
		require.Zero(t, newRule(t, defaultFamilies, 3).SelectRevoters(input, -4, checker.GetDefaultPolicy()), tally)
		require.Equal(t, expectedCount, newRule(t, defaultFamilies, 2).SelectRevoters(input, -4, checker.GetDefaultPolicy()).Count(), tally)
	}
}
