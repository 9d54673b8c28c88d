package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

func TestFastHedgingStopsWhenLatencyRepeats(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {latency_persistence: 1}, settings: {hedging: fast}}", func(t *testing.T, f *loadFixture) {
		f.offerLoad(peakInterval, 40*time.Second)
		extraCount := f.extraCount.Load()
		f.offerLoad(peakInterval, 400*peakInterval)
		require.Less(t, f.extraCount.Load()-extraCount, int64(200))
	})
}

func TestEarlyLossesOfABurstDoNotStopHedging(t *testing.T) {
	state := hedgingState{latency: latencyEstimator{median: 2 * time.Second, sampleCount: minLatencySampleCount}}
	for range 10 * maxLostHedgeCount {
		state.recordRace(time.Minute, 1, false)
	}
	require.True(t, state.shouldHedge(time.Minute+time.Second, claim.Digest{1}))
	require.False(t, state.shouldHedge(time.Minute+2*time.Second, claim.Digest{1}))
}

func TestModelThatMissesTheWindowFinishesItsCallsAfterTheDecision(t *testing.T) {
	const document = `
models: {settings: {stop_at_decision: true}}
events:
  - {at: 20s, set_family: {name: a, latency: {min: 12s, median: 12s, p99: 12s, max: 12s}}}
  - {at: 60s, set_family: {name: a, latency: {min: 2s, median: 2s, p99: 2s, max: 2s}}}`
	runWithLoadFixture(t, document, func(t *testing.T, f *loadFixture) {
		for _, expectedReason := range []string{ReasonStoppedAtDecision, "", ReasonStoppedAtDecision} {
			require.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason)
			decided := &Attempt{Ordinal: firstOrdinal, Claim: simmodel.GenerateClaim(1, 0, 0), Policy: checker.GetDefaultPolicy()}
			time.AfterFunc(100*time.Millisecond, decided.markDecided)
			require.Equal(t, expectedReason, f.EvaluateAttempt(t.Context(), decided).AbstentionReason)
			time.Sleep(20 * time.Second)
		}
	})
}

func TestBudgetBoundsTheCallsOfAClaimWithAndWithoutDeadReplicas(t *testing.T) {
	const claimCount = 10_000
	for voterCount, expectedCount := range map[int]float64{13: 26, 9: 26, 2: 6} {
		var budget callBudget
		budget.observeProgress(Progress{Progress: decision.Progress{ReplicaCount: 13, VoterCount: voterCount}})
		callCount := claimCount
		for range claimCount {
			for budget.earnCalls(2, 1); budget.allowsCall(revoteCall); callCount++ {
				budget.spendCall()
			}
		}
		require.InDelta(t, expectedCount, float64(voterCount*callCount)/claimCount, 0.2)
	}
}

func TestLargeBudgetNeverStopsHedgingOnIndependentLatencies(t *testing.T) {
	runWithLoadFixture(t, "models: {settings: {calls_per_ballot: 8}}", func(t *testing.T, f *loadFixture) {
		f.offerLoad(peakInterval, 20*time.Second)
		for range 20 {
			extraCount := f.extraCount.Load()
			f.offerLoad(peakInterval, 200*peakInterval)
			require.Greater(t, f.extraCount.Load()-extraCount, int64(4*200))
		}
	})
}
