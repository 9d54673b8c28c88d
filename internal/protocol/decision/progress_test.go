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

func TestProgressCountsTowardOneSupporterAboveTheThreshold(t *testing.T) {
	rule, err := decision.NewRule([]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3})
	require.NoError(t, err)
	for _, test := range []struct {
		tally                                  string
		supportMargin                          decision.SupportMargin
		missingCount, spareCount, dissentCount int
	}{
		{tally: "?????????????", missingCount: 10, spareCount: 3},
		{tally: "aaaaaad-?????", missingCount: 4, spareCount: 1, dissentCount: 2},
		{tally: "aaaaaa???....", missingCount: 3},
		{tally: "aaaaaa???????", supportMargin: 2, missingCount: 4, spareCount: 3},
		{tally: "aaaaaaaaaa???", supportMargin: 2, missingCount: 1, spareCount: 2},
		{tally: "aaaaaaaaddddd", dissentCount: 5},
	} {
		input := buildPartialInput(test.tally)
		input.SupportMargin = test.supportMargin
		expected := decision.Progress{ReplicaCount: 13, MissingCount: test.missingCount, SpareCount: test.spareCount, DissentCount: test.dissentCount}
		require.Equal(t, expected, rule.MeasureProgress(input, checker.GetDefaultPolicy()), test.tally)
	}
}
