package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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

func TestCostBoundCoversListsOfFacts(t *testing.T) {
	parseWithList := func(expression string) (*Policy, error) {
		return parseEdited(`"rules": [`, fmt.Sprintf(
			`"facts": [{"name": "a", "type": "int", "list": true, "max_items": %d}], "rules": [{"name": "custom", "expression": %q},`, maxItemsLimit, expression))
	}
	for _, function := range []string{"sum", "math.greatest", "math.least"} {
		_, err := parseWithList(function + "(facts.a) > 0")
		require.NoError(t, err)
		_, err = parseWithList("facts.a.all(x, " + function + "(facts.a) > 0)")
		assert.ErrorContains(t, err, "cost", function)
	}

	// The estimate charges one unit for a reference to a list, whatever its length.
	policy, err := parseWithList("facts.a.all(x, size(facts.a) > 0)")
	require.NoError(t, err)
	facts := newFacts()
	facts.DeclaredFacts = claim.DeclaredFacts(`{"a":[` + strings.Repeat("1000,", maxItemsLimit-1) + "1000]}")
	allocationCount := testing.AllocsPerRun(1, func() { require.NoError(t, policy.Check(facts, newForm(claim.Approve, 1000, "COVERED_LOSS"))) })
	require.Less(t, allocationCount, float64(maxPolicyCost))
}
