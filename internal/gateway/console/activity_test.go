package console

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var startTime = time.UnixMilli(1_000_000)

// newStartedActivity has two committees, of which the second already holds 10 records.
func newStartedActivity() *activity {
	started := newActivity(startTime)
	started.startLog([]record.Status{{}, {Committee: 1, LogSize: 10}})
	return started
}

func (a *activity) addDecision(claimID string, outcome claim.Outcome, index uint64) {
	a.addPage(startTime, client.Page{Results: []verify.Result{{
		Decision:    claim.Decision{ClaimID: claimID, Outcome: outcome},
		Certificate: verify.Certificate{Index: index, Checkpoint: "quorate/test/1\n"},
	}}})
}

func listClaimIDs(decisions []observedDecision) (claimIDs []string) {
	for _, observed := range decisions {
		claimIDs = append(claimIDs, observed.Decision.ClaimID)
	}
	return claimIDs
}

func TestQueueHoldsHistoriesWhoseLatestDecisionIsNotPayable(t *testing.T) {
	a := newStartedActivity()
	a.addDecision("retried", claim.Abort, 0)
	a.addDecision("aborted", claim.Abort, 1)
	a.addDecision("settled", claim.VerdictCommit, 2)
	a.addDecision("appealed", claim.SemanticCommit, 3)
	a.addDecision("retried", claim.SemanticCommit, 4)
	a.addDecision("settled~1", claim.SemanticCommit, 5)
	a.addDecision("appealed~1", claim.VerdictCommit, 6)
	a.addDecision("aborted", claim.Abort, 7)
	require.Equal(t, []string{"aborted", "appealed~1"}, listClaimIDs(a.buildReport().Queue))
}

func TestRecordsBeforeStartDoNotCountAsThroughput(t *testing.T) {
	a := newStartedActivity()
	a.addDecision("old", claim.SemanticCommit, 9)
	a.addDecision("new", claim.Abort, 10)
	a.addLatency(200 * time.Millisecond)
	a.takeSample(startTime.Add(5*time.Second), nil, nil)
	a.takeSample(startTime.Add(11*time.Second), nil, nil)

	built, latency := a.buildReport(), &latencyQuantiles{P50Milliseconds: 200, P99Milliseconds: 200}
	require.Equal(t, []sample{
		{TimeMilliseconds: 1_005_000, DurationMilliseconds: 5000, Counts: map[claim.Outcome]int{claim.Abort: 1}, Latency: latency},
		{TimeMilliseconds: 1_011_000, DurationMilliseconds: 6000, Counts: map[claim.Outcome]int{}},
	}, built.Samples)
	require.Equal(t, latency, built.Latency)
	require.Equal(t, []string{"new", "old"}, listClaimIDs(built.Decisions))
	require.Zero(t, built.Decisions[1].TimeMilliseconds)
}

func TestFailedStatusReadIsReportedBesideLastStatus(t *testing.T) {
	a := newStartedActivity()
	a.takeSample(startTime, nil, errors.New("no quorum"))
	require.Equal(t, "no quorum", a.buildReport().Error)
	require.Len(t, a.buildReport().Committees, 2)
	a.takeSample(startTime, a.statuses, nil)
	require.Empty(t, a.buildReport().Error)
}

func TestActivityIsBounded(t *testing.T) {
	a := newStartedActivity()
	for index := range uint64(maxQueueLength + 1) {
		a.addDecision(fmt.Sprint(index), claim.Abort, index)
	}
	for range maxSampleCount + 1 {
		a.takeSample(startTime, nil, nil)
	}
	built := a.buildReport()
	require.Equal(t, maxQueueLength, built.QueueLength)
	require.Len(t, built.Queue, maxQueueRowCount)
	require.Len(t, a.decisions, maxDecisionCount)
	require.Len(t, a.samples, maxSampleCount)
}
