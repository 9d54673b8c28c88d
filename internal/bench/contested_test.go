package bench

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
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

func TestRuleOverridesNoRivalAmongVaryingAmounts(t *testing.T) {
	familyIndexes, policy := []int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}, checker.GetDefaultPolicy()
	rule, err := decision.NewRule(familyIndexes)
	require.NoError(t, err)
	facts := &claim.Facts{Terms: claim.Terms{
		LossDate: "2027-01-03", ClaimedCents: 500_000,
		Coverage: claim.Coverage{LimitCents: 500_000, EffectiveFrom: "2027-01-01", EffectiveTo: "2027-12-31"},
	}}
	random, contestedCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 20_000 {
		forms, ballots := make([]claim.Form, len(familyIndexes)), make([]decision.Ballot, len(familyIndexes))
		for replica := range forms {
			forms[replica] = claim.Form{Verdict: claim.Approve, PayoutCents: 100_000 + int64(1200*random.NormFloat64()), ReasonCodes: []string{"COVERED_LOSS"}}
			ballots[replica] = decision.Ballot{Cast: true, Form: forms[replica]}
		}
		if rival := findRivalForm(forms, familyIndexes, rule.GetThreshold(), policy); rival != nil {
			contestedCount++
			result, _ := rule.Evaluate(decision.Input{Ballots: ballots}, policy, facts)
			require.Equal(t, claim.VerdictCommit, result.Outcome, forms)
		}
	}
	require.Greater(t, contestedCount, 1000)
}
