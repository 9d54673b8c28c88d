package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/lorvane/quorate/claim"
)

func TestRuntimeErrorsHoldNoValueOfTheClaim(t *testing.T) {
	facts, form := newFacts(), newForm(claim.Approve, 1000, "COVERED_LOSS")
	facts.DeclaredFacts = `{"currency":"HIV-positive","line_items":[{"amount_cents":482000,"kind":"part"}]}`
	for expression, expectedCause := range map[string]string{
		`{"flu": 1}[facts.currency] > 0`:                             "no such key",
		`{1: 1}[facts.line_items.amount_cents[0]] > 0`:               "no such key",
		`[1][facts.line_items.amount_cents[0]] > 0`:                  "index out of bounds",
		`int(facts.currency) > 0`:                                    "type conversion error",
		`bool(facts.currency)`:                                       "type conversion error",
		`1 / size(facts.tags) > 0`:                                   "division by zero",
		`1 % size(facts.tags) > 0`:                                   "modulus by zero",
		`facts.line_items.amount_cents[0] * 9223372036854775807 > 0`: "integer overflow",
		`uint(-facts.line_items.amount_cents[0]) > 0u`:               "unsigned integer overflow",
		`dyn(facts.currency) + 1 > 0`:                                "invalid operand",
		`day_number(facts.currency) > 0`:                             "day_number requires a date in the format YYYY-MM-DD",
	} {
		assert.Equal(t, &RuleError{Rule: "custom", Cause: expectedCause}, parseWithFacts(t, expression).Check(facts, form), expression)
	}
}
