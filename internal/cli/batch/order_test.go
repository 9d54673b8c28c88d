package batch

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/stretchr/testify/require"
)

func formatAttempt(id string, attempt int) string {
	subject := newClaim(id)
	subject.Attempt = attempt
	return string(subject.Encode())
}

func TestInvalidRowStopsEveryHistoryThatItMayHold(t *testing.T) {
	const idLastHeader = "loss_date,claimed_cents,coverage.type,coverage.limit_cents,coverage.deductible_cents,coverage.effective_from,coverage.effective_to,narrative,claim_id\n"
	for _, input := range []string{
		formatJSON("A") + formatJSON("7~1") + "\n" + formatJSON("7~2") + "\n" + formatJSON("C"),
		csvHeader + formatCSVRow("7~appeal 1") + formatCSVRow("7~2") + formatCSVRow("C"),
		csvHeader + formatCSVRow("7.0") + formatCSVRow("7~2") + formatCSVRow("C"),
		idLastHeader + formatCSVLine("", "Hit, twice,7~1")[1:] + formatCSVLine("", "Hit,7~2")[1:] + formatCSVLine("", "Hit,C")[1:],
	} {
		synctest.Test(t, func(t *testing.T) {
			gateway := newFakeGateway(injectNothing)
			_, err := collectOutcomes(t.Context(), gateway, readLines(input))
			require.NoError(t, err)
			require.Equal(t, []string{"C#1"}, gateway.admissions, input)
		})
	}
}

func TestNextAttemptWaitsAcrossARepeatedRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newFakeGateway(injectNothing)
		_, err := collectOutcomes(t.Context(), gateway, readLines(formatJSON("A"), formatJSON("A~1"), formatJSON("A"), formatAttempt("A~1", 2)))
		require.NoError(t, err)
		require.Equal(t, "A#1 A~1#1 A~1#2", strings.Join(gateway.admissions, " "))
	})
}

func TestRetryLeavesAnAttemptToTheRowThatDefinesIt(t *testing.T) {
	for lastLine, expectedCount := range map[string]int{formatAttempt("A", 2): 1, strings.Replace(formatAttempt("A", 2), "482500", "-1", 1): 0} {
		synctest.Test(t, func(t *testing.T) {
			gateway := newFakeGateway(injectNothing)
			gateway.editDecision = func(decision *claim.Decision) {
				if decision.ClaimID == "B" || decision.Attempt == 2 {
					decision.Outcome = claim.SemanticCommit
				}
			}
			lines := []string{formatJSON("A"), formatJSON("B"), lastLine}
			lastAttempts, err := FindLastAttempts(readLines(lines...))
			require.NoError(t, err)
			options := SubmitOptions{Concurrency: 1, RetryTimeout: time.Minute, RetriesAborted: true, LastAttempts: lastAttempts}
			require.NoError(t, Submit(t.Context(), gateway, readLines(lines...), options, func(Outcome) error { return nil }))
			require.Equal(t, []string{"A#1", "B#1", "A#2"}[:2+expectedCount], gateway.admissions)
		})
	}
}

func TestSkippedAmendmentIsNotSubmittedWithAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newFakeGateway(injectNothing)
		_, err := collectOutcomes(t.Context(), gateway, readLines(formatJSON("A"), formatJSON("A~1"), formatJSON("B")+formatJSON("A~2"), formatJSON("A~3")))
		require.NoError(t, err)
		require.Equal(t, []string{"A#1", "A~1#1"}, gateway.admissions)
	})
}

func TestRowWithOtherContentPreventsARetry(t *testing.T) {
	lastAttempts, err := FindLastAttempts(readLines(formatJSON("A"), formatJSON("B"), formatJSON("B"), strings.Replace(formatJSON("A"), "482500", "48250", 1)))
	require.NoError(t, err)
	require.Equal(t, map[string]int{"A": claim.MaxAttempt}, lastAttempts)
}
