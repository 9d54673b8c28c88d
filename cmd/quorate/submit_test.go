package main

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

func TestSubmitCompletesACorrectedFileInOrder(t *testing.T) {
	running := testcluster.Start(t, testcluster.Options{})
	t.Setenv("QUORATE_TOKEN", running.Token)
	verifier, err := verify.New(running.Config)
	require.NoError(t, err)
	submitInput := func(input string) (decisions []claim.Decision, diagnostics string, err error) {
		var standardOutput, standardError strings.Builder
		root := newRootCommand()
		root.SetArgs([]string{"submit", "-", "--gateway", running.GatewayURL})
		root.SetIn(strings.NewReader(input))
		root.SetOut(&standardOutput)
		root.SetErr(&standardError)
		err = root.ExecuteContext(t.Context())
		for line := range strings.Lines(standardOutput.String()) {
			var result verify.Result
			require.NoError(t, json.Unmarshal([]byte(line), &result))
			require.NoError(t, verifier.VerifyResult(&result))
			decisions = append(decisions, result.Decision)
		}
		return decisions, standardError.String(), err
	}

	const terms = ";auto;2500000;50000;2026-06-01;2027-05-31;\"Rear-ended;\r\nbumper replaced.\"\r\n"
	const input = "\ufeffJanuary claims\r\n" +
		"Claim ID;Loss Date;Claimed Cents;Coverage Type;Coverage Limit Cents;Coverage Deductible Cents;Coverage Effective From;Coverage Effective To;Narrative\r\n" +
		"A;2027-01-03;400000" + terms + "A~1;03.01.2027;410000" + terms + "A~2;2027-01-03;420000" + terms + "B;2027-01-03;90000" + terms
	first, diagnostics, err := submitInput(input)
	require.EqualError(t, err, "2 of 4 rows failed")
	require.Contains(t, diagnostics, `row 4 (A~1): column B (loss_date): "03.01.2027" is ambiguous`)
	require.Contains(t, diagnostics, "row 5 (A~2): skipped")

	corrected := strings.Replace(input, "03.01.2027", "2027-01-03", 1)
	second, _, err := submitInput(corrected)
	require.NoError(t, err)
	require.Len(t, second, 4)
	require.Equal(t, first, []claim.Decision{second[0], second[3]})
	for index, id := range []string{"A", "A~1", "A~2"} {
		require.Equal(t, id, second[index].ClaimID)
		require.EqualValues(t, index+1, second[index].Sequence)
	}

	third, diagnostics, err := submitInput(strings.Replace(corrected, "90000", "90001", 1))
	require.EqualError(t, err, "1 of 4 rows failed")
	require.Contains(t, diagnostics, "row 6 (B): content_conflict")
	require.Equal(t, second[:3], third)
}
