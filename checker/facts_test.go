package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

const exampleDeclarations = `"facts": [
	{"name": "currency", "type": "string", "required": true},
	{"name": "reported_on", "type": "date"},
	{"name": "has_report", "type": "bool"},
	{"name": "tags", "type": "string", "list": true, "max_items": 2},
	{"name": "line_items", "type": "object", "list": true, "fields": [{"name": "kind", "type": "string"}, {"name": "amount_cents", "type": "int"}]}],`

func parseWithFacts(t *testing.T, expression string) *Policy {
	policy, err := parseEdited(`"rules": [`, fmt.Sprintf(`%s "rules": [{"name": "custom", "expression": %q},`, exampleDeclarations, expression))
	require.NoError(t, err, expression)
	return policy
}

func TestValidateFactsNamesTheField(t *testing.T) {
	policy := parseWithFacts(t, "true")
	require.NoError(t, policy.ValidateFacts(`{"currency":"USD","has_report":null}`))
	require.ErrorContains(t, GetDefaultPolicy().ValidateFacts(`{"currency":"USD"}`), "facts.currency: is not declared")
	require.ErrorContains(t, policy.ValidateFacts(""), "facts.currency: is required")
	for members, expected := range map[string]string{
		`"Currency":"x"`:                                 "facts.Currency: is not declared",
		`"reported_on":"2027-02-30"`:                     "facts.reported_on: must be a calendar date",
		`"has_report":"true"`:                            "facts.has_report: must be true or false",
		`"tags":"a"`:                                     "facts.tags: must be a JSON array",
		`"tags":["a","b","c"]`:                           "at most 2 items",
		`"tags":["` + strings.Repeat("x", 257) + `"]`:    "facts.tags.0: must be a JSON string",
		`"line_items":[null]`:                            "facts.line_items.0: must be a JSON object",
		`"line_items":[{"kind":"a"}]`:                    "facts.line_items.0.amount_cents: is required",
		`"line_items":[{"kind":"a","amount_cents":"1"}]`: "amount_cents: must be a JSON integer",
	} {
		require.ErrorContains(t, policy.ValidateFacts(claim.DeclaredFacts(`{"currency":"USD",`+members+`}`)), expected)
	}
}

func TestRulesReadDeclaredFacts(t *testing.T) {
	facts, form := newFacts(), newForm(claim.Approve, 1000, "COVERED_LOSS")
	facts.DeclaredFacts = `{"currency":"USD","has_report":true,"line_items":[{"amount_cents":482000,"kind":"part"},{"amount_cents":500,"kind":"fee"}]}`
	for expression, expected := range map[string]error{
		`facts.currency == "USD" && facts.has_report && size(facts.tags) == 0`:                           nil,
		`facts.currency.matches("^[A-Z]{3}$") && sum(facts.line_items.amount_cents) == claimed_cents`:    nil,
		`facts.line_items.kind.all(i, kind, kind != "fee" || facts.line_items.amount_cents[i] <= 500)`:   nil,
		`facts.line_items.amount_cents.all(i, cents, facts.line_items.kind[i] != "fee" || cents <= 499)`: &RuleError{Rule: "custom"},
		`!("reported_on" in fact_names) || facts.reported_on >= loss_date`:                               nil,
		`facts.reported_on >= loss_date`: &RuleError{Rule: "custom", Cause: "the claim has no fact reported_on"},
	} {
		require.Equal(t, expected, parseWithFacts(t, expression).Check(facts, form), expression)
	}
	facts.DeclaredFacts = `{"currency":"USD","line_items":[1]}`
	require.ErrorContains(t, parseWithFacts(t, `size(facts.line_items.kind) > 0`).Check(facts, form), "must be a JSON object")
}

func TestRulesReadTheHistoryContext(t *testing.T) {
	policy := parseWithFacts(t, `claimed_cents <= 2 * previous.claimed_cents && payout_cents >= owed_cents`)
	facts, form := newFacts(), newForm(claim.Approve, 1000, "COVERED_LOSS")
	require.NoError(t, policy.Check(facts, form), "an original claim is its own predecessor")
	facts.ID += "~1"
	require.ErrorContains(t, policy.Check(facts, form), "previous.claimed_cents is unknown")
	facts.History = claim.HistoryContext{Original: facts.GetSummary(), Previous: facts.GetSummary(), OwedCents: 1000}
	require.NoError(t, policy.Check(facts, form))
	subject := facts.ComputeSubject(policy.GetDigest())
	facts.History.OwedCents++
	require.Equal(t, &RuleError{Rule: "custom"}, policy.Check(facts, form))
	require.NotEqual(t, subject, facts.ComputeSubject(policy.GetDigest()), "another context must not turn a vote into evidence")
}

func TestDefaultPolicyRefusesAnAmendmentOfAnotherLoss(t *testing.T) {
	for _, changeLoss := range []func(*claim.Facts){
		func(facts *claim.Facts) { facts.Coverage.Type = "home" },
		func(facts *claim.Facts) { facts.LossDate = "2027-01-04" },
	} {
		facts, form := newFacts(), newForm(claim.Approve, 1000, "COVERED_LOSS")
		facts.ID, facts.History.Original = facts.ID+"~1", facts.GetSummary()
		facts.ClaimedCents *= 2
		require.NoError(t, GetDefaultPolicy().Check(facts, form))
		changeLoss(facts)
		require.Equal(t, &RuleError{Rule: "amendment_keeps_the_loss"}, GetDefaultPolicy().Check(facts, form))
		require.NoError(t, GetDefaultPolicy().CheckVerdict(facts, claim.Deny))
	}
}
