package client

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

var (
	hedgingScenarioPath = flag.String("hedging-scenario", "", "scenario file whose models TestPrintHedging measures")
	hedgingDeadCount    = flag.Int("hedging-dead", 0, "dead replicas in TestPrintHedging")
	hedgingDuration     = flag.Duration("hedging-duration", 30*time.Minute, "virtual duration of the load in TestPrintHedging")
	hedgingBurstCount   = flag.Int("hedging-burst", 0, "claims that arrive together after the load in TestPrintHedging")
)

const (
	// localRoundInterval gives the delays of a committee in one site.
	localRoundInterval = 40 * time.Millisecond
	// Rounds of testRoundInterval take less CPU time, and add serviceSeconds to a wait.
	testRoundInterval = 100 * time.Millisecond
	serviceSeconds    = 0.5
	racingSettings    = "settings: {calls_per_ballot: 1.68}"
)

// hedgingLoad is the peak rate for a duration, and then a burst, on 13 replicas whose models disagree.
type hedgingLoad struct {
	simulationOptions
	duration   time.Duration
	burstCount int
}

// hedgingResult has its costs per claim.
type hedgingResult struct{ medianSeconds, p99Seconds, callCount, modelSeconds, payableShare float64 }

func (load hedgingLoad) measureHedging(t *testing.T) (result hedgingResult) {
	if testing.Short() && load.burstCount == 0 {
		t.Skip("minutes of virtual load are slow under the race detector")
	}
	var nanoseconds atomic.Int64
	load.replicaCount, load.hasModelErrors = 13, true
	load.wrapModel = func(ask askFunction) askFunction {
		return func(ctx context.Context, call model.Call) (model.Reply, error) {
			defer func(start time.Time) { nanoseconds.Add(int64(time.Since(start))) }(time.Now())
			return ask(ctx, call)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, load.simulationOptions)
		if load.deadCount > 0 {
			time.Sleep(simulatedExpiry) // Decisions wait for the dead replicas until they are absent.
		}
		var group claimGroup
		s.submitLoad(&group, peakRate, load.duration)
		s.submitBurst(&group, load.burstCount)
		s.waitForClaims(&group)
		require.Zero(t, group.refusedCount)
		claimCount := float64(group.claimCount)
		result = hedgingResult{
			medianSeconds: group.getWait(50).Seconds(), p99Seconds: group.getWait(99).Seconds(), callCount: float64(s.callCount.Load()) / claimCount,
			modelSeconds: time.Duration(nanoseconds.Load()).Seconds() / claimCount, payableShare: 1 - float64(group.weakCount)/claimCount,
		}
	})
	return result
}

func TestDefaultHedgingAddsNoCallsWithinTheAnswerWindow(t *testing.T) {
	t.Parallel()
	result := hedgingLoad{simulationOptions{roundInterval: testRoundInterval}, 20 * time.Second, 0}.measureHedging(t)
	require.Less(t, result.p99Seconds, 8.5+serviceSeconds)
	require.Less(t, result.callCount, 13.5, "only second ballots add calls")
}

func TestRacingCutsTheTailWithinItsCost(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	options := simulationOptions{scenario: "models: {" + racingSettings + "}", roundInterval: testRoundInterval}
	for _, test := range []struct {
		load                          hedgingLoad
		maxCallCount, maxModelSeconds float64
	}{
		// The calls of a burst vary with the order of the goroutines, so their bound is the budget.
		{hedgingLoad{options, 27 * time.Second, 1200}, 13 * 1.68, 36},
		{hedgingLoad{options, 135 * time.Second, 0}, 18, 34},
	} {
		result := test.load.measureHedging(t)
		// Most claims wait for the slowest of 13 ballots, so the p99 falls less than the median. It is 8.5 s without racing.
		require.Less(t, result.medianSeconds, 4.9+serviceSeconds)
		require.Less(t, result.p99Seconds, 7.3+serviceSeconds)
		require.Less(t, result.callCount, test.maxCallCount)
		require.Less(t, result.modelSeconds, test.maxModelSeconds)
	}
}

func TestHedgingStaysWithinItsBudgetUntilDeadReplicasAreAbsent(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		options := loadRacingHardClaims()
		options.replicaCount, options.deadCount, options.hasModelErrors = 13, 4, true
		s := startSimulation(t, options)
		var early, late claimGroup
		s.submitLoad(&early, peakRate, simulatedExpiry/2-s.getTime())
		s.submitLoad(&late, peakRate, simulatedExpiry/2)
		s.waitForClaims(&early, &late)
		require.Zero(t, early.refusedCount+late.refusedCount)
		// A claim waits for its ballots, and until the replicas that failed at the time 0 are absent.
		require.Less(t, early.lastDecisionTime.Seconds(), simulatedExpiry.Seconds()+serviceSeconds)
		require.Less(t, late.getWait(100).Seconds(), simulatedExpiry.Seconds()/2+serviceSeconds)
		const initialBudgets = 9 * 128
		require.Less(t, float64(s.callCount.Load()), 13*1.68*float64(early.claimCount+late.claimCount)+initialBudgets)
	})
}

func loadRacingHardClaims() simulationOptions {
	document := string(mustGet(os.ReadFile("../scenarios/hard-claims/healthy.yaml")))
	return simulationOptions{scenario: strings.Replace(document, "\nmodels:\n", "\nmodels:\n  "+racingSettings+"\n", 1), roundInterval: testRoundInterval}
}

func TestHedgingCutsTheTailOfHardClaimsWithinItsBudget(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	options := loadRacingHardClaims()
	for _, options.deadCount = range []int{0, 4} {
		result := hedgingLoad{options, 135 * time.Second, 0}.measureHedging(t)
		require.Less(t, result.p99Seconds, 7.5+serviceSeconds)
		// The initial budgets add up to 1.1 calls for each of these 1,500 claims.
		require.Less(t, result.callCount, 13*1.68+1.1)
		// With four replicas dead, a commit needs the first answers of all others.
		require.Greater(t, result.payableShare, map[int]float64{0: 0.9, 4: 0.82}[options.deadCount])
	}
}

func TestAdmissionLeavesALargeBudgetOfHedgesUsable(t *testing.T) {
	t.Parallel()
	options := simulationOptions{scenario: "models: {settings: {hedging: fast}}", roundInterval: testRoundInterval}
	require.Greater(t, hedgingLoad{options, 90 * time.Second, 0}.measureHedging(t).callCount, 37.0, "nearly every ballot starts with three calls")
}

func TestSlowOrderingAddsNoHedges(t *testing.T) {
	t.Parallel()
	require.Less(t, hedgingLoad{simulationOptions{scenario: "models: {" + racingSettings + "}", roundInterval: 325 * time.Millisecond}, 45 * time.Second, 0}.measureHedging(t).callCount, 19.0)
}

func TestHedgingStopsWhenLatencyRepeats(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	options := simulationOptions{scenario: "models: {defaults: {latency_persistence: 1}, " + racingSettings + "}", roundInterval: testRoundInterval}
	require.Less(t, hedgingLoad{options, 135 * time.Second, 0}.measureHedging(t).callCount, 15.5)
}

// TestPrintHedging prints one point of the plot that scripts/plot_hedging.py draws.
func TestPrintHedging(t *testing.T) {
	if *hedgingScenarioPath == "" {
		t.Skip("a measurement; set -hedging-scenario to run it")
	}
	options := simulationOptions{scenario: string(mustGet(os.ReadFile(*hedgingScenarioPath))), deadCount: *hedgingDeadCount, roundInterval: localRoundInterval}
	result := hedgingLoad{options, *hedgingDuration, *hedgingBurstCount}.measureHedging(t)
	fmt.Printf(`{"p99_seconds": %.2f, "calls": %.1f, "model_seconds": %.1f, "payable_percent": %.1f}`+"\n",
		result.p99Seconds, result.callCount, result.modelSeconds, 100*result.payableShare)
}
