package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func TestCostBoundCoversRegularExpressionsAndLongStrings(t *testing.T) {
	for _, expression := range []string{
		`claim_id.matches("(.?){1000}x")`,
		`matches(claim_id, "(.?){1000}x")`,
		`[1].all(claim_id, .claim_id.matches("(.?){1000}x"))`,
		`[1,1,1,1,1,1,1,1].all(i, claim_id.matches("(.?){50}x"))`,
		`claim_id.matches(coverage.type)`,
		`claim_id.matches("(.?)" + "{1000}")`,
		`[claim_id + claim_id + claim_id].all(text, size(text + text + text) > 0)`,
		`size("` + strings.Repeat("x", maxStringLength+1) + `") > 0`,
	} {
		document := strings.Replace(string(defaultDocument), `"payout_cents == 0"`, fmt.Sprintf("%q", expression), 1)
		_, err := ParsePolicy([]byte(document))
		require.ErrorContains(t, err, "cost", expression)
		_, err = ParseAdoptedPolicy([]byte(document))
		require.NoError(t, err, "a stored policy must keep opening")
	}
}

func TestShadowedNamesStillSelectTheirRules(t *testing.T) {
	for _, expression := range []string{
		`[1].all(payout_cents, .payout_cents > 0 && .payout_cents <= 100000)`,
		`[1].all(reason_codes, size(.reason_codes) == 1 && .payout_cents <= 100000)`,
	} {
		policy, err := parseWithRule(expression)
		require.NoError(t, err)
		require.NoError(t, policy.Check(newFacts(), newForm(claim.Approve, 100000, "COVERED_LOSS")))
		excessive := newForm(claim.Approve, 432500, "COVERED_LOSS")
		require.Equal(t, &RuleError{Rule: "custom"}, policy.Check(newFacts(), excessive))
		require.Equal(t, &RuleError{Rule: "custom"}, policy.CheckPayout(newFacts(), excessive))
		require.NoError(t, policy.CheckVerdict(newFacts(), claim.Approve), "a verdict has no payout to check")
	}
}
