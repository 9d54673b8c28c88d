package claim_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func parseWithFacts(facts string) (*claim.Claim, error) {
	return claim.Parse([]byte(`{"claim_id": "C1", "loss_date": "2027-01-03", "claimed_cents": 1, "narrative": "", "facts": ` + facts + `,
		"coverage": {"type": "auto", "limit_cents": 1, "deductible_cents": 0, "effective_from": "2026-06-01", "effective_to": "2027-05-31"}}`))
}

func TestDigestCoversDeclaredFactsButNotTheirLayout(t *testing.T) {
	computeDigest := func(declared string) claim.Digest {
		parsed, err := parseWithFacts(declared)
		require.NoError(t, err)
		reparsed, err := claim.Parse(parsed.Encode())
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)
		facts := parsed.GetFacts()
		return facts.ComputeDigest()
	}
	require.Equal(t, computeDigest(`{"a":[1],"b":"x"}`), computeDigest(`{ "b": "\u0078", "a": [ 1 ] }`))
	require.NotEqual(t, computeDigest(`{"a":1}`), computeDigest(`{"a":2}`))
	require.NotEqual(t, computeDigest(`{"a":1}`), computeDigest(`{}`))
	require.Equal(t, computeDigest(`null`), computeDigest(`{}`))
}

func TestInvalidDeclaredFactsAreRefused(t *testing.T) {
	for declared, expected := range map[string]string{
		`[]`:                     "facts: must be a JSON object",
		`{"a":1,"a":2}`:          "facts.a: is a duplicate key",
		`{"a":[1.5]}`:            "facts.a.0: must be an integer",
		`{"a":9007199254740993}`: "facts.a: must be an integer",
		`{"a":"` + strings.Repeat("x", claim.MaxDeclaredFactsBytes) + `"}`: "the limit is 8192",
	} {
		_, err := parseWithFacts(declared)
		require.ErrorContains(t, err, expected)
	}
	parsed, err := parseWithFacts(`{}`)
	require.NoError(t, err)
	parsed.DeclaredFacts = `{"a": 1}`
	require.ErrorContains(t, parsed.Validate(), "not canonical")
}
