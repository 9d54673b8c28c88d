package batch

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

func formatCSVLine(id, narrativeCell string) string {
	return id + ",2027-01-03,482500,home,2500000,50000,2026-06-01,2027-05-31," + narrativeCell + "\n"
}

func TestHeadingWithAUnitIsRefused(t *testing.T) {
	for _, heading := range []string{"Claimed cents ($)", "claimed_cents €", "£ claimed cents", "claimed_cents (%)"} {
		input := strings.Replace(csvHeader, "claimed_cents", heading, 1) + formatCSVRow("A")
		requirePrefixes(t, describeRows(input, ReadOptions{IgnoreUnknownColumns: true}), "fatal: row 1: column C (claimed_cents): heading")
	}
}

func TestClaimIDThatWasConvertedToANumberIsRefused(t *testing.T) {
	input := csvHeader
	for _, id := range []string{"9000123", "9000123.0", "9000123.00", "9.000123E6", "9000123.0~1", "2027.15", "12E45"} {
		input += formatCSVRow(id)
	}
	requirePrefixes(t, describeRows(input, ReadOptions{}), "row 2 9000123: <nil>", "row 3 9000123.0: column A", "row 4 9000123.00: column A",
		"row 5 9.000123E6: column A", "row 6 9000123.0~1: column A", "row 7 2027.15: column A", "row 8 12E45: column A")
}

func TestEachHeaderOfJoinedExportsAppliesToItsRows(t *testing.T) {
	swap := strings.NewReplacer("limit", "deductible", "deductible", "limit", "2500000,50000", "50000,2500000").Replace
	quotedHeader := strings.Replace(swap(csvHeader), "claim_id", `"claim_id"`, 1)
	for _, header := range []string{swap(csvHeader), "\ufeff" + swap(csvHeader), "\ufeff" + quotedHeader, "\n\ufeff" + quotedHeader, strings.ToUpper(swap(csvHeader))} {
		var claims []*claim.Claim
		for row, err := range ReadRows(strings.NewReader(csvHeader+formatCSVRow("A")+header+swap(formatCSVRow("B"))), ReadOptions{}) {
			require.NoError(t, errors.Join(err, row.Err))
			claims = append(claims, row.Claim)
		}
		require.Equal(t, []*claim.Claim{newClaim("A"), newClaim("B")}, claims)
	}
	for _, header := range []string{
		strings.Replace(csvHeader, "claimed_cents", "claimed_dollars", 1),
		"id,date,amount,type,deductible,limit,from,to,text\n",
	} {
		requirePrefixes(t, describeRows(csvHeader+formatCSVRow("A")+header+formatCSVRow("B"), ReadOptions{}), "row 2 A: <nil>", "fatal: row 3")
	}
}

func TestClaimsAboveTheHeaderAreNotSkipped(t *testing.T) {
	for _, row := range []string{formatCSVLine("A", "Hit"), formatCSVRow("A"), strings.ReplaceAll(formatCSVRow("A"), ",", ";")} {
		requirePrefixes(t, describeRows("Title\n"+row+csvHeader+formatCSVRow("B"), ReadOptions{}), "fatal: row 2 has the cells of a claim")
	}
	requirePrefixes(t, describeRows("Claims,from,2027-01-01,to,2027-01-31,page,1,of,2\n"+csvHeader+formatCSVRow("B"), ReadOptions{}), "row 3 B: <nil>")
}

func TestStrayQuotesDoNotMergeRows(t *testing.T) {
	for _, between := range []string{"", formatCSVLine("C", "Hit")} {
		input := csvHeader + formatCSVRow("A") + formatCSVLine("B", `"Big dent`) + between + formatCSVLine("D", `TV 55"`) + formatCSVRow("E")
		requirePrefixes(t, describeRows(input, ReadOptions{}), "row 2 A: <nil>", "fatal: row 3: column I (narrative): line 2 of the cell")
	}
	prose := formatCSVLine("A", "\"Lost:\nTV, radio, sofa, lamp, desk, rug, bed, 2 chairs, 1,200 books, on 2027-01-03\"")
	requirePrefixes(t, describeRows(csvHeader+prose, ReadOptions{}), "row 2 A: <nil>")
}

func TestFactColumnsAreTypedByThePolicy(t *testing.T) {
	options := ReadOptions{LoadPolicy: func() (*checker.Policy, error) {
		return checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte("{"), []byte(`{"facts": [
			{"name": "policy_number", "type": "string", "required": true}, {"name": "age", "type": "int"}, {"name": "filed", "type": "date"},
			{"name": "is_urgent", "type": "bool"}, {"name": "tags", "type": "string", "list": true}],`), 1))
	}}
	header := "Facts.Policy Number,facts.age,facts.filed,facts.is_urgent,facts.tags," + csvHeader
	var declared []claim.DeclaredFacts
	for row, err := range ReadRows(strings.NewReader(header+`007,-7,3 Jan 2027,TRUE,"[""a""]",`+formatCSVRow("A")+"8,,,,,"+formatCSVRow("B")), options) {
		require.NoError(t, errors.Join(err, row.Err))
		declared = append(declared, row.Claim.DeclaredFacts)
	}
	require.Equal(t, []claim.DeclaredFacts{`{"age":-7,"filed":"2027-01-03","is_urgent":true,"policy_number":"007","tags":["a"]}`, `{"policy_number":"8"}`}, declared)
	requirePrefixes(t, describeRows(header+",,,,,"+formatCSVRow("A")+"8,,,,a;b,"+formatCSVRow("B")+"8,,,,[1.5],"+formatCSVRow("C"), options),
		"row 2 A: column A (facts.policy_number): is empty", `row 3 B: column E (facts.tags): "a;b" is not JSON`, "row 4 C: facts.tags.0: must be an integer")
	requirePrefixes(t, describeRows("facts.color,"+csvHeader, options), `fatal: row 1: column A: "facts.color" is not a fact`)
}

func TestEachFactHasOneUnambiguousColumn(t *testing.T) {
	options := ReadOptions{LoadPolicy: func() (*checker.Policy, error) {
		return checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte("{"),
			[]byte(`{"facts": [{"name": "part_1_12", "type": "int"}, {"name": "part_11_2", "type": "int"}],`), 1))
	}}
	requirePrefixes(t, describeRows("facts.part_1_12,facts.part_1_12,"+csvHeader, options), "fatal: row 1: column B (facts.part_1_12) is a duplicate")
	requirePrefixes(t, describeRows("Facts.Part 112,"+csvHeader, options), `fatal: row 1: column A: "Facts.Part 112" matches 2 facts`)
	var declared []claim.DeclaredFacts
	for row, err := range ReadRows(strings.NewReader("facts.part_11_2,"+csvHeader+"7,"+formatCSVRow("A")), options) {
		require.NoError(t, errors.Join(err, row.Err))
		declared = append(declared, row.Claim.DeclaredFacts)
	}
	require.Equal(t, []claim.DeclaredFacts{`{"part_11_2":7}`}, declared)
}

func TestStrayQuotesInAnyColumnDoNotMergeRows(t *testing.T) {
	for narrativeIndex := range requiredFieldCount {
		var input strings.Builder
		for _, line := range []string{csvHeader, formatCSVLine("A", `"Big dent`), formatCSVLine("B", `TV 55"`)} {
			cells := strings.Split(strings.TrimSpace(line), ",")
			input.WriteString(strings.Join(slices.Insert(cells[:8:8], narrativeIndex, cells[8]), "\t") + "\n")
		}
		requirePrefixes(t, describeRows(input.String(), ReadOptions{}), "fatal: row 2: column "+formatColumnLetters(narrativeIndex))
	}
	requirePrefixes(t, describeRows(csvHeader+formatCSVLine("A", `"Big dent`)+formatCSVLine(`B"`, "Hit"), ReadOptions{}), "fatal: row 2")

	const furtherCells = ",2027-01-04,2027-01-05,1,2,3,4,5,6,7\n"
	wide := strings.TrimSpace(csvHeader) + ",a,b,c,d,e,f,g,h,i\n" + strings.TrimSpace(formatCSVRow("A")) + furtherCells
	requirePrefixes(t, describeRows(wide, ReadOptions{IgnoreUnknownColumns: true}), "row 2 A: <nil>")
}

func TestSurplusCellsAreRefusedIfOthersMayHaveShifted(t *testing.T) {
	const header = "claim_id,loss_date,coverage.type,coverage.effective_from,coverage.effective_to,narrative,claimed_cents,coverage.limit_cents,coverage.deductible_cents"
	for _, test := range []struct{ furtherHeadings, amounts, expected string }{
		{",branch", "482500,2500000,50,000,", "row 2 A: the row has 11 cells and the header has 10"},
		{"", "482500,250,000,", "row 2 A: the row has 10 cells and the header has 9"},
		{",branch", "482500,2500000,50000,,,", "row 2 A: <nil>"},
		{"", "482500,2500000,50000,", "row 2 A: <nil>"},
	} {
		input := header + test.furtherHeadings + "\nA,2027-01-03,auto,2026-06-01,2027-05-31,Hit," + test.amounts
		requirePrefixes(t, describeRows(input, ReadOptions{IgnoreUnknownColumns: true}), test.expected)
	}
	truncated := strings.TrimSpace(csvHeader) + ",branch\n" + formatCSVLine("A", "Hit, but on purpose,")
	requirePrefixes(t, describeRows(truncated, ReadOptions{IgnoreUnknownColumns: true}), "row 2 A: the row has 11 cells")
}

func loadBirthDatePolicy() (*checker.Policy, error) {
	return checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte("{"), []byte(`{"facts": [{"name": "birth_date", "type": "date"}],`), 1))
}

func TestFactHeadingMayHaveAnyPunctuation(t *testing.T) {
	for _, heading := range []string{"facts_birth_date", "Facts Birth Date", "factsBirthDate", "[facts].[birth_date]"} {
		var declared []claim.DeclaredFacts
		input := heading + ",Facts of the loss," + csvHeader + "1955-01-03,None," + formatCSVRow("A")
		for row, err := range ReadRows(strings.NewReader(input), ReadOptions{IgnoreUnknownColumns: true, LoadPolicy: loadBirthDatePolicy}) {
			require.NoError(t, errors.Join(err, row.Err))
			declared = append(declared, row.Claim.DeclaredFacts)
		}
		require.Equal(t, []claim.DeclaredFacts{`{"birth_date":"1955-01-03"}`}, declared, heading)
	}
}

func TestDateFactNeedsItsCentury(t *testing.T) {
	input := "facts.birth_date," + csvHeader + "1/3/55," + formatCSVRow("A") + "1/3/1955," + formatCSVRow("B")
	requirePrefixes(t, describeRows(input, ReadOptions{DateOrder: "mdy", LoadPolicy: loadBirthDatePolicy}),
		`row 2 A: column A (facts.birth_date): "1/3/55" has no century`, "row 3 B: <nil>")
}

func TestRowThatEndsBeforeItsLastHeadingIsRefused(t *testing.T) {
	options := ReadOptions{IgnoreUnknownColumns: true, LoadPolicy: loadBirthDatePolicy}
	for _, heading := range []string{"facts.birth_date", "attempt", "branch"} {
		lines := describeRows(strings.TrimSpace(csvHeader)+","+heading+"\n"+formatCSVLine("A", "A van hit the"), options)
		require.Len(t, lines, 1)
		require.Contains(t, lines[0], "is missing; the row has 9 cells and the header has 10")
	}
}

func TestProseWithDatesAndAmountsIsNoRow(t *testing.T) {
	const first, second = "On January 3, 2027, a pipe burst. Three plumbers quoted $1,200, $1,450, and $1,900.", "The adjuster visited on January 5, 2027, and confirmed the damage."
	for _, text := range []string{first + "\n" + second, "Report\n" + first + " " + second} {
		for narrativeIndex := range requiredFieldCount {
			headings, cells := strings.Split(strings.TrimSpace(csvHeader), ","), strings.Split(formatCSVLine("A", ""), ",")
			input := strings.Join(slices.Insert(headings[:8], narrativeIndex, "narrative"), ",") + "\n" + strings.Join(slices.Insert(cells[:8], narrativeIndex, `"`+text+`"`), ",")
			requirePrefixes(t, describeRows(input, ReadOptions{}), "row 2 A: <nil>")
		}
	}
}

func TestRowIsRefusedIfTheNextLineMayContinueItsLastCell(t *testing.T) {
	for _, remainder := range []string{"during a street race.\n", "\nat 90 km/h, in a race.\n", "and a 55\" TV.\n"} {
		lines := describeRows(csvHeader+formatCSVLine("A", "Hail")+formatCSVLine("B", "The car hit a wall")+remainder, ReadOptions{})
		requirePrefixes(t, lines[:2], "row 2 A: <nil>", "row 3 B: column I (narrative): may continue in the next line")
	}
}
