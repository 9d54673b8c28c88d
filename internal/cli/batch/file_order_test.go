package batch

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/verify"
)

func TestRowWithAnUnreadableIDStopsAllLaterAmendments(t *testing.T) {
	for _, invalidID := range []string{"A\u20131~1", "\u200bA-1~1", ""} {
		synctest.Test(t, func(t *testing.T) {
			gateway := newFakeGateway(injectNothing)
			_, err := collectOutcomes(t.Context(), gateway, readLines(csvHeader+formatCSVRow("A-1")+formatCSVRow(invalidID)+formatCSVRow("A-1~2")+formatCSVRow("B")))
			require.NoError(t, err)
			require.ElementsMatch(t, []string{"A-1#1", "B#1"}, gateway.admissions, invalidID)
		})
	}
}

func TestAmendmentIsNotAdmittedAfterALaterRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines []string
		for id := range strings.FieldsSeq("A A~1 A~2 A~3 B~1 B~2 B~1 C~1 C~2") {
			lines = append(lines, formatJSON(id))
		}
		decisionTime := time.Now().Add(decisionLatency)
		readHistory := func(_ context.Context, claimID string) (results []verify.Result, err error) {
			if claimID == "A" && time.Now().Before(decisionTime) {
				return nil, client.ErrPending
			}
			for _, id := range map[string][]string{"A": {"A", "A~3"}, "B": {"B", "B~1"}}[claimID] {
				results = append(results, verify.Result{Decision: claim.Decision{ClaimID: id}})
			}
			if results == nil {
				return nil, client.ErrNotFound
			}
			return results, nil
		}
		overtaken, err := FindOvertakenAmendments(t.Context(), readHistory, readLines(lines...), time.Minute)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"A~1": "A~3", "A~2": "A~3"}, overtaken)
		gateway := newFakeGateway(injectNothing)
		options := SubmitOptions{Concurrency: 5, RetryTimeout: time.Minute, OvertakenAmendments: overtaken}
		require.NoError(t, Submit(t.Context(), gateway, readLines(lines...), options, func(Outcome) error { return nil }))
		require.ElementsMatch(t, []string{"A#1", "B~1#1", "B~2#1", "C~1#1", "C~2#1"}, gateway.admissions)

		_, err = FindOvertakenAmendments(t.Context(), func(context.Context, string) ([]verify.Result, error) { return nil, client.ErrForbidden }, readLines(lines...), time.Minute)
		require.NoError(t, err)
	})
}

func TestAmendmentIsNotAdmittedAfterALaterRowThatHasBecomeInvalid(t *testing.T) {
	readHistory := func(context.Context, string) ([]verify.Result, error) {
		return []verify.Result{{Decision: claim.Decision{ClaimID: "A"}}, {Decision: claim.Decision{ClaimID: "A~2"}}}, nil
	}
	overtaken := map[string]string{"A~1": "A~2"}
	for _, test := range []struct {
		lines    []string
		expected map[string]string
	}{
		{[]string{formatJSON("A~1"), `{"claim_id":"A~2"}`}, overtaken},
		{[]string{formatJSON("A~1"), `{"claim_id":"A~ 2"}`}, overtaken},
		{[]string{formatJSON("A~1"), `{"claim_id":"#NAME?"}`}, overtaken},
		{[]string{formatJSON("A~1"), `{"cl`}, overtaken},
		{[]string{formatJSON("A~1"), `{"claim_id":"B`}, overtaken},
		{[]string{formatJSON("A~1"), `{"claim_id":"B A~2"}`}, overtaken},
		{[]string{formatJSON("A~1"), `{"claim_id":"B{"claim_id":"C"}`}, overtaken},
		{[]string{formatJSON("A~1"), `{"claim_id":"B"}`}, map[string]string{}},
		{[]string{formatJSON("A~1"), `{"claim_id":"B~2"}`}, map[string]string{}},
		{[]string{`{"claim_id":"#NAME?"}`, formatJSON("A~1")}, map[string]string{}},
		{[]string{formatJSON("A~2"), formatJSON("A~3"), `{"claim_id":"A~4"}`}, map[string]string{}},
	} {
		actual, err := FindOvertakenAmendments(t.Context(), readHistory, readLines(test.lines...), time.Minute)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, test.lines)
	}
}

func TestFooterIsNoLaterAmendment(t *testing.T) {
	readHistory := func(context.Context, string) ([]verify.Result, error) {
		return []verify.Result{{Decision: claim.Decision{ClaimID: "CLM-A~1"}}}, nil
	}
	for lastLine, expectedCount := range map[string]int{",,965000,,,,,,\n": 0, "(2 rows)\n": 0, "Total: 2 claims": 0, formatCSVRow(""): 1} {
		rows := ReadRows(strings.NewReader(csvHeader+formatCSVRow("CLM-A~2")+formatCSVRow("CLM-B")+lastLine), ReadOptions{})
		overtaken, err := FindOvertakenAmendments(t.Context(), readHistory, rows, time.Minute)
		require.NoError(t, err)
		require.Len(t, overtaken, expectedCount, lastLine)
	}
}

func TestLaterRowThatHasLostItsIDMayBeADecidedAmendment(t *testing.T) {
	readHistory := func(context.Context, string) ([]verify.Result, error) {
		return []verify.Result{{Decision: claim.Decision{ClaimID: "CLM-1000~2"}}}, nil
	}
	shiftedRow := strings.TrimPrefix(formatCSVRow(""), ",")
	for lastLine, expectedCount := range map[string]int{
		"CLM-1":                               1,
		"id:":                                 1,
		"CLM-1\x00\x00":                       1,
		"\x00\x00":                            1,
		formatCSVRow("null"):                  1,
		"CLM-1\n":                             1,
		shiftedRow:                            1,
		strings.TrimSpace(shiftedRow) + ",\n": 1,
		"CLM-2000~1,2027":                     0,
		strings.Replace(formatCSVRow("CLM-2000"), "2027-", "2027/13-", 1): 0,
	} {
		rows := ReadRows(strings.NewReader(csvHeader+formatCSVRow("CLM-1000~1")+formatCSVRow("CLM-3000")+lastLine), ReadOptions{})
		overtaken, err := FindOvertakenAmendments(t.Context(), readHistory, rows, time.Minute)
		require.NoError(t, err)
		require.Len(t, overtaken, expectedCount, lastLine)
	}
}

func TestAmendmentsThatWereDecidedInAnotherOrderAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newFakeGateway(injectNothing)
		gateway.editDecision = func(decision *claim.Decision) {
			decision.Sequence = map[string]uint64{"A~1": 3, "A~2": 2, "B~1": 2, "B~2": 3}[decision.ClaimID]
		}
		outcomes, err := collectOutcomes(t.Context(), gateway, readLines(formatJSON("A~1"), formatJSON("B~1"), formatJSON("B~2"), formatJSON("B~1"), formatJSON("A~2")))
		require.NoError(t, err)
		for _, outcome := range outcomes[:4] {
			require.NoError(t, outcome.Err)
		}
		require.ErrorContains(t, outcomes[4].Err, "decided before A~1")
	})
}

// submitCorrectedPipe submits a pipe that lists A~1, and after pause A~2, which an earlier run has decided.
func submitCorrectedPipe(t *testing.T, pause time.Duration) (admissions []string) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newFakeGateway(injectNothing)
		_, err := collectOutcomes(t.Context(), gateway, readLines(formatJSON("A"), formatJSON("A~2")))
		require.NoError(t, err)
		readHistory := func(_ context.Context, claimID string) ([]verify.Result, error) {
			if claimID != "A" {
				return nil, client.ErrNotFound
			}
			return []verify.Result{{Decision: claim.Decision{ClaimID: "A"}}, {Decision: claim.Decision{ClaimID: "A~2"}}}, nil
		}
		claimIDs, reportedIDs := strings.Fields("A A~1 B A~2 A~3 B~1 B~2"), []string{}
		pipe := func(yield func(Row, error) bool) {
			for _, claimID := range claimIDs {
				if claimID == "A~2" {
					time.Sleep(pause)
				}
				readLines(formatJSON(claimID))(yield)
			}
		}
		rows := RefuseOvertakenAmendments(t.Context(), readHistory, pipe, time.Minute)
		require.NoError(t, Submit(t.Context(), gateway, rows, SubmitOptions{Concurrency: 5, RetryTimeout: time.Minute}, func(outcome Outcome) error {
			reportedIDs = append(reportedIDs, outcome.ClaimID)
			return nil
		}))
		require.Equal(t, claimIDs, reportedIDs)
		admissions = gateway.admissions
	})
	return admissions
}

func TestAmendmentFromAPipeIsNotAdmittedAfterALaterRow(t *testing.T) {
	for _, pause := range []time.Duration{0, maxLookAheadDuration / 2} {
		require.ElementsMatch(t, []string{"A#1", "A~2#1", "B#1", "B~1#1", "B~2#1"}, submitCorrectedPipe(t, pause))
	}
}

func TestOpenPipeIsHeldOnceAndAwaitsNoHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, rowCount = 300 * time.Millisecond, 50
		readCount, startTime, rowIndex := 0, time.Now(), 0
		pipe := func(yield func(Row, error) bool) {
			for index := range rowCount {
				readLines(formatJSON(fmt.Sprint("A~", index+1)))(yield)
				time.Sleep(interval)
			}
		}
		countReads := func(context.Context, string) ([]verify.Result, error) {
			readCount++
			return nil, client.ErrNotFound
		}
		for row, err := range RefuseOvertakenAmendments(t.Context(), countReads, pipe, time.Minute) {
			require.NoError(t, err)
			require.NoError(t, row.Err)
			require.Equal(t, max(maxLookAheadDuration, time.Duration(rowIndex)*interval), time.Since(startTime))
			rowIndex++
		}
		require.Equal(t, []int{rowCount, 0}, []int{rowIndex, readCount})
	})
}

func TestAmendmentFromAPipeIsNotAdmittedAfterARowThatArrivesMuchLater(t *testing.T) {
	admissions := submitCorrectedPipe(t, time.Minute)
	knownissue.ExpectFailure(t, "corrected-row-replaces-later-amendment.md", func(t testing.TB) { require.NotContains(t, admissions, "A~1#1") })
}

func TestErrorValueOfASpreadsheetIsNoText(t *testing.T) {
	for _, cell := range []string{"#NAME?", "#DIV/0!", "#N/A", "#¿NOMBRE?", "#WERT!", "#NV", "#ИМЯ?", "#N/D", "Err:510", "###", "########", " ######## "} {
		_, err := parseText(cell, nil)
		require.ErrorContains(t, err, "error value", cell)
	}
	for _, cell := range []string{"#12", "#A17", "#NAME? was printed on the invoice.", "#TAG", "N/A", "#", "### Summary"} {
		_, err := parseText(cell, nil)
		require.NoError(t, err, cell)
	}
}
