package batch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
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
func (g *committingGateway) submitCSV(t *testing.T, options ReadOptions, rows ...string) (rowErrors []error) {
	outcomes, err := collectOutcomes(t.Context(), g, ReadRows(strings.NewReader(csvHeader+strings.Join(rows, "")), options))
	require.NoError(t, err)
	for _, outcome := range outcomes {
		rowErrors = append(rowErrors, outcome.Err)
	}
	return rowErrors
}

func TestConvertedIDIsNotPaidAgain(t *testing.T) {
	for original, convertedIDs := range map[string][]string{
		"0004711":             {"4711", "04711", "4711.0"},
		"4711":                {"0004711"},
		"000":                 {"0"},
		"0000000000004711":    {"4711"},
		"2027.100":            {"2027.1"},
		"123456789012":        {"1.23457E+11", "1.23456789012E11"},
		"1234567890123456":    {"1234567890123450", "1234567890123460"},
		"1234567890123456789": {"1234567890123450000", "1234567890123460000"},
		"12E3":                {"12000.0", "1.20E+04", "12000", "12.000"},
		"120e2":               {"12000"},
		"12000":               {"12E3", "012E03"},
		"88.":                 {"88"},
		"88":                  {"88.", "088."},
		"true":                {"TRUE", "True"},
		"FALSE":               {"false", "fALSE"},
		"0006001":             {"6.001"},
		"6.001":               {"0006001", "6001"},
		"01234567":            {"1.234.567"},
		"12345678901234567":   {"12.345.678.901.234.500"},
		"27E00123":            {"2.7E124"},
		"1-2":                 {"2-Jan", "02.01.2027", "2027-01-02", "01-02-27"},
		"2027-01":             {"Jan-27"},
		"2027-08":             {"ago-27"},
		"2027-10":             {"Okt-27", "ott-27", "out-27", "oct.-27"},
		"4-3":                 {"04-mrt", "04.Mrz", "04-mars", "03-avr.", "03-avr.-27"},
		"MAR1":                {"1-Mar", "01-Mar-27"},
	} {
		gateway := &committingGateway{}
		require.NoError(t, gateway.submitCSV(t, ReadOptions{}, formatCSVRow(original))[0], original)
		for _, converted := range convertedIDs {
			rowErrors := gateway.submitCSV(t, ReadOptions{}, formatCSVRow(converted), formatCSVRow("4712"), formatCSVRow("A"))
			require.ErrorContains(t, rowErrors[0], "--text-ids", converted)
			require.Equal(t, []error{nil, nil}, rowErrors[1:], "other claims with equal content")
			_, isSubmitted := gateway.results.Load(converted)
			require.False(t, isSubmitted, converted)
			require.NoError(t, gateway.submitCSV(t, ReadOptions{}, formatCSVRow(original))[0])
		}
	}
}

func TestConversionOfEachAcceptedNumberIsRefusedOrLookedUp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		id := fmt.Sprintf("%0*d", random.IntN(22), random.Uint64()>>random.IntN(64))
		if random.IntN(3) == 0 {
			id += fmt.Sprintf(".%0*d", random.IntN(8), random.IntN(1000))
		}
		if _, err := parseClaimID(id, &ReadOptions{}); err != nil {
			continue
		}
		converted := id
		if strings.Contains(id, ".") {
			converted = strings.TrimRight(id, "0")
		} else if number, err := strconv.ParseUint(id, 10, 64); err == nil {
			digits := strconv.FormatUint(number, 10)
			converted = digits[:min(len(digits), 15)] + strings.Repeat("0", max(0, len(digits)-15))
		}
		_, err := parseClaimID(converted, &ReadOptions{})
		require.True(t, converted == id || err != nil || slices.Contains(listAliases(converted), id), "%s becomes %s", id, converted)
		require.LessOrEqual(t, len(listAliases(id)), 32)
	}
}

func TestAliasesThatAreDistinctClaimsStayPayable(t *testing.T) {
	gateway := &committingGateway{}
	formatOtherRow := func(id string) string { return strings.Replace(formatCSVRow(id), "2500000", "2600000", 1) }
	require.Equal(t, make([]error, 3), gateway.submitCSV(t, ReadOptions{}, formatCSVRow("7.1"), formatCSVRow("1000000000000010"), formatCSVRow("007")))
	require.Equal(t, make([]error, 2), gateway.submitCSV(t, ReadOptions{}, formatOtherRow("7.10"), formatOtherRow("1000000000000011")))
	require.ErrorContains(t, gateway.submitCSV(t, ReadOptions{}, formatOtherRow("7"))[0], "claim 007 exists", "an edited row")
	require.NoError(t, gateway.submitCSV(t, ReadOptions{HasTextIDs: true}, formatOtherRow("7"))[0])
	require.NoError(t, gateway.submitCSV(t, ReadOptions{}, formatOtherRow("7"))[0], "a repetition of an admitted claim")
}

func TestOneFileCannotHoldAnIDWithAndWithoutItsZeros(t *testing.T) {
	requirePrefixes(t, describeRows(csvHeader+formatCSVRow("007")+formatCSVRow("7")+formatCSVRow("007"), ReadOptions{}),
		"row 2 007: <nil>", "row 3 7: an earlier row has the ID 007", "row 4 007: <nil>")
}

func TestTokenThatCannotReadFailsOnlyNumericIDs(t *testing.T) {
	rowErrors := (&committingGateway{readErr: client.ErrForbidden}).submitCSV(t, ReadOptions{}, formatCSVRow("7"), formatCSVRow("A"))
	require.ErrorContains(t, rowErrors[0], "use a token that can read")
	require.NoError(t, rowErrors[1])
	require.NoError(t, (&committingGateway{readErr: client.ErrForbidden}).submitCSV(t, ReadOptions{HasTextIDs: true}, formatCSVRow("7"))[0])
}

func TestNotationThatIsNotLookedUpIsRefused(t *testing.T) {
	for _, id := range []string{"012E3", "12E03", "12E0", "12E-3", "12.E3", "0E5", "088.", "1234567890123456.", "tRUE", `"6,001"`} {
		require.Error(t, (&committingGateway{}).submitCSV(t, ReadOptions{}, formatCSVRow(id))[0], id)
	}
}

func TestOneFileCannotHoldTwoNotationsOfAnID(t *testing.T) {
	requirePrefixes(t, describeRows(csvHeader+formatCSVRow("12E3")+formatCSVRow("12000"), ReadOptions{}),
		"row 2 12E3: <nil>", "row 3 12000: an earlier row has the ID 12E3")
}

func TestTextIDsDoNotPayTheSameContentAgain(t *testing.T) {
	for _, ids := range [][2]string{{"12000", "12E3"}, {"12000", "012E03"}, {"88", "88."}, {"TRUE", "true"}, {"6.001", "0006001"}, {"4711", "0004711"}, {"0004711", "4711.0"}} {
		gateway := &committingGateway{}
		require.NoError(t, gateway.submitCSV(t, ReadOptions{}, formatCSVRow(ids[0]))[0])
		require.ErrorContains(t, gateway.submitCSV(t, ReadOptions{HasTextIDs: true}, formatCSVRow(ids[1]))[0], "claim "+ids[0]+" exists")
	}
}

func TestIDConvertedInAnotherLanguageIsNotPaidAgain(t *testing.T) {
	for _, id := range []string{"sty-27", "XII.27", "maalis.27", "5-Eki", "07.kwi", "2-lut-27"} {
		require.ErrorContains(t, (&committingGateway{}).submitCSV(t, ReadOptions{}, formatCSVRow(id))[0], "converted to a date", id)
	}
	for _, id := range []string{"PRO-27", "X-27", "claim-27", "sty-270"} {
		require.NoError(t, (&committingGateway{}).submitCSV(t, ReadOptions{}, formatCSVRow(id))[0], id)
	}
	for _, ids := range [][2]string{{"wahr", "WAHR"}, {"VERDADEIRO", "Verdadeiro"}} {
		gateway := &committingGateway{}
		require.NoError(t, gateway.submitCSV(t, ReadOptions{}, formatCSVRow(ids[0]))[0])
		require.ErrorContains(t, gateway.submitCSV(t, ReadOptions{}, formatCSVRow(ids[1]))[0], "claim "+ids[0]+" exists")
	}
}
