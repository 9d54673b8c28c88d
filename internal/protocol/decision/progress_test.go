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

func TestProgressCountsTowardTheSupportersThatSettleAContest(t *testing.T) {
	rule, err := decision.NewRule([]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3})
	require.NoError(t, err)
	for _, test := range []struct {
		tally                                string
		supportMargin                        decision.SupportMargin
		voterCount, awaitedCount, spareCount int
		awaitsRevote, isDisputed             bool
	}{
		{tally: "?????????????", voterCount: 13, awaitedCount: 13, spareCount: 3},
		{tally: "aaaaaad-?????", voterCount: 13, awaitedCount: 5, spareCount: 1},
		{tally: "aaaaaa???....", voterCount: 9, awaitedCount: 3},
		{tally: "aaaaaa???????", supportMargin: 2, voterCount: 13, awaitedCount: 7, spareCount: 1},
		{tally: "ddddddddda???", supportMargin: 2, voterCount: 13, awaitedCount: 3, isDisputed: true},
		{tally: "aaaaaad??....", voterCount: 9, awaitedCount: 2, awaitsRevote: true},
		{tally: "aaaaaaaa?d---", voterCount: 13, awaitedCount: 1, awaitsRevote: true},
		{tally: "aaaaaaaa?.ddd", voterCount: 12, awaitedCount: 1},
		{tally: "aaaaad???????", supportMargin: 2, voterCount: 13, awaitedCount: 7, isDisputed: true},
		{tally: "aaaaa-???????", supportMargin: 2, voterCount: 13, awaitedCount: 7},
		{tally: "aaaaaad??....", supportMargin: 2, voterCount: 9, awaitedCount: 2, awaitsRevote: true},
	} {
		input := buildPartialInput(test.tally)
		input.SupportMargin = test.supportMargin
		expected := decision.Progress{
			ReplicaCount: 13, VoterCount: test.voterCount, AwaitedCount: test.awaitedCount, SpareCount: test.spareCount, LeadingForm: input.Ballots[0].Form,
			HasEnoughFirstBallots: !test.awaitsRevote, IsDisputed: test.isDisputed,
		}
		require.Equal(t, expected, rule.MeasureProgress(input, checker.GetDefaultPolicy()), test.tally)
	}
}
