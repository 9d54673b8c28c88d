package claim_test

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

const validClaim = `{"claim_id":"CLM-1","attempt":1,"loss_date":"2027-01-03","claimed_cents":482500,` +
	`"coverage":{"type":"auto","limit_cents":2500000,"deductible_cents":50000,"effective_from":"2026-06-01","effective_to":"2027-05-31"},` +
	`"narrative":"Rear-ended."}`

func parseClaim(t testing.TB, document string) *claim.Claim {
	t.Helper()
	parsed, err := claim.Parse([]byte(document))
	require.NoError(t, err)
	return parsed
}

func computeDigest(c *claim.Claim) claim.Digest {
	facts := c.GetFacts()
	return facts.ComputeDigest()
}

func TestParseReadsEveryField(t *testing.T) {
	expected := &claim.Claim{
		Terms: claim.Terms{ID: "CLM-1", Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 482500, Coverage: claim.Coverage{
			Type: "auto", LimitCents: 2500000, DeductibleCents: 50000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31",
		}},
		Narrative: "Rear-ended.",
	}
	require.Equal(t, expected, parseClaim(t, validClaim))
	require.Equal(t, expected, parseClaim(t, strings.Replace(validClaim, `"attempt":1,`, "\n ", 1)))
	marshaled, err := json.Marshal(expected)
	require.NoError(t, err)
	require.Equal(t, validClaim, string(marshaled))
}

func TestParseNamesTheInvalidField(t *testing.T) {
	for _, test := range []struct{ old, replacement, field, problem string }{
		{`"attempt":1`, `"claim_id":"B"`, "claim_id", "duplicate"},
		{`"type":"auto"`, `"type":"auto","\u0074ype":"home"`, "coverage.type", "duplicate"},
		{`"attempt"`, `"Attempt"`, "Attempt", "unknown"},
		{`"type"`, `"kind\n"`, `coverage.kind\n`, "unknown"},
		{`"attempt":1`, `"attempt":0`, "attempt", "between 1"},
		{`482500`, `-1`, "claimed_cents", "between 0"},
		{`482500`, `10000000000001`, "claimed_cents", "between 0"},
		{`482500`, `9223372036854775808`, "claimed_cents", "overflows"},
		{`482500`, `4825.5`, "claimed_cents", "integer"},
		{`482500`, `"482500"`, "claimed_cents", "integer"},
		{`482500`, `null`, "claimed_cents", "required"},
		{`"deductible_cents":50000,`, ``, "coverage.deductible_cents", "required"},
		{`,"narrative":"Rear-ended."`, ``, "narrative", "required"},
		{`2027-01-03`, `2027-02-29`, "loss_date", "calendar date"},
		{`2027-01-03`, `2027-1-3`, "loss_date", "calendar date"},
		{`2027-01-03`, `0000-01-03`, "loss_date", "calendar date"},
		{`2027-05-31`, `2026-05-31`, "coverage.effective_to", "precedes"},
		{`"auto"`, `""`, "coverage.type", "1 to 64"},
		{`"auto"`, `7`, "coverage.type", "string"},
		{`CLM-1`, `-CLM`, "claim_id", "start"},
		{`CLM-1`, `A~1~2`, "claim_id", "at most one"},
		{`CLM-1`, `A/B`, "claim_id", "contains"},
		{`CLM-1`, strings.Repeat("A", 129), "claim_id", "1 to 128"},
		{`Rear`, "\xff", "narrative", "UTF-8"},
		{`Rear`, `\ud800`, "narrative", "UTF-8"},
		{`ended."}`, ``, "narrative", "truncated"},
		{`ended."}`, `"}{}`, "claim", "invalid JSON"},
		{validClaim, ``, "claim", "empty"},
		{validClaim, `[]`, "claim", "object"},
	} {
		_, err := claim.Parse([]byte(strings.Replace(validClaim, test.old, test.replacement, 1)))
		invalid, ok := errors.AsType[*claim.FieldError](err)
		require.True(t, ok, "%s: %v", test.replacement, err)
		require.Equal(t, test.field, invalid.Field, test.replacement)
		require.Contains(t, invalid.Problem, test.problem, test.replacement)
	}
}

func TestSizeLimitIsExactForParseAndValidate(t *testing.T) {
	subject := parseClaim(t, validClaim)
	subject.Narrative += strings.Repeat("<", claim.MaxBytes-len(subject.Encode()))
	require.NoError(t, subject.Validate())
	require.Equal(t, subject, parseClaim(t, string(subject.Encode())))

	subject.Narrative += "x"
	require.ErrorIs(t, subject.Validate(), claim.ErrTooLarge)
	_, err := claim.Parse(subject.Encode())
	require.ErrorIs(t, err, claim.ErrTooLarge)

	subject.Narrative = strings.Repeat("\x01", claim.MaxBytes/6)
	require.ErrorIs(t, subject.Validate(), claim.ErrTooLarge)
}

func TestDigestCoversEveryField(t *testing.T) {
	seen := map[claim.Digest]bool{computeDigest(parseClaim(t, validClaim)): true}
	for _, edit := range [][2]string{
		{"CLM-1", "CLM-2"}, {`"attempt":1`, `"attempt":2`}, {"01-03", "01-04"}, {"482500", "482501"}, {"auto", "home"},
		{"2500000", "2500001"}, {":50000", ":50001"}, {"06-01", "06-02"}, {"05-31", "05-30"}, {"Rear", "rear"},
	} {
		digest := computeDigest(parseClaim(t, strings.Replace(validClaim, edit[0], edit[1], 1)))
		require.False(t, seen[digest], edit)
		seen[digest] = true
	}
}

// The digests are in stored certificates, so their byte layout must not change.
func TestDigestLayout(t *testing.T) {
	const zeros = "\x00\x00\x00\x00\x00"
	narrativeDigest := sha256.Sum256([]byte("Rear-ended."))
	expected := sha256.Sum256([]byte("quorate/claim/v1\x00" + zeros + "\x00\x00\x05CLM-1" + zeros + "\x00\x00\x01" +
		zeros + "\x00\x00\x0a2027-01-03" + zeros + "\x07\x5c\xc4" + zeros + "\x00\x00\x04auto" + zeros + "\x26\x25\xa0" + zeros + "\x00\xc3\x50" +
		zeros + "\x00\x00\x0a2026-06-01" + zeros + "\x00\x00\x0a2027-05-31" + string(narrativeDigest[:])))
	require.Equal(t, claim.Digest(expected), computeDigest(parseClaim(t, validClaim)))

	expectedSubject := sha256.Sum256([]byte("quorate/subject/v1\x00" + string(expected[:]) + zeros + "\x00\x00\x02" + string(narrativeDigest[:])))
	require.Equal(t, claim.Digest(expectedSubject), claim.ComputeSubject(expected, 2, narrativeDigest))
}

func TestDecisionJSONDistinguishesZeroPayoutFromNoPayout(t *testing.T) {
	for _, decision := range []claim.Decision{
		{Outcome: claim.SemanticCommit, Verdict: claim.Deny, PayoutCents: new(int64(0)), ClaimDigest: claim.Digest{0xab}},
		{Outcome: claim.VerdictCommit, Verdict: claim.Approve},
		{Outcome: claim.Abort, AbortReason: claim.Expired},
	} {
		data, err := json.Marshal(decision)
		require.NoError(t, err)
		require.Equal(t, decision.Outcome == claim.SemanticCommit, strings.Contains(string(data), `"payout_cents":0`))
		require.Equal(t, decision.IsCommit(), strings.Contains(string(data), `"verdict":`))
		var decoded claim.Decision
		require.NoError(t, json.Unmarshal(data, &decoded))
		require.Equal(t, decision, decoded)
	}
	require.Error(t, new(claim.Digest).UnmarshalText([]byte(strings.Repeat("AB", 32))))
	require.Error(t, new(claim.Verdict).UnmarshalText([]byte("Approve")))
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validClaim))
	f.Add([]byte(strings.Replace(validClaim, "Rear", `\u2028\b\u0000\ud83d\ude00<`, 1)))
	f.Add([]byte(`{"coverage":null,"claim_id":"A~"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := claim.Parse(data)
		if err != nil {
			_, isFieldError := errors.AsType[*claim.FieldError](err)
			require.True(t, isFieldError || errors.Is(err, claim.ErrTooLarge))
			return
		}
		require.NoError(t, parsed.Validate())
		require.LessOrEqual(t, len(parsed.Encode()), len(data))
		require.Equal(t, parsed, parseClaim(t, string(parsed.Encode())))
	})
}

func BenchmarkParseAndDigest(b *testing.B) {
	data := []byte(strings.Replace(validClaim, "Rear-ended.", strings.Repeat("Rear-ended", 100), 1))
	for b.Loop() {
		parsed, _ := claim.Parse(data)
		computeDigest(parsed)
	}
}
