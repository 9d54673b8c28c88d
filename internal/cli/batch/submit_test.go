package batch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const decisionLatency = 5 * time.Second

// fakeGateway admits idempotently and decides decisionLatency later.
type fakeGateway struct {
	// injectError runs under the mutex, before admission.
	injectError func(subject *claim.Claim) error
	// editDecision, if set, changes the default decision, which is an abort.
	editDecision func(*claim.Decision)

	mutex                       sync.Mutex
	random                      *rand.Rand
	decisionTimes               map[string]time.Time
	admissions                  []string
	activeCount, maxActiveCount int
	maxAmendmentCount           int
}

func newFakeGateway(injectError func(*claim.Claim) error) *fakeGateway {
	return &fakeGateway{injectError: injectError, random: rand.New(rand.NewPCG(1, 2)), decisionTimes: make(map[string]time.Time)}
}

func (g *fakeGateway) sleepUnlocked(ctx context.Context, duration time.Duration) {
	g.mutex.Unlock()
	defer g.mutex.Lock()
	delay.Sleep(ctx, duration)
}

func (g *fakeGateway) PostClaim(ctx context.Context, subject *claim.Claim, wait time.Duration) (*verify.Result, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.activeCount++
	defer func() { g.activeCount-- }()
	g.maxActiveCount = max(g.maxActiveCount, g.activeCount)
	g.sleepUnlocked(ctx, time.Duration(g.random.IntN(100))*time.Millisecond) // Reorders concurrent requests.
	if err := errors.Join(ctx.Err(), g.injectError(subject)); err != nil {
		return nil, err
	}
	key := fmt.Sprintf("%s#%d", subject.ID, subject.Attempt)
	if previous := g.decisionTimes[fmt.Sprintf("%s#%d", subject.ID, subject.Attempt-1)]; subject.Attempt > 1 && (previous.IsZero() || time.Until(previous) > 0) {
		return nil, &client.ConflictError{Code: client.CodePreviousAttemptNotAborted}
	}
	if g.decisionTimes[key].IsZero() {
		g.decisionTimes[key], g.admissions = time.Now().Add(decisionLatency), append(g.admissions, key)
	}
	if g.sleepUnlocked(ctx, min(wait, time.Until(g.decisionTimes[key]))); time.Until(g.decisionTimes[key]) > 0 {
		return nil, client.ErrPending
	}
	decision := claim.Decision{ClaimID: subject.ID, Attempt: subject.Attempt, Outcome: claim.Abort, Time: g.decisionTimes[key]}
	if g.editDecision != nil {
		g.editDecision(&decision)
	}
	return &verify.Result{Decision: decision}, nil
}

func (g *fakeGateway) PostAmendments(ctx context.Context, subjects []*claim.Claim) (admittedCount int, err error) {
	g.mutex.Lock()
	g.maxAmendmentCount = max(g.maxAmendmentCount, len(subjects))
	g.mutex.Unlock()
	for index, subject := range subjects {
		if _, err := g.PostClaim(ctx, subject, 0); err != nil && !errors.Is(err, client.ErrPending) {
			return index, err
		}
	}
	return len(subjects), nil
}

func injectNothing(*claim.Claim) error { return nil }

func readLines(lines ...string) iter.Seq2[Row, error] {
	return ReadRows(strings.NewReader(strings.Join(lines, "\n")), ReadOptions{})
}

func collectOutcomes(ctx context.Context, gateway Gateway, rows iter.Seq2[Row, error]) (outcomes []Outcome, err error) {
	err = Submit(ctx, gateway, rows, SubmitOptions{Concurrency: 50, RetryTimeout: time.Minute}, func(outcome Outcome) error {
		outcomes = append(outcomes, outcome)
		return nil
	})
	return outcomes, err
}

func TestHistoriesKeepFileOrderThroughRetriesAndInterruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ids, lines []string
		for index := range 600 {
			id := strings.TrimSuffix(fmt.Sprintf("H%d~%d", index%7, index/7), "~0")
			ids, lines = append(ids, id), append(lines, formatJSON(id))
		}
		transientErrors := []error{api.ConvertError(client.ErrOverloaded), api.ConvertError(client.ErrUnavailable), nil, nil, nil, nil}
		gateway := newFakeGateway(nil)
		gateway.injectError = func(*claim.Claim) error { return transientErrors[gateway.random.IntN(len(transientErrors))] }

		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		outcomes, err := collectOutcomes(ctx, gateway, readLines(lines...))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Less(t, len(outcomes), len(ids))
		synctest.Wait()

		outcomes, err = collectOutcomes(t.Context(), gateway, readLines(lines...))
		require.NoError(t, err)
		require.Len(t, outcomes, len(ids))
		require.Len(t, gateway.admissions, len(ids))
		for index, id := range ids {
			require.Equal(t, id, outcomes[index].Result.Decision.ClaimID)
			if index >= 7 {
				require.Less(t, slices.Index(gateway.admissions, ids[index-7]+"#1"), slices.Index(gateway.admissions, id+"#1"))
			}
		}
		require.LessOrEqual(t, gateway.maxActiveCount, 50)
		require.Greater(t, gateway.maxActiveCount, 7, "amendments of one history must await their decisions concurrently")
		require.Greater(t, gateway.maxAmendmentCount, 1, "amendments of one history must share requests")
	})
}

func TestNextAttemptWaitsForTheDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, retry := newFakeGateway(injectNothing), newClaim("A~1")
		retry.Attempt = 2
		_, err := collectOutcomes(t.Context(), gateway, readLines(formatJSON("A"), formatJSON("A~1"), string(retry.Encode()), formatJSON("A~2")))
		require.NoError(t, err)
		require.Equal(t, []string{"A#1", "A~1#1", "A~1#2", "A~2#1"}, gateway.admissions)
	})
}

func TestRetryAbortedEndsAtACommitOrALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(time.Minute)
		gateway := newFakeGateway(func(subject *claim.Claim) error {
			switch {
			case subject.ID == "limited" && subject.Attempt > 3:
				return api.ConvertError(&client.ConflictError{Code: client.CodeAttemptLimit})
			case subject.ID == "resolved" && subject.Attempt > 1:
				return api.ConvertError(&client.ConflictError{Code: client.CodeResolved})
			case subject.ID == "outage" && subject.Attempt > 1 && time.Now().Before(outageEnd):
				return api.ConvertError(client.ErrUnavailable)
			}
			return nil
		})
		gateway.editDecision = func(decision *claim.Decision) {
			if decision.ClaimID == "abstained" {
				decision.Explanation = &claim.Explanation{Abstentions: 13}
			} else if strings.HasPrefix(decision.ClaimID, "outage") && decision.Attempt == 2 {
				decision.Outcome = claim.SemanticCommit
			}
		}
		// The second run repeats the file, and makes new attempts only of the claim that lacked answers.
		for _, lastAttempt := range []int{6, 12} {
			time.Sleep(time.Second)
			var results []string
			rows := readLines(formatJSON("limited"), formatJSON("resolved"), formatJSON("outage"), formatJSON("outage~1"), formatJSON("abstained"))
			options := SubmitOptions{Concurrency: 50, RetryTimeout: 2 * time.Minute, RetriesAborted: true}
			require.NoError(t, Submit(t.Context(), gateway, rows, options, func(outcome Outcome) error {
				require.NoError(t, outcome.Err)
				results = append(results, fmt.Sprint(outcome.Result.Decision.Outcome, outcome.Result.Decision.Attempt))
				return nil
			}))
			require.Equal(t, []string{"abort3", "abort1", "semantic_commit2", "semantic_commit2", fmt.Sprint("abort", lastAttempt)}, results)
			require.Len(t, gateway.admissions, 3+1+2+2+lastAttempt)
		}
	})
}

func TestFailedRowSkipsOnlyItsOwnHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newFakeGateway(func(subject *claim.Claim) error {
			if subject.ID == "B" {
				return api.ConvertError(&client.ConflictError{Code: client.CodeContentConflict})
			}
			return nil
		})
		lines := []string{formatJSON("A"), strings.Replace(formatJSON("A~1"), "482500", "-1", 1), formatJSON("B"), formatJSON("B~1")}
		for index := range 1000 { // Exceeds the window, so the failure must outlive its row.
			lines = append(lines, formatJSON(fmt.Sprint("C", index)))
		}
		outcomes, err := collectOutcomes(t.Context(), gateway, readLines(append(lines, formatJSON("A~2"))...))
		require.NoError(t, err)
		require.ErrorContains(t, outcomes[1].Err, "claimed_cents")
		require.ErrorContains(t, outcomes[2].Err, client.CodeContentConflict)
		require.ErrorContains(t, outcomes[3].Err, "line 3 failed")
		require.ErrorContains(t, outcomes[1004].Err, "line 2 failed")
		require.Len(t, gateway.admissions, 1001)
	})
}

func TestErrorsThatEndTheRun(t *testing.T) {
	overloaded := api.NewProblem(http.StatusTooManyRequests, api.CodeOverloaded, "")
	overloaded.RetryAfter = 40 * time.Second
	for failure, expectedRequestCount := range map[error]int{
		api.ErrUnauthorized: 1, errors.Join(api.ErrUnreachable, client.ErrUnavailable): 1, overloaded: 3,
	} {
		synctest.Test(t, func(t *testing.T) {
			requestCount := 0
			gateway := newFakeGateway(func(*claim.Claim) error { requestCount++; return failure })
			outcomes, err := collectOutcomes(t.Context(), gateway, readLines(formatJSON("A"), formatJSON("A~1")))
			require.ErrorIs(t, err, failure)
			require.Empty(t, outcomes)
			synctest.Wait()
			require.Equal(t, expectedRequestCount, requestCount)
		})
	}
}

func TestRowsBeforeAReadErrorAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes, err := collectOutcomes(t.Context(), newFakeGateway(injectNothing), readLines("["+formatJSON("A")+",{"))
		require.ErrorContains(t, err, "item 2")
		require.Len(t, outcomes, 1)
	})
}

func TestCSVOutputHoldsNoFormula(t *testing.T) {
	var output, diagnostics strings.Builder
	progress, writeOutcome := NewProgress(&output, &diagnostics, 3), NewCSVWriter(&output)
	for _, outcome := range []Outcome{
		{Row: Row{Location: "line 1"}, Result: &verify.Result{Decision: claim.Decision{
			ClaimID: "A", Attempt: 1, Outcome: claim.SemanticCommit, Verdict: claim.Approve, PayoutCents: new(int64(5)), ReasonCodes: []string{"X", "Y"},
		}}},
		{Row: Row{Location: "line 2", ClaimID: "-A1", Err: errors.New("=1+1;=2")}},
		{Row: Row{Location: "line 3", Err: errors.New("\t@SUM(1)")}},
	} {
		require.NoError(t, progress.ReportOutcome(outcome, writeOutcome))
	}
	require.Equal(t, strings.Join(csvHeadings, ",")+"\n"+
		"line 1,A,,1,semantic_commit,approve,5,X Y,,,false,,,false,,\n"+
		"line 2,'-A1,\"'=1+1,=2\",,,,,,,,,,,,,\n"+
		"line 3,,' @SUM(1),,,,,,,,,,,,,\n", output.String())
	require.EqualError(t, progress.Finish(), "2 of 3 rows failed")
	require.Contains(t, diagnostics.String(), "3 rows: 1 semantic commits, 0 verdict commits, 0 aborts, 2 failed")
}

func TestCSVOutputShowsNoPayoutForAHeldDecision(t *testing.T) {
	result := &verify.Result{
		Decision:   claim.Decision{Outcome: claim.SemanticCommit, Verdict: claim.Approve, PayoutCents: new(int64(5)), Hold: claim.PayoutDecrease},
		Resolution: &verify.Event{Record: record.Entry{Resolution: &record.Resolution{Action: record.KeepTotal, Verdict: claim.Approve, PayoutCents: 7}}},
	}
	require.Equal(t, ",,,0,semantic_commit,approve,,,,,false,payout_decrease,5,false,keep,7", strings.Join(formatCells(Outcome{Result: result}), ","))
}

func TestAbortedAmendmentIsRetriedBeforeTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newFakeGateway(injectNothing)
		gateway.editDecision = func(decision *claim.Decision) {
			if decision.ClaimID != "A~1" || decision.Attempt > 1 {
				decision.Outcome = claim.SemanticCommit
			}
		}
		rows, options := readLines(formatJSON("A"), formatJSON("A~1"), formatJSON("A~2")), SubmitOptions{Concurrency: 50, RetriesAborted: true}
		require.NoError(t, Submit(t.Context(), gateway, rows, options, func(outcome Outcome) error { return outcome.Err }))
		require.Equal(t, []string{"A#1", "A~1#1", "A~1#2", "A~2#1"}, gateway.admissions)
	})
}

func TestBareQuoteBeforeTheClaimIDSkipsTheRestOfItsHistory(t *testing.T) {
	formatLine := func(narrative, line string) string {
		return narrative + "," + line[:strings.LastIndexByte(line, ',')]
	}
	for _, narrative := range []string{`A 55" TV`, `Stolen: laptop, camera, 55" TV`} {
		synctest.Test(t, func(t *testing.T) {
			gateway := newFakeGateway(injectNothing)
			_, err := collectOutcomes(t.Context(), gateway, readLines(formatLine("attempt,narrative", csvHeader), formatLine(`1,"Theft, at night"`, formatCSVLine("A", "")),
				formatLine("1,"+narrative, formatCSVLine("A~1", "")), formatLine(`1,"Found, later"`, formatCSVLine("A~2", ""))))
			require.NoError(t, err)
			require.Equal(t, []string{"A#1"}, gateway.admissions, narrative)
		})
	}
}

func TestRetryWhoseAttemptIsTakenReportsTheAbort(t *testing.T) {
	for _, code := range []string{client.CodeContentConflict, client.CodeAlreadyCommitted} {
		synctest.Test(t, func(t *testing.T) {
			gateway := newFakeGateway(func(subject *claim.Claim) error {
				if subject.Attempt > 1 {
					return &client.ConflictError{Code: code}
				}
				return nil
			})
			rows, options := readLines(formatJSON("A"), formatJSON("A~1")), SubmitOptions{Concurrency: 50, RetriesAborted: true}
			require.NoError(t, Submit(t.Context(), gateway, rows, options, func(outcome Outcome) error { return outcome.Err }))
			require.Equal(t, []string{"A#1", "A~1#1"}, gateway.admissions)
		})
	}
}

func TestPrefixOfAnInvalidRowHidesNoClaimID(t *testing.T) {
	for _, prefix := range []string{",", byteOrderMark} {
		synctest.Test(t, func(t *testing.T) {
			gateway := newFakeGateway(injectNothing)
			input := csvHeader + formatCSVRow("A") + prefix + formatCSVRow("A~1") + formatCSVRow("A~2")
			_, err := collectOutcomes(t.Context(), gateway, readLines(input))
			require.NoError(t, err)
			require.Equal(t, []string{"A#1"}, gateway.admissions, "prefix %q", prefix)
		})
	}
}
