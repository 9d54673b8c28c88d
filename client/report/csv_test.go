package report

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

func TestTextStaysTextInASpreadsheet(t *testing.T) {
	for _, text := range []string{
		"=1+1", "+1", "-1", "@SUM(A1)", " =1", "'quoted", "00123", "1E5", "12345678901234567890", "2027-01-03", "1-2", "MAR-1", "Mar-1-2027", "sept.27",
		"TRUE", "WAHR", "USD100", "R1.50", "EUR-12345", "EUR-1.50000", "＝1", "#N/A", "kr-100", "XI-2027", "vrai", "auto=1", "a1",
	} {
		require.Equal(t, "'"+text, escapeCell(text))
	}
	for _, text := range []string{"", "CLM-2027-000123", "CLM-2027-000123~1", "oidc.ada@example.com", "claims-system", "PL-1", "CLM-42", "auto", "home owner", "gpt-4o", "MAR-2027-000123"} {
		require.Equal(t, text, escapeCell(text))
	}
	require.Equal(t, "'auto;'=1\t'=2\n'=3", escapeCell("auto;=1\t=2\n=3"))
}

func TestClaimCSV(t *testing.T) {
	var output bytes.Buffer
	table := NewClaimCSVWriter(&output, true, time.FixedZone("", -6*60*60))
	require.NoError(t, table.WriteRows(nil))
	require.NoError(t, table.WriteRows([]Claim{
		{Time: startTime, ClaimID: "007", Attempt: 10, Outcome: "semantic_commit", Verdict: claim.Approve, PayoutCents: new(int64(105)), CoverageType: `=a,"b"`, MissingReplicas: []int{3, 10}},
		{ClaimID: "CLM-2027-000123", Outcome: OutcomeResolution, Action: record.KeepTotal, PaymentCents: new(int64(-5))},
	}))
	lines := strings.Split(output.String(), "\r\n")
	require.True(t, strings.HasPrefix(lines[0], "\uFEFFtime,claim_id,"))
	require.Equal(t, []string{
		`2027-02-28T18:00:00.000-06:00,'007,10,semantic_commit,,approve,,1.05,0.00,"'=a,""b""",,,[3 10],,,0,0,true,,`, ",CLM-2027-000123,,resolution,,,,,0.00,,,,,,,0,0,true,keep,-0.05", "",
	}, lines[1:])
	require.Equal(t, "-0.05", formatDollars(-5))
}
