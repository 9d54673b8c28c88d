package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

func TestRivalNeedsTwoFamiliesAndExactlyTheThreshold(t *testing.T) {
	familyIndexes := []int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}
	formsByLetter := map[rune]claim.Form{
		'a': {Verdict: claim.Approve, PayoutCents: 100_000}, 'b': {Verdict: claim.Approve, PayoutCents: 50_000}, 'd': {Verdict: claim.Deny},
	}
	for answers, hasRival := range map[string]bool{
		"daaadaaba-aaa": true, "dddaaaaaaaaad": true,
		"ddddaaaaaaaaa": false, "daaadaaaa-aaa": false, "daaadaab--aaa": false, "-aaa-aa-aa-aa": false,
	} {
		var forms []claim.Form
		for _, letter := range answers {
			forms = append(forms, formsByLetter[letter])
		}
		rival := findRivalForm(forms, familyIndexes, 9, checker.GetDefaultPolicy())
		require.Equal(t, hasRival, rival != nil, answers)
		if hasRival {
			require.True(t, overridesRival(claim.SemanticCommit, claim.Approve, rival))
			require.True(t, overridesRival(claim.VerdictCommit, claim.Approve, rival))
			require.False(t, overridesRival(claim.VerdictCommit, claim.Deny, rival))
		}
	}
}
