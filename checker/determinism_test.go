package checker

import (
	"fmt"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMessageLiteralIsRefusedInANewPolicy(t *testing.T) {
	for _, expression := range []string{
		`google.protobuf.Any{type_url: 'type.googleapis.com/google.protobuf.Timestamp', value: b''}.getHours('Local') == 9`,
		`google.protobuf.Any{type_url: 'type.googleapis.com/google.protobuf.DoubleValue', value: b''} == 0`,
	} {
		document := []byte(strings.Replace(string(defaultDocument), `"payout_cents == 0"`, fmt.Sprintf("%q", expression), 1))
		_, err := ParsePolicy(document)
		require.ErrorContains(t, err, "message literal", expression)
		for _, parse := range []func([]byte) (*Policy, error){ParseAdoptedPolicy, ParsePolicyWithMessageLiterals} {
			_, err = parse(document)
			require.NoError(t, err, expression)
		}
	}
}

// These values decide which policies a committee adopts and which votes pass. A toolchain or library that changes
// one of them needs a new rules version.
func TestToolchainAndLibraryKeepTheReplicatedResults(t *testing.T) {
	require.Equal(t, "15.0.0", unicode.Version, `matches uses these tables for \p and (?i)`)
	compiler, err := newRuleCompiler(newVariableSet(nil), policyChecks{})
	require.NoError(t, err)
	for expression, expectedCost := range map[string]int{
		`payout_cents <= math.least(claimed_cents - coverage.deductible_cents, coverage.limit_cents)`: 7,
		`day_number(loss_date) - day_number(coverage.effective_from) > 30 ? true : payout_cents == 0`: 8,
		`claim_id.matches("^[A-Z]{3}-") && claim_id.contains("2027") || claim_id.startsWith("X")`:     123,
		`reason_codes.all(code, reason_codes.exists_one(other, other == code))`:                       2914,
		`reason_codes.all(index, code, index < 3 || code.endsWith("LOSS"))`:                           114,
		`sum(reason_codes.filter(code, code != "A").map(code, size(code))) < 99`:                      505,
		`coverage.type in ["auto", "home"] && {"auto": 1, "home": 2}[coverage.type] > 0`:              47,
		`claim_id + coverage.type < loss_date`:                                                        24,
	} {
		checked, err := checkExpression(compiler.environment, expression)
		require.NoError(t, err, expression)
		cost, err := estimateCost(compiler.environment, checked, compiler.variables)
		require.NoError(t, err, expression)
		assert.Equal(t, expectedCost, int(cost), expression)
	}
}
