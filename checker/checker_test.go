package checker

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func newFacts() *claim.Facts {
	return &claim.Facts{Terms: claim.Terms{ID: "CLM-1", Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 482500, Coverage: claim.Coverage{
		Type: "auto", LimitCents: 2500000, DeductibleCents: 50000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31",
	}}}
}

func newForm(verdict claim.Verdict, payoutCents int64, codes ...string) claim.Form {
	return claim.Form{Verdict: verdict, PayoutCents: payoutCents, ReasonCodes: codes}
}

func parseEdited(old, replacement string) (*Policy, error) {
	return ParsePolicy([]byte(strings.Replace(string(defaultDocument), old, replacement, 1)))
}

func parseWithRule(expression string) (*Policy, error) {
	return parseEdited(`"rules": [`, fmt.Sprintf(`"rules": [{"name": "custom", "expression": %q},`, expression))
}

func TestCheckNamesTheViolation(t *testing.T) {
	require.NoError(t, GetDefaultPolicy().Check(newFacts(), newForm(claim.Approve, 432500, "COVERED_LOSS", "DEPRECIATION_APPLIED")))
	for _, test := range []struct {
		form     claim.Form
		expected string
	}{
		{newForm(claim.Approve, 432501, "COVERED_LOSS"), "payout_within_coverage"},
		{newForm(claim.Deny, 1, "SUSPECTED_FRAUD"), "denial_pays_nothing"},
		{newForm(claim.Approve, -1, "COVERED_LOSS"), "payout_cents"},
		{newForm(claim.Approve, math.MaxInt64, "COVERED_LOSS"), "payout_cents"},
		{newForm(claim.Approve, 1), "reason_codes"},
		{newForm(claim.Approve, 1, make([]string, claim.MaxReasonCodes+1)...), "reason_codes"},
		{newForm(claim.Approve, 1, "COVERED"), "not a material code"},
		{newForm(claim.Approve, 1, "covered_loss"), "not a material code"},
		{newForm(claim.Approve, 1, "COVERED_LOSS", "DOCUMENTS_REVIEWED"), "not a material code"},
		{newForm(claim.Approve, 1, "COVERED_LOSS", "COVERED_LOSS"), "duplicate"},
		{newForm(claim.Approve, 1, "DEPRECIATION_APPLIED", "COVERED_LOSS"), "out of order"},
		{newForm(claim.Approve, 1, "SUSPECTED_FRAUD"), "does not apply"},
		{newForm(claim.Approve, 1, "LIMIT_APPLIED"), "requirement of reason code LIMIT_APPLIED"},
		{newForm(claim.NoVerdict, 0, "COVERED_LOSS"), "verdict"},
		{newForm(3, 0, "COVERED_LOSS"), "verdict"},
	} {
		require.ErrorContains(t, GetDefaultPolicy().Check(newFacts(), test.form), test.expected)
	}
	require.Error(t, GetDefaultPolicy().CheckVerdict(newFacts(), claim.NoVerdict))
}

// Small amounts and the dates around the coverage period reach every boundary.
func TestDefaultPolicyMatchesDirectImplementation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	dates := []string{"2026-05-31", "2026-06-01", "2027-01-03", "2027-05-31", "2027-06-01"}
	codes := []string{"COVERED_LOSS", "LIMIT_APPLIED", "OUTSIDE_COVERAGE_PERIOD", "BELOW_DEDUCTIBLE", "SUSPECTED_FRAUD"}
	acceptedCodes := make(map[string]bool)
	for range 20_000 {
		facts, dateIndex, code := newFacts(), random.IntN(len(dates)), codes[random.IntN(len(codes))]
		facts.LossDate, facts.ClaimedCents = dates[dateIndex], random.Int64N(6)
		facts.Coverage.LimitCents, facts.Coverage.DeductibleCents = random.Int64N(6), random.Int64N(4)
		form := newForm(claim.Verdict(1+random.IntN(2)), random.Int64N(4), code)

		isCovered := dateIndex > 0 && dateIndex < len(dates)-1
		maxPayout := min(facts.ClaimedCents, facts.Coverage.LimitCents) - facts.Coverage.DeductibleCents
		isApproval := form.Verdict == claim.Approve && isCovered && form.PayoutCents > 0 && form.PayoutCents <= maxPayout
		isDenial := form.Verdict == claim.Deny && form.PayoutCents == 0
		expected := map[string]bool{
			"COVERED_LOSS":            isApproval,
			"LIMIT_APPLIED":           isApproval && facts.ClaimedCents > facts.Coverage.LimitCents,
			"OUTSIDE_COVERAGE_PERIOD": isDenial && !isCovered,
			"BELOW_DEDUCTIBLE":        isDenial && maxPayout <= 0,
			"SUSPECTED_FRAUD":         isDenial,
		}[code]
		require.Equal(t, expected, GetDefaultPolicy().Check(facts, form) == nil, "%+v %+v", facts.Terms, form)
		require.Equal(t, isCovered || form.Verdict == claim.Deny, GetDefaultPolicy().CheckVerdict(facts, form.Verdict) == nil)
		if expected {
			acceptedCodes[code] = true
		}
	}
	require.Len(t, acceptedCodes, len(codes))
}

func TestCustomRules(t *testing.T) {
	for _, test := range []struct {
		expression                string
		passesForm, passesVerdict bool
	}{
		{`coverage.type != "auto" || payout_cents <= 100`, false, true},
		{`"DEPRECIATION_APPLIED" in reason_codes`, false, true},
		{`reason_codes.all(code, code.startsWith("COVERED"))`, true, true},
		{`day_number(loss_date) - day_number(coverage.effective_from) == 216`, true, true},
		{`verdict == "approve" && attempt == 1 && claim_id.matches("^CLM-[0-9]+$")`, true, true},
		{`reason_codes.filter(code, code != "A").map(code, size(code)) == [12]`, true, true},
		{`coverage.type in ["home", "renters"]`, false, false},
		{`payout_cents <= {"auto": 1000, "home": 10}[coverage.type]`, true, true},
		// Runtime errors: division by zero, overflow, a missing key and an invalid date.
		{`claimed_cents / (attempt - 1) > 0`, false, false},
		{`claimed_cents * 9223372036854775807 != 0`, false, false},
		{`{"home": 1}[coverage.type] == 1`, false, false},
		{`day_number(claim_id) > 0`, false, false},
	} {
		policy, err := parseWithRule(test.expression)
		require.NoError(t, err, test.expression)
		require.Equal(t, test.passesForm, policy.Check(newFacts(), newForm(claim.Approve, 1000, "COVERED_LOSS")) == nil, test.expression)
		require.Equal(t, test.passesVerdict, policy.CheckVerdict(newFacts(), claim.Approve) == nil, test.expression)
	}
}

func TestUnboundedOrNondeterministicRulesAreRejected(t *testing.T) {
	for expression, expected := range map[string]string{
		`narrative == ""`:                   "undeclared reference",
		`payout_cents`:                      "type bool",
		`payout_cents >`:                    "column",
		`double(payout_cents) < 1.5`:        "double",
		`{"a": 1, "b": 2}.all(k, k != "")`:  "not a list",
		`dyn({"a": 1}).all(k, k != "")`:     "not a list",
		`timestamp(0).getHours("CET") == 1`: "timestamp",
		`reason_codes.all(a, reason_codes.all(b, reason_codes.all(c, a + b != c)))`:     "cost",
		`[claim_id]` + strings.Repeat(`.map(x, x + x + x + x)`, 7) + `.size() == 1`:     "cost",
		`[[1]]` + strings.Repeat(`.map(x, [x, x, x, x])`, 7) + `.all(y, y == y)`:        "elements",
		`[dyn([1])]` + strings.Repeat(`.map(x, dyn([x, x, x]))`, 7) + `.all(y, y == y)`: "elements",
		`[1]` + strings.Repeat(`.map(x, {x: x})`, 60) + `.size() == 1`:                  "comprehensions",
		strings.Repeat(`true && `, 300) + `true`:                                        "size",
	} {
		_, err := parseWithRule(expression)
		require.ErrorContains(t, err, expected, expression)
		require.ErrorContains(t, err, "rules[0] (custom)")
	}
}

func TestParsePolicyNamesTheInvalidKey(t *testing.T) {
	for _, test := range [][3]string{
		{`"version": 1`, `"version": 2`, "version"},
		{`"max_attempts": 3`, `"max_attempts": 0`, "max_attempts"},
		{`"max_attempts": 3`, `"max_attempts": "3"`, `"/max_attempts"`},
		{`"max_attempts": 3`, `"Max_Attempts": 3`, `unknown key "/Max_Attempts"`},
		{`"max_attempts": 3`, `"version": 1`, `duplicate key "/version"`},
		{`"basis_points": 200`, `"basis_points": 1001`, "tolerance.basis_points"},
		{`"minimum_cents": 100`, `"minimum_cents": -1`, "tolerance.minimum_cents"},
		{`"tiers": []`, `"tiers": [{"above_cents": 5, "supporters": 11}, {"above_cents": 9, "supporters": 10}]`, "tiers[1].supporters"},
		{`"tiers": []`, `"tiers": [{"above_cents": 5, "supporters": 10}, {"above_cents": 5, "supporters": 11}]`, "tiers[1].above_cents"},
		{`denial_pays_nothing`, `payout_within_coverage`, "rules[2].name"},
		{`"COVERED",`, `"LIMIT_APPLIED",`, "LIMIT_APPLIED is a duplicate"},
		{`"COVERED",`, `"covered",`, "codes[0]"},
		{`"informational": true`, `"informational": true, "requires": "true"`, "informational"},
		{`"claimed_cents > coverage.limit_cents"`, `"claimed > 1"`, "(LIMIT_APPLIED): requires"},
		{`{`, `{` + strings.Repeat(" ", MaxPolicyBytes), "limit"},
	} {
		_, err := parseEdited(test[0], test[1])
		require.ErrorContains(t, err, test[2])
	}
}

func TestDigestIgnoresLayoutOnly(t *testing.T) {
	original := GetDefaultPolicy()
	require.Equal(t, claim.Digest(sha256.Sum256(original.GetDocument())), original.GetDigest())
	reparsed, err := ParsePolicy(original.GetDocument())
	require.NoError(t, err)
	require.Equal(t, original.GetDigest(), reparsed.GetDigest())

	withoutTiers, err := parseEdited(`"tiers": [],`, "")
	require.NoError(t, err)
	require.Equal(t, original.GetDigest(), withoutTiers.GetDigest())

	tiered, err := parseEdited(`"tiers": []`, `"tiers": [{"above_cents": 1000000, "supporters": 11}]`)
	require.NoError(t, err)
	require.Equal(t, []Tier{{AboveCents: 1000000, Supporters: 11}}, tiered.GetTiers())
	require.NotEqual(t, original.GetDigest(), tiered.GetDigest())
}

func TestWindowWidth(t *testing.T) {
	for lowestCents, expected := range map[int64]int64{math.MinInt64: 100, 0: 100, 5049: 100, 5050: 101, 432500: 8650, math.MaxInt64: claim.MaxCents / 50} {
		require.Equal(t, expected, GetDefaultPolicy().GetWindowWidth(lowestCents))
	}
}

func BenchmarkCheck(b *testing.B) {
	policy, facts, form := GetDefaultPolicy(), newFacts(), newForm(claim.Approve, 432500, "COVERED_LOSS", "DEPRECIATION_APPLIED")
	for b.Loop() {
		if err := policy.Check(facts, form); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkParsePolicy(b *testing.B) {
	for b.Loop() {
		if _, err := ParsePolicy(defaultDocument); err != nil {
			b.Fatal(err)
		}
	}
}

func TestCheckPayoutEqualsCheckAfterAValidForm(t *testing.T) {
	customRule, err := parseWithRule(`reason_codes.exists(code, code == "PARTIAL_COVERAGE") || payout_cents % 7 != 0`)
	require.NoError(t, err)
	customRequirement, err := parseEdited(`"claimed_cents > coverage.limit_cents"`, `"[1].all(index, .payout_cents < 1000)"`)
	require.NoError(t, err)
	for policy, code := range map[*Policy]string{GetDefaultPolicy(): "COVERED_LOSS", customRule: "COVERED_LOSS", customRequirement: "LIMIT_APPLIED"} {
		require.NoError(t, policy.Check(newFacts(), newForm(claim.Approve, 1, code)))
		for _, payoutCents := range []int64{-1, 0, 2, 7, 999, 1000, 432500, 432501, math.MaxInt64} {
			form := newForm(claim.Approve, payoutCents, code)
			require.Equal(t, policy.Check(newFacts(), form), policy.CheckPayout(newFacts(), form), "payout_cents %d", payoutCents)
		}
	}
}

func TestPolicyErrorsNameTheLine(t *testing.T) {
	for _, test := range [][3]string{
		{`"max_attempts": 3`, `"max_attempts": 0`, "line 3: max_attempts"},
		{`"max_attempts": 3`, `"max_attempts": 3,`, "line 3: invalid JSON"},
		{`"basis_points"`, `"points"`, "line 4: unknown key"},
		{`"tiers": []`, `"answer_window_ms": 8`, "line 5: answer_window_ms"},
		{`"tiers": []`, `"facts": [{"name": "a", "type": "float"}]`, "line 5: facts[0].type"},
		{`payout_cents == 0`, `payout == 0`, "line 7: rules[0] (denial_pays_nothing)"},
	} {
		_, err := parseEdited(test[0], test[1])
		require.ErrorContains(t, err, test[2])
	}
	marked, err := parseEdited("{", "\ufeff{")
	require.NoError(t, err)
	require.Equal(t, GetDefaultPolicy().GetDigest(), marked.GetDigest())
}
