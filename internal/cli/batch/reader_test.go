package batch

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/lorvane/quorate/claim"
)

const (
	csvHeader = "claim_id,loss_date,claimed_cents,coverage.type,coverage.limit_cents,coverage.deductible_cents,coverage.effective_from,coverage.effective_to,narrative\n"
	narrative = "Café \"roof\"\nleak"
)

func newClaim(id string) *claim.Claim {
	return &claim.Claim{Narrative: narrative, Terms: claim.Terms{ID: id, Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 482500, Coverage: claim.Coverage{
		Type: "home", LimitCents: 2500000, DeductibleCents: 50000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31",
	}}}
}

func formatCSVRow(id string) string {
	return id + ",2027-01-03,482500,home,2500000,50000,2026-06-01,2027-05-31,\"Café \"\"roof\"\"\nleak\"\n"
}

func formatJSON(id string) string { return string(newClaim(id).Encode()) }

func indentJSON(t *testing.T, document string) string {
	value := jsontext.Value(document)
	require.NoError(t, value.Indent())
	return string(value)
}

// describeRows returns one line for each row and for an error that ends the input.
func describeRows(input string, options ReadOptions) (lines []string) {
	for row, err := range ReadRows(strings.NewReader(input), options) {
		if err != nil {
			return append(lines, "fatal: "+err.Error())
		}
		lines = append(lines, fmt.Sprintf("%s %s: %v", row.Location, row.ClaimID, row.Err))
	}
	return lines
}

func requirePrefixes(t *testing.T, lines []string, expected ...string) {
	t.Helper()
	require.Len(t, lines, len(expected), strings.Join(lines, "\n"))
	for index, prefix := range expected {
		require.Equal(t, prefix, lines[index][:min(len(prefix), len(lines[index]))], lines[index])
	}
}

func TestEveryFormatYieldsTheSameClaims(t *testing.T) {
	rows, array := formatCSVRow("A")+formatCSVRow("B"), "["+formatJSON("A")+","+formatJSON("B")+"]"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(csvHeader+rows, ",", "\t"))
	require.NoError(t, err)
	for name, input := range map[string]string{
		"JSON Lines":          "\ufeff\n" + formatJSON("A") + "\r\n\r\n" + formatJSON("B"),
		"array":               array,
		"indented array":      indentJSON(t, array) + "\n",
		"indented objects":    indentJSON(t, formatJSON("A")) + "\n" + indentJSON(t, formatJSON("B")),
		"CSV":                 csvHeader + rows,
		"no final newline":    strings.TrimSpace(csvHeader + rows),
		"byte-order mark":     "\ufeff" + strings.ReplaceAll(csvHeader+rows, "\n", "\r\n"),
		"carriage returns":    strings.ReplaceAll(csvHeader+rows, "\n", "\r"),
		"semicolons":          "sep=;\n" + strings.ReplaceAll(csvHeader+rows, ",", ";"),
		"spaces":              strings.ReplaceAll(csvHeader+rows, ",", " , "),
		"UTF-16 with tabs":    utf16,
		"header case":         strings.ToUpper(strings.ReplaceAll(csvHeader, "_", " ")) + rows,
		"title and empty row": "[Draft] by claim_id,,\n\n" + csvHeader + ",,,\n" + rows + "\n , ,\n",
		"repeated header":     csvHeader + formatCSVRow("A") + csvHeader + formatCSVRow("B"),
		"empty columns":       "," + strings.Replace(csvHeader, "\n", ",attempt,\n", 1) + "," + strings.TrimSpace(formatCSVRow("A")) + ",\n," + strings.TrimSpace(formatCSVRow("B")) + ",,,,",
	} {
		var claims []*claim.Claim
		for row, err := range ReadRows(iotest.OneByteReader(strings.NewReader(input)), ReadOptions{}) {
			require.NoError(t, errors.Join(err, row.Err), name)
			claims = append(claims, row.Claim)
		}
		require.Equal(t, []*claim.Claim{newClaim("A"), newClaim("B")}, claims, name)
	}
	for _, input := range []string{"[ ]", csvHeader} {
		require.Empty(t, describeRows(input, ReadOptions{}))
	}
}

func TestCSVErrorsNameSpreadsheetRowAndColumn(t *testing.T) {
	editRow := func(id, old, replacement string) string {
		return strings.Replace(formatCSVRow(id), old, replacement, 1)
	}
	input := "Title\n\n" + csvHeader + formatCSVRow("A") + "\n" +
		editRow("B", "2027-01-03", "01/03/2027") + editRow("C", "482500", "4825.00") + editRow("D", "2027-05-31", "2025-05-31") +
		editRow("E", "é", "\xe9") + editRow("F", "leak", strings.Repeat("x", claim.MaxBytes)) + editRow("G", "leak\"", "leak\",rest") +
		"H,2027-01-03\n" + "I,2027-01-03,5\" pipe\n" + formatCSVRow("=J") + formatCSVRow("K") + editRow("L", "home", " ")
	requirePrefixes(t, describeRows(input, ReadOptions{}),
		"row 4 A: <nil>",
		`row 6 B: column B (loss_date): "01/03/2027" is ambiguous`,
		`row 7 C: column C (claimed_cents): "4825.00" is not`,
		"row 8 D: column H (coverage.effective_to): precedes",
		"row 9 E: column I (narrative): is not valid UTF-8",
		"row 10 F: column I (narrative): claim exceeds",
		"row 11 G: column J: has a value but no heading",
		"row 12 H: column C (claimed_cents): is missing",
		`row 13 I: column C (claimed_cents): bare "`,
		"row 14 : column A (claim_id): must start",
		"row 15 K: <nil>",
		"row 16 L: column D (coverage.type): is empty")
}

func TestCSVErrorsThatEndTheInput(t *testing.T) {
	for input, expected := range map[string]string{
		"\ufeff":              "fatal: input is empty",
		"PK\x03\x04 workbook": "fatal: input is not JSON",
		strings.Replace(csvHeader, "claimed_cents", "claimed", 1): "fatal: row 1: header lacks the required columns claimed_cents",
		"Attempts," + csvHeader:                                   `fatal: row 1: column A: "Attempts" is not a claim field`,
		"Claim ID," + csvHeader:                                   "fatal: row 1: column B (claim_id) is a duplicate",
		csvHeader + "A,\"unclosed\n" + formatCSVRow("B"):          "fatal: row 2: column B (loss_date): extraneous or missing",
		csvHeader + strings.Repeat("x", 2*maxRecordBytes):         "fatal: after row 1: record exceeds",
	} {
		requirePrefixes(t, describeRows(input, ReadOptions{}), expected)
	}
}

func TestReadOptions(t *testing.T) {
	input, err := charmap.Windows1252.NewEncoder().String("notes," + csvHeader + "urgent," + formatCSVRow("A"))
	require.NoError(t, err)
	var claims []*claim.Claim
	for row, err := range ReadRows(strings.NewReader(input), ReadOptions{Encoding: "windows-1252", IgnoreUnknownColumns: true}) {
		require.NoError(t, err)
		claims = append(claims, row.Claim)
	}
	require.Equal(t, []*claim.Claim{newClaim("A")}, claims)
	requirePrefixes(t, describeRows("\ufeff"+input, ReadOptions{Encoding: "utf-8", IgnoreUnknownColumns: true}), "row 2 A: column J (narrative): is not valid UTF-8")
	requirePrefixes(t, describeRows(input, ReadOptions{Encoding: "ebcdic"}), "fatal: --encoding")
	requirePrefixes(t, describeRows(input, ReadOptions{DateOrder: "ymd"}), "fatal: --date-order")
}

func TestJSONErrors(t *testing.T) {
	duplicate := strings.Replace(formatJSON("B"), `"loss_date"`, `"claim_id"`, 1)
	requirePrefixes(t, describeRows(formatJSON("A")[:40]+"\n\n"+duplicate+"\n"+formatJSON("C"), ReadOptions{}),
		"line 1 A: claim: JSON is empty or truncated", "line 3 B: claim_id: is a duplicate key", "line 4 C: <nil>")
	requirePrefixes(t, describeRows("["+duplicate+",7,"+formatJSON("C")+"] x", ReadOptions{}),
		"item 1 B: claim_id: is a duplicate key", "item 2 : claim: must be a JSON object", "item 3 C: <nil>", "fatal: input has data after")
	for _, suffix := range []string{"", ",", `,{"claim_id"`} {
		requirePrefixes(t, describeRows("["+formatJSON("A")+suffix, ReadOptions{}), "item 1 A: <nil>", "fatal: item 2")
	}
}

func TestRowsAreYieldedBeforeTheInputEnds(t *testing.T) {
	for _, prefix := range []string{formatJSON("A") + "\n", "[" + formatJSON("A") + ",", csvHeader + formatCSVRow("A")} {
		var sequence []any
		for row, err := range ReadRows(io.MultiReader(strings.NewReader(prefix), iotest.ErrReader(io.ErrClosedPipe)), ReadOptions{}) {
			sequence = append(sequence, row.ClaimID, errors.Is(err, io.ErrClosedPipe))
		}
		require.Equal(t, []any{"A", false, "", true}, sequence, prefix)
	}
}

func TestParseDate(t *testing.T) {
	for _, test := range []struct{ cell, order, expected string }{
		{"2027/1/3", "", "2027-01-03"}, {"20270103", "", "2027-01-03"}, {"3-JAN-2027", "", "2027-01-03"}, {"January 3, 2027", "", "2027-01-03"},
		{"2027-01-03 00:00:00", "", "2027-01-03"}, {"2027-01-03T00:00:00.000Z", "", "2027-01-03"}, {"5/31/2027 1:05 PM", "", "2027-05-31"},
		{"31.05.2027", "", "2027-05-31"}, {"4/4/2027", "", "2027-04-04"}, {"01/03/2027", "dmy", "2027-03-01"}, {"1/3/27", "mdy", "2027-01-03"},
		{"01/03/2027", "", "ambiguous"}, {"31/05/27", "", "ambiguous"}, {"31/05/2027", "mdy", "not a calendar date"},
		{"2027-02-29", "", "not a calendar date"}, {"46390", "", "not a calendar date"}, {"2027-01-03T23:00:00-05:00", "", "not a calendar date"}, {"", "", "not a calendar date"},
	} {
		date, err := parseDate(test.cell, &ReadOptions{DateOrder: test.order})
		if strings.HasPrefix(test.expected, "20") {
			require.Equal(t, test.expected, date, "%s: %v", test.cell, err)
		} else {
			require.ErrorContains(t, err, test.expected, test.cell)
		}
	}
}

func TestParseCents(t *testing.T) {
	for _, cell := range []string{"2500000", "2500000.0", "2,500,000", "2.500.000", "2\u202f500\u202f000", "2'500'000"} {
		cents, err := parseCents(cell, &ReadOptions{})
		require.NoError(t, err, cell)
		require.EqualValues(t, 2500000, cents)
	}
	cents, err := parseCents("482.500", &ReadOptions{ThousandsSeparator: "."})
	require.NoError(t, err)
	require.EqualValues(t, 482500, cents)
	for _, cell := range []string{"", "482.500", "4825.00", "4825,5", "$4825", "-5", "(5)", "2.5E+06", "1,234.567", "12,34,567", "99999999999999999999"} {
		_, err := parseCents(cell, &ReadOptions{ThousandsSeparator: ","})
		require.Error(t, err, cell)
	}
	_, err = parseCents("482,500", &ReadOptions{})
	require.ErrorContains(t, err, "ambiguous")
}

func FuzzReadRows(f *testing.F) {
	f.Add("Title\n" + csvHeader + formatCSVRow("A"))
	f.Add(formatJSON("A") + "\n{")
	f.Add("[" + formatJSON("A") + "]")
	f.Fuzz(func(t *testing.T, input string) {
		for row, err := range ReadRows(strings.NewReader(input), ReadOptions{}) {
			if err == nil && row.Err == nil {
				require.NoError(t, row.Claim.Validate())
				require.Equal(t, row.Claim.ID, row.ClaimID)
			}
		}
	})
}

func BenchmarkReadRows(b *testing.B) {
	extendNarrative := strings.NewReplacer("leak", strings.Repeat("leak ", 200)).Replace
	for name, input := range map[string]string{
		"csv":   csvHeader + strings.Repeat(extendNarrative(formatCSVRow("A")), 1000),
		"jsonl": strings.Repeat(extendNarrative(formatJSON("A"))+"\n", 1000),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for row, err := range ReadRows(strings.NewReader(input), ReadOptions{}) {
					if err != nil || row.Err != nil {
						b.Fatal(err, row.Err)
					}
				}
			}
		})
	}
}

func TestConcatenatedJSONLinesMayHaveByteOrderMarks(t *testing.T) {
	requirePrefixes(t, describeRows("\ufeff"+formatJSON("A")+"\n\ufeff"+formatJSON("B")+"\n", ReadOptions{}), "line 1 A: <nil>", "line 2 B: <nil>")
}
