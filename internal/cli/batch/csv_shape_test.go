package batch

import (
	"bufio"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readRowWithNarrative reads the first row of a file that has narrativeCell, as written, in its last column.
func readRowWithNarrative(t *testing.T, narrativeCell string) Row {
	t.Helper()
	text := "claim_id,loss_date,claimed_cents,coverage.type,coverage.limit_cents,coverage.deductible_cents," +
		"coverage.effective_from,coverage.effective_to,narrative\n" +
		"CLM-1,2027-01-03,482500,auto,2500000,50000,2026-06-01,2027-05-31," + narrativeCell + "\n"
	readRow, err := newCSVReader(bufio.NewReader(strings.NewReader(text)), ReadOptions{})
	require.NoError(t, err)
	row, err := readRow()
	require.NoError(t, err)
	return row
}

func TestUnquotedLineWithDatesFailsTheRowAboveIt(t *testing.T) {
	for _, line := range []string{"2027-01-05", "Update,2027-01-05", "2027-01-05, 2027-01-06", "Seen on, or before,2027-01-05"} {
		row := readRowWithNarrative(t, "Rear-ended.\n"+line+"\nThe invoice is forged.")
		require.ErrorContains(t, row.Err, "may continue in the next line", line)
		require.Nil(t, row.Claim, line)
	}
}

func TestQuotedListOfDatesIsNoEnclosedClaim(t *testing.T) {
	for _, suffix := range []string{"", "\nand discharged."} {
		narrative := "Treated on\n" + strings.Repeat("1/4/2027, ", 8) + "1/5/2027" + suffix
		row := readRowWithNarrative(t, `"`+narrative+`"`)
		require.NoError(t, row.Err)
		require.Equal(t, narrative, row.Claim.Narrative)
	}
}
