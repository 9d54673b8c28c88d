package console

import (
	"errors"
	"fmt"
	"slices"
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
	a.addPage(client.Page{Results: []verify.Result{{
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

func TestUnreachableNodeCountsAgainstFaultBudgetBetweenSamples(t *testing.T) {
	a := newActivity(startTime)
	a.startLog([]record.Status{{Replicas: slices.Repeat([]record.ReplicaStatus{{Responsive: true, ModelAvailable: true}}, 4)}})
	for _, isReachable := range []bool{false, true} {
		built := a.buildReport()
		built.setNodes([][]client.NodeHealth{{{Index: 2, Reachable: isReachable}}})
		require.Equal(t, isReachable, built.Committees[0].Replicas[2].Responsive)
		require.Equal(t, isReachable, built.Committees[0].FaultBudget.Remaining == 1)
	}
}

func TestQueueKeepsItsReleasedOrder(t *testing.T) {
	a, page := newStartedActivity(), client.QueuePage{Total: 2}
	for _, claimID := range []string{"old", "new"} {
		page.Items = append(page.Items, client.QueueItem{Event: verify.Event{Record: record.Entry{Decision: &claim.Decision{ClaimID: claimID}}}})
	}
	a.setQueue(page)
	a.setQueue(page)
	require.Equal(t, []string{"new", "old"}, listClaimIDs(a.buildReport().Queue))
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

func TestActivityIsBoundedAndKeepsRareEvents(t *testing.T) {
	a := newStartedActivity()
	addEvent := func(entry record.Entry) { a.addPage(client.Page{Events: []verify.Event{{Record: entry}}}) }
	addEvent(record.Entry{Kind: record.KindAdmin, Time: startTime, Admin: &record.Admin{
		Applied: true, Command: record.AdminCommand{Action: record.ActionReinstateReplica, Replica: 6},
	}})
	for index := range uint64(2 * maxEventCount) {
		a.addDecision(fmt.Sprint(index), claim.Abort, index)
		addEvent(record.Entry{Kind: record.KindRecalibration, Time: startTime, Recalibration: &record.Recalibration{Family: "a", Baseline: 0.25, Cause: "divergence_increase"}})
	}
	for range maxSampleCount + 1 {
		a.takeSample(startTime, nil, nil)
	}
	built := a.buildReport()
	require.Len(t, built.Decisions, maxDecisionCount)
	require.Len(t, built.Samples, maxSampleCount)
	require.Equal(t, []observedEvent{
		{TimeMilliseconds: 1_000_000, Kind: record.KindRecalibration, Summary: "The baseline of family a moved from 0.0% to 25.0% because its divergence rose."},
		{TimeMilliseconds: 1_000_000, Kind: record.KindAdmin, Summary: "The admin command to reinstate replica 6 was applied."},
	}, built.Events[maxEventCount-1:])
}

func TestOlderRecordsOfAnotherCommitteeDisplaceNoNewerOnes(t *testing.T) {
	a, newestTime := newStartedActivity(), startTime.Add(time.Hour)
	for _, instant := range append([]time.Time{newestTime}, slices.Repeat([]time.Time{startTime}, maxEventCount)...) {
		a.addPage(client.Page{
			Results: []verify.Result{{Decision: claim.Decision{Time: instant}}},
			Events:  []verify.Event{{Record: record.Entry{Kind: record.KindRecalibration, Time: instant, Recalibration: &record.Recalibration{}}}},
		})
	}
	built := a.buildReport()
	require.Equal(t, newestTime.UnixMilli(), built.Decisions[0].TimeMilliseconds)
	require.Equal(t, newestTime.UnixMilli(), built.Events[0].TimeMilliseconds)
}

func TestWaitingCommitCountsAsHeldAndGetsItsFinalization(t *testing.T) {
	a, finalized := newStartedActivity(), &record.Finalization{ClaimID: "A", DecisionSequence: 1, Verdict: claim.Deny}
	a.addPage(client.Page{Results: []verify.Result{{Decision: claim.Decision{ClaimID: "A", Sequence: 1, Outcome: claim.SemanticCommit, Hold: claim.AwaitingBallots}}}})
	a.addDecision("B", claim.SemanticCommit, 10)
	a.addPage(client.Page{Events: []verify.Event{{Record: record.Entry{Kind: record.KindFinalization, Finalization: finalized}}}})
	a.takeSample(startTime.Add(time.Second), nil, nil)
	built := a.buildReport()
	require.Equal(t, map[claim.Outcome]int{claim.SemanticCommit: 1}, built.Samples[0].HeldCounts)
	require.Equal(t, []*record.Finalization{nil, finalized}, []*record.Finalization{built.Decisions[0].Finalization, built.Decisions[1].Finalization})
}
