package batch

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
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
	for _, suffix := range []string{"", "\nand discharged.", ", at home, and discharged.", ", $960", ", in all, $1,960"} {
		narrative := "Treated on\n" + strings.Repeat("1/4/2027, ", 8) + "1/5/2027" + suffix
		row := readRowWithNarrative(t, `"`+narrative+`"`)
		require.NoError(t, row.Err)
		require.Equal(t, narrative, row.Claim.Narrative)
	}
}

func TestUnquotedLineBreakNeverYieldsAPartialNarrative(t *testing.T) {
	lines := []string{
		"Rear-ended.", "Rear-ended,", "Rear-ended, at a red light", "1/5/2027 10:32 AM:", `"I was hit"`, `"I was hit, hard"`, "\"I was hit\nhard\"", `A 55" TV`,
		"The estimate is $4,825", "Seen on Tuesday, 1/15/2027", "It is forged.,,,,,,,,", ",,,,,,It is forged.",
		"The shop billed bumper, trunk, lamps, sensors, paint, and labor, $4,825 in all, but the invoice is forged.",
		"Treated on " + strings.Repeat("1/4/2027, ", 8) + "and 1/5/2027.", "Invoices " + strings.Repeat("46390, ", 8) + "and more",
	}
	for narrativeIndex := range requiredFieldCount {
		for _, layout := range []string{"%s\n", "%s,\n", ",%s\n", "%s,branch\n", "branch,%s\n"} {
			formatLine := func(template, narrative string) string {
				return fmt.Sprintf(layout, strings.Join(slices.Insert(strings.Split(template, ",")[:8], narrativeIndex, narrative), ","))
			}
			for _, line := range lines {
				for _, narrative := range []string{line + "\nIt is forged.", "It is forged.\n" + line, line + "\n" + line} {
					input := formatLine(csvHeader, "narrative") + formatLine(formatCSVLine("A", ""), narrative)
					for _, description := range describeRows(input, ReadOptions{IgnoreUnknownColumns: true}) {
						require.NotContains(t, description, "<nil>", input)
					}
				}
			}
			input := formatLine(csvHeader, "narrative") + formatLine(formatCSVLine("A", ""), lines[0])
			requirePrefixes(t, describeRows(input, ReadOptions{IgnoreUnknownColumns: true}), "row 2 A: <nil>")
		}
	}
}

// The input is also a file of two rows, the second with an empty narrative, whose first row must proceed.
func TestUnquotedLineWithTheCellsOfARowDoesNotCutANarrative(t *testing.T) {
	row := readRowWithNarrative(t, "Rear-ended. This invoice is forged:\n"+strings.TrimSpace(formatCSVLine("INV-7", "")))
	knownissue.ExpectFailure(t, "line-break-check-has-gaps.md", func(t testing.TB) { require.Error(t, row.Err) })
}

func TestInvalidRowDoesNotFailItsNeighbors(t *testing.T) {
	const header = "coverage.type,claim_id,loss_date,claimed_cents,coverage.limit_cents,coverage.deductible_cents,coverage.effective_from,coverage.effective_to,narrative\n"
	const values = ",2027-01-03,482500,2500000,50000,2026-06-01,2027-05-31,"
	for _, invalidRow := range []string{`55" TV,B` + values + "Hail", "home, auto,B" + values + "Hail", "home,B" + values, "home,B,today,$48.25,1,1,unknown,2027-05-31,Hail"} {
		lines := describeRows("branch,"+header+",home,A"+values+"Hail\n,"+invalidRow+"\n,home,C"+values+"Hail\n", ReadOptions{IgnoreUnknownColumns: true})
		requirePrefixes(t, lines, "row 2 A: <nil>", "row 3", "row 4 C: <nil>")
		require.NotContains(t, lines[1], "<nil>")
	}
}

func TestQuotedListOfInvoiceNumbersIsNoEnclosedClaim(t *testing.T) {
	require.NoError(t, readRowWithNarrative(t, "\"Flood.\nInvoices "+strings.Repeat("20264170, ", 8)+`and 20264171"`).Err)
}

func TestLineThatJoinsARowToAnotherRowOrAHeaderStopsTheRun(t *testing.T) {
	for _, narrativeCell := range []string{"Hail.", `"Hail, at night."`} {
		for _, joinedLine := range []string{"row," + csvHeader, "2," + formatCSVLine("B", narrativeCell)} {
			input := "row," + csvHeader + "1," + strings.TrimSpace(formatCSVLine("A", narrativeCell)) + joinedLine + "3," + formatCSVRow("B~1")
			requirePrefixes(t, describeRows(input, ReadOptions{IgnoreUnknownColumns: true}), "fatal: row 2 continues with another row or a header")
		}
	}
}

func TestRowWhoseNumbersLookLikeDatesIsNotHidden(t *testing.T) {
	const hiddenRow = "20270124,2027-01-03,19500000,home,20000000,100000,2026-06-01,2027-05-31,Flood"
	requirePrefixes(t, describeRows(hiddenRow+"\n"+csvHeader+formatCSVRow("B"), ReadOptions{}), "fatal: row 1 has the cells of a claim")
	requirePrefixes(t, describeRows(csvHeader+formatCSVLine("A", `"Hail.`)+hiddenRow+"\"\n", ReadOptions{}), "fatal: row 2: column I (narrative): line 2 of the cell")
}

func TestRowInAnyAcceptedNotationIsNotHidden(t *testing.T) {
	dates := []string{"13. 01. 2027", "13. Jan 2027", "2027. 1. 13.", "Jan-13-2027", `"Jan. 13, 2027"`, `"13 January, 2027"`, `"Jan 13, 2027, 1:05 PM"`, `"2027-01-13"`}
	for _, date := range dates {
		for _, amount := range []string{"2500000", `"2.500.000"`, `"2 500 000"`, `"2,500,000"`} {
			row := strings.Join([]string{"2027-01-0001", date, amount, "home", amount, "0", date, date, "Flood"}, ",") + "\n"
			requirePrefixes(t, describeRows(csvHeader+row, ReadOptions{}), "row 2 2027-01-0001: <nil>")
			requirePrefixes(t, describeRows(row+csvHeader+formatCSVRow("B"), ReadOptions{}), "fatal: row 1 has the cells of a claim")
			requirePrefixes(t, describeRows(csvHeader+strings.TrimSpace(row)+row, ReadOptions{}), "fatal: row 2 continues with another row")
		}
	}
}
