package batch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/verify"
)

func (*fakeGateway) Get(context.Context, string) (*verify.Result, error) {
	return nil, client.ErrNotFound
}

// committingGateway commits each claim ID at its first submission.
type committingGateway struct {
	Gateway
	results sync.Map
	readErr error
}

func (g *committingGateway) PostClaim(_ context.Context, subject *claim.Claim, _ time.Duration) (*verify.Result, error) {
	facts := subject.GetFacts()
	result, _ := g.results.LoadOrStore(subject.ID, &verify.Result{
		Decision: claim.Decision{ClaimID: subject.ID, Attempt: subject.Attempt, Outcome: claim.SemanticCommit, ClaimDigest: facts.ComputeDigest()},
	})
	return result.(*verify.Result), nil
}

func (g *committingGateway) Get(_ context.Context, claimID string) (*verify.Result, error) {
	if g.readErr != nil {
		return nil, g.readErr
	}
	if result, isFound := g.results.Load(claimID); isFound {
		return result.(*verify.Result), nil
	}
	return nil, client.ErrNotFound
}

// submitCSV returns the error of each row.
func (g *committingGateway) submitCSV(t *testing.T, rows ...string) (rowErrors []error) {
	outcomes, err := collectOutcomes(t.Context(), g, ReadRows(strings.NewReader(csvHeader+strings.Join(rows, "")), ReadOptions{}))
	require.NoError(t, err)
	for _, outcome := range outcomes {
		rowErrors = append(rowErrors, outcome.Err)
	}
	return rowErrors
}

func TestConvertedIDIsNotPaidAgain(t *testing.T) {
	for original, convertedIDs := range map[string][]string{
		"0004711":              {"4711", "04711", "4711.0"},
		"4711":                 {"0004711"},
		"000":                  {"0"},
		"0000000000004711":     {"4711"},
		"00000000000000004711": {"4711"},
		"12E03":                {"12000"},
		"2027.100":             {"2027.1"},
		"123456789012":         {"1.23457E+11", "1.23456789012E11", "123457000000"},
		"1234567890123456":     {"1234567890123450", "1234567890123460"},
		"1234567890123456789":  {"1234567890123450000", "1234567890123460000"},
		"12E3":                 {"12000.0", "1.20E+04", "12000", "12.000"},
		"120e2":                {"12000"},
		"12000":                {"12E3", "012E03"},
		"88.":                  {"88"},
		"88":                   {"88.", "088."},
		"true":                 {"TRUE", "True"},
		"FALSE":                {"false", "fALSE"},
		"0006001":              {"6.001"},
		"6.001":                {"0006001", "6001"},
		"01234567":             {"1.234.567"},
		"12345678901234567":    {"12.345.678.901.234.500"},
		"27E00123":             {"2.7E124"},
		"1-2":                  {"2-Jan", "02.01.2027", "2027-01-02", "01-02-27"},
		"2027-01":              {"Jan-27"},
		"2027-08":              {"ago-27", "zzz-27"},
		"2027-10":              {"Okt-27", "ott-27", "out-27", "oct.-27"},
		"4-3":                  {"04-mrt", "04.Mrz", "04-mars", "03-avr.", "03-avr.-27"},
		"MAR1":                 {"1-Mar", "01-Mar-27"},
	} {
		gateway := &committingGateway{}
		_, err := gateway.PostClaim(t.Context(), newClaim(original), 0)
		require.NoError(t, err)
		for _, converted := range convertedIDs {
			rowErrors := gateway.submitCSV(t, formatCSVRow(converted), formatCSVRow("4712"), formatCSVRow("A"))
			require.ErrorContains(t, rowErrors[0], "submit the claim as JSON", converted)
			require.Equal(t, []error{nil, nil}, rowErrors[1:], "other claims with equal content")
			_, isSubmitted := gateway.results.Load(converted)
			require.False(t, isSubmitted, converted)
			require.NoError(t, gateway.submitCSV(t, formatCSVRow(textIDPrefix+original))[0])
		}
	}
}

// No lookup is involved, so this also holds for concurrent runs and edited rows.
func TestEachAcceptedNumberReadsBackUnchanged(t *testing.T) {
	random, acceptedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		id := fmt.Sprintf("%0*d", random.IntN(22), random.Uint64()>>random.IntN(64))
		if random.IntN(3) == 0 {
			id += fmt.Sprintf("%c%0*d", ".E"[random.IntN(2)], random.IntN(8), random.IntN(1000))
		}
		if _, err := parseClaimID(id, &ReadOptions{}); err != nil {
			continue
		}
		value, err := strconv.ParseFloat(id, 64)
		require.NoError(t, err)
		require.Equal(t, id, strconv.FormatFloat(value, 'g', spreadsheetDigitCount, 64))
		require.LessOrEqual(t, len(listNotations(id)), 32)
		acceptedCount++
	}
	require.Greater(t, acceptedCount, 1000)
}

func TestIDThatASpreadsheetRewritesNeedsThePrefix(t *testing.T) {
	for _, id := range []string{
		"0004711", "0004711~1", "2027.10", "2027.1", "4027011000012347", "4027011000012340", "12E3", "27E00123", "88.", "6.001",
		"1-2", "2027-01", "12-2027", "2027-01-02", "1.2.27", "MAR1", "JAN-27", "02-JAN-27", "June-2027", "27-MARCH-2027", "2-Okt-2027", "27.XII.2027", "true", "wahr",
	} {
		requirePrefixes(t, describeRows(csvHeader+formatCSVRow(id), ReadOptions{}), "row 2 "+id+": column A")
		requirePrefixes(t, describeRows(csvHeader+formatCSVRow(textIDPrefix+id), ReadOptions{}), "row 2 "+id+": <nil>")
	}
	for _, id := range []string{"0", "4711", "4711~1", "402701100001234", "2027-0001", "2027-000124", "CLM-1", "clm-2027", "c-12", "A0004711", "TRUE", "27-AUTO-1001", "7-HOME-12", "12-AB"} {
		requirePrefixes(t, describeRows(csvHeader+formatCSVRow(id), ReadOptions{}), "row 2 "+id+": <nil>")
	}
}

func TestIDWithMoreThanTwentyDigitsIsNotPaidAgain(t *testing.T) {
	gateway := &committingGateway{}
	_, err := gateway.PostClaim(t.Context(), newClaim(strings.Repeat("0", 17)+"4711"), 0)
	require.NoError(t, err)
	rowErrors := gateway.submitCSV(t, formatCSVRow("4711"))
	knownissue.ExpectFailure(t, "spreadsheet-id-paid-twice.md", func(t testing.TB) { require.Error(t, rowErrors[0]) })
}

func TestInvalidRowWithThePrefixFailsItsHistory(t *testing.T) {
	for _, invalidRow := range []string{formatCSVLine("id:007", ""), "x," + formatCSVRow("id:007")} {
		rowErrors := (&committingGateway{}).submitCSV(t, invalidRow, formatCSVRow("id:007~1"))
		require.ErrorContains(t, rowErrors[1], "skipped to keep the order")
	}
}

func TestAliasesThatAreDistinctClaimsStayPayable(t *testing.T) {
	gateway := &committingGateway{}
	formatOtherRow := func(id string) string { return strings.Replace(formatCSVRow(id), "2500000", "2600000", 1) }
	require.Equal(t, make([]error, 3), gateway.submitCSV(t, formatCSVRow("id:7.1"), formatCSVRow("id:1000000000000010"), formatCSVRow("id:007")))
	require.Equal(t, make([]error, 2), gateway.submitCSV(t, formatOtherRow("id:7.10"), formatOtherRow("id:1000000000000011")))
	for _, cell := range []string{"7", "id:7"} {
		require.ErrorContains(t, gateway.submitCSV(t, formatOtherRow(cell))[0], "claim 007 exists", "an edited row")
	}
	outcomes, err := collectOutcomes(t.Context(), gateway, ReadRows(strings.NewReader(formatJSON("7")), ReadOptions{}))
	require.NoError(t, err)
	require.NoError(t, outcomes[0].Err)
	require.NoError(t, gateway.submitCSV(t, formatCSVRow("7"))[0], "a repetition of an admitted claim")
}

func TestOneFileCannotHoldAnIDWithAndWithoutItsZeros(t *testing.T) {
	requirePrefixes(t, describeRows(csvHeader+formatCSVRow("id:007")+formatCSVRow("7")+formatCSVRow("id:007"), ReadOptions{}),
		"row 2 007: <nil>", "row 3 7: an earlier row has the ID 007", "row 4 007: <nil>")
}

func TestTokenThatCannotReadFailsOnlyNumericIDs(t *testing.T) {
	rowErrors := (&committingGateway{readErr: client.ErrForbidden}).submitCSV(t, formatCSVRow("7"), formatCSVRow("A"))
	require.ErrorContains(t, rowErrors[0], "use a token that can read")
	require.NoError(t, rowErrors[1])
	require.NoError(t, (&committingGateway{readErr: client.ErrForbidden}).submitCSV(t, formatCSVRow("id:7"))[0])
}

func TestNotationThatIsNotLookedUpIsRefused(t *testing.T) {
	for _, id := range []string{"012E3", "12E03", "12E0", "12E-3", "12.E3", "0E5", "088.", "1234567890123456.", "tRUE", `"6,001"`} {
		require.Error(t, (&committingGateway{}).submitCSV(t, formatCSVRow(id))[0], id)
	}
}

func TestOneFileCannotHoldTwoNotationsOfAnID(t *testing.T) {
	requirePrefixes(t, describeRows(csvHeader+formatCSVRow("id:12E3")+formatCSVRow("12000"), ReadOptions{}),
		"row 2 12E3: <nil>", "row 3 12000: an earlier row has the ID 12E3")
}

func TestTextIDsDoNotPayTheSameContentAgain(t *testing.T) {
	for _, ids := range [][2]string{{"12000", "12E3"}, {"12000", "012E03"}, {"88", "88."}, {"TRUE", "true"}, {"6.001", "0006001"}, {"4711", "0004711"}, {"0004711", "4711.0"}} {
		gateway := &committingGateway{}
		require.NoError(t, gateway.submitCSV(t, formatCSVRow(textIDPrefix+ids[0]))[0])
		require.ErrorContains(t, gateway.submitCSV(t, formatCSVRow(textIDPrefix+ids[1]))[0], "claim "+ids[0]+" exists")
	}
}

func TestIDConvertedInAnotherLanguageIsNotPaidAgain(t *testing.T) {
	for _, id := range []string{"sty-27", "XII.27", "maalis.27", "5-Eki", "07.kwi", "2-lut-27"} {
		require.ErrorContains(t, (&committingGateway{}).submitCSV(t, formatCSVRow(id))[0], "looks like a date", id)
	}
	for _, id := range []string{"PRO-27", "X-27", "claim-27", "sty-270"} {
		require.NoError(t, (&committingGateway{}).submitCSV(t, formatCSVRow(id))[0], id)
	}
	for _, ids := range [][2]string{{"wahr", "WAHR"}, {"VERDADEIRO", "Verdadeiro"}} {
		gateway := &committingGateway{}
		require.NoError(t, gateway.submitCSV(t, formatCSVRow(textIDPrefix+ids[0]))[0])
		require.Error(t, gateway.submitCSV(t, formatCSVRow(ids[1]))[0])
		require.ErrorContains(t, gateway.submitCSV(t, formatCSVRow(textIDPrefix+ids[1]))[0], "claim "+ids[0]+" exists")
	}
}

func TestPrefixBeforeAConvertedDecimalIsNotPaidAgain(t *testing.T) {
	for _, ids := range [][2]string{{"2027.10", "2027.1"}, {"2027.100", "2027.1"}, {"4027011000012347", "4027011000012340"}, {"4027011000012347", "4027011000012350"}} {
		for index := range ids {
			gateway := &committingGateway{}
			require.NoError(t, gateway.submitCSV(t, formatCSVRow(textIDPrefix+ids[index]))[0])
			require.ErrorContains(t, gateway.submitCSV(t, formatCSVRow(textIDPrefix+ids[1-index]))[0], "claim "+ids[index]+" exists")
		}
	}
}

func TestPrefixBeforeAConvertedDecimalOfAnEditedRowIsNotPaidAgain(t *testing.T) {
	gateway := &committingGateway{}
	require.NoError(t, gateway.submitCSV(t, formatCSVRow("id:2027.10"))[0])
	rowErr := gateway.submitCSV(t, strings.Replace(formatCSVRow("id:2027.1"), "2500000", "2600000", 1))[0]
	knownissue.ExpectFailure(t, "spreadsheet-id-paid-twice.md", func(t testing.TB) { require.Error(t, rowErr) })
}
