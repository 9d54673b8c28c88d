package client

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

var (
	simulationSeed        = flag.Uint64("overload-seed", 1, "seed of the simulated overloads")
	simulatedReplicaCount = flag.Int("overload-replicas", 4, "committee size in the simulated overloads, up to 13")
	simulatedDivergence   = flag.Float64("overload-divergence", 0, "share of divergent answers in the simulated overloads")
	isFullSimulation      = flag.Bool("overload-full", false, "give the bursts on small endpoints 2,000 claims")
)

const burstCount = 2000

var errRateLimited = &model.EndpointError{Cause: errors.New("HTTP 429"), IsTransient: true, IsRateLimited: true}

// rejectCalls returns a provider that answers 429 if a predicate holds. newPredicate runs once for each replica.
func rejectCalls(newPredicate func() func(model.Call) bool) func(askFunction) askFunction {
	return func(ask askFunction) askFunction {
		isRejected := newPredicate()
		return func(ctx context.Context, call model.Call) (model.Reply, error) {
			if isRejected(call) {
				return model.Reply{}, errRateLimited
			}
			return ask(ctx, call)
		}
	}
}

func limitCallRate(callsPerSecond int) func(askFunction) askFunction {
	return rejectCalls(func() func(model.Call) bool {
		limiter := rate.NewLimiter(rate.Limit(callsPerSecond), callsPerSecond)
		return func(model.Call) bool { return !limiter.Allow() }
	})
}

func formatConstantLatency(seconds int) string {
	return fmt.Sprintf("latency: {min: %[1]ds, median: %[1]ds, p99: %[1]ds, max: %[1]ds}", seconds)
}

func TestOverloadOfOneClaimOrOneMomentEndsWithIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		rejectedID := simmodel.GenerateClaim(*simulationSeed, 50, 1).ID
		var isRejecting atomic.Bool
		s := startSimulation(t, simulationOptions{wrapModel: rejectCalls(func() func(model.Call) bool {
			return func(call model.Call) bool { return call.Claim.ID == rejectedID || isRejecting.Load() }
		})})
		var steady, burst claimGroup
		s.submitLoad(&steady, peakRate, 15*time.Second)
		for _, duration := range []time.Duration{150 * time.Millisecond, time.Second} {
			isRejecting.Store(true)
			s.submitLoad(&steady, peakRate, duration)
			isRejecting.Store(false)
			s.submitLoad(&steady, peakRate, 5*time.Second)
		}
		s.submitLoad(&steady, peakRate, 15*time.Second)
		s.submitBurst(&burst, burstCount)
		s.waitForClaims(&steady, &burst)
		require.Zero(t, steady.refusedCount+burst.refusedCount)
		require.Equal(t, 1, steady.weakCount+burst.weakCount)
		require.Less(t, burst.getWait(99), 10*time.Second)
	})
}

func TestOverloadIsNotAssumedForAFirstBurstAcrossSites(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		s := startSimulation(t, simulationOptions{roundInterval: 300 * time.Millisecond})
		var burst claimGroup
		s.submitBurst(&burst, burstCount)
		s.waitForClaims(&burst)
		require.Zero(t, burst.refusedCount+burst.weakCount)
		require.Less(t, burst.getWait(99), 11*time.Second)
	})
}

func TestOverloadOfASmallEndpointReachesNoAdjuster(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	for name, test := range map[string]struct {
		simulationOptions
		claimCount     int
		callsPerSecond float64
	}{
		"1 slot":             {simulationOptions{scenario: "models: {settings: {max_concurrency: 1}, defaults: {slots: 1, " + formatConstantLatency(2) + "}}"}, 40, 0.5},
		"64 slots":           {simulationOptions{scenario: "models: {defaults: {slots: 64}}"}, 600, 27},
		"16 slots, f dead":   {simulationOptions{scenario: "models: {settings: {max_concurrency: 16}, defaults: {slots: 16}}", deadCount: (*simulatedReplicaCount - 1) / 3}, 300, 6.7},
		"25 calls a second":  {simulationOptions{scenario: "models: {settings: {requests_per_minute: 1500}}", wrapModel: limitCallRate(25)}, 600, 25},
		"undeclared slots":   {simulationOptions{scenario: "models: {defaults: {slots: 16}}", allowsLongWaits: true}, 300, 6.7},
		"undeclared 4 slots": {simulationOptions{scenario: "models: {defaults: {slots: 4}}", allowsLongWaits: true}, 150, 1.67},
		"undeclared 1 slot":  {simulationOptions{scenario: "models: {defaults: {slots: 1, " + formatConstantLatency(2) + "}}", allowsLongWaits: true}, 40, 0.5},
		"undeclared, f dead": {simulationOptions{scenario: "models: {defaults: {slots: 16}}", deadCount: (*simulatedReplicaCount - 1) / 3, allowsLongWaits: true}, 300, 6.7},
		"undeclared rate":    {simulationOptions{wrapModel: limitCallRate(25), allowsLongWaits: true}, 600, 25},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				if *isFullSimulation {
					test.claimCount = burstCount
				}
				s, burst := startSimulation(t, test.simulationOptions), claimGroup{isRetried: true}
				s.submitBurst(&burst, test.claimCount)
				s.waitForClaims(&burst)
				// With f replicas dead, every decision needs the slowest of the others.
				require.LessOrEqual(t, burst.weakCount, test.claimCount*(1+min(test.deadCount, 1))/200)
				require.Less(t, burst.lastDecisionTime.Seconds(), 20+1.15*float64(test.claimCount)/test.callsPerSecond)
			})
		})
	}
}

func TestOverloadByABurstDisplacesOnlyLaterClaimsOnASlowMachine(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		s := startSimulation(t, simulationOptions{voteRate: 100})
		var claims claimGroup
		s.submitLoad(&claims, peakRate, 10*time.Second)
		s.submitBurst(&claims, burstCount)
		s.submitLoad(&claims, peakRate, 25*time.Second)
		s.waitForClaims(&claims)
		require.Zero(t, claims.refusedCount+claims.weakCount)
	})
}

func TestOverloadByOneKeyKeepsTheGoodputAndSparesAnotherKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const voteRate = 40
		var s *simulation
		// unusedNanoseconds is the longest time for which a replica had dispersed nothing when the last call began.
		var unusedNanoseconds, lastReplyNanoseconds atomic.Int64
		s = startSimulation(t, simulationOptions{voteRate: voteRate, wrapModel: func(ask askFunction) askFunction {
			return func(ctx context.Context, call model.Call) (model.Reply, error) {
				dispersalCount := int64(math.MaxInt64)
				for _, replica := range s.replicas {
					dispersalCount = min(dispersalCount, replica.dispersalCount.Load())
				}
				unusedNanoseconds.Store(int64(s.getTime()) - dispersalCount*int64(time.Second)/voteRate)
				reply, err := ask(ctx, call)
				if err == nil {
					lastReplyNanoseconds.Store(int64(s.getTime()))
				}
				return reply, err
			}
		}})
		flood, light := claimGroup{clientIndexes: []int{0}}, claimGroup{clientIndexes: []int{1}}
		startTime := s.getTime()
		for range 25 {
			s.submitBurst(&flood, 5*voteRate)
			s.submitLoad(&light, peakRate, time.Second)
		}
		s.waitForClaims(&flood, &light)
		require.Positive(t, flood.refusedCount)
		require.Zero(t, light.refusedCount+light.weakCount+flood.weakCount)
		// Dispersal may be idle only until the first claims are ordered and answered, and while the last calls run.
		firstVoteTime := startTime + 2*time.Second
		require.Less(t, time.Duration(unusedNanoseconds.Load()), firstVoteTime)
		decidedCount := int64(len(flood.waits) + len(light.waits))
		for _, replica := range s.replicas {
			require.LessOrEqual(t, replica.dispersalCount.Load(), decidedCount)
		}
		busyDuration := time.Duration(decidedCount) * time.Second / voteRate
		lastVoteTime := max(firstVoteTime+busyDuration, time.Duration(lastReplyNanoseconds.Load()))
		require.Less(t, max(flood.lastDecisionTime, light.lastDecisionTime), lastVoteTime+time.Second)
	})
}

func TestOverloadEndsSoonAfterItsCause(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var isLimited atomic.Bool
		s := startSimulation(t, simulationOptions{wrapModel: rejectCalls(func() func(model.Call) bool {
			limiter := rate.NewLimiter(3, 3)
			return func(model.Call) bool { return isLimited.Load() && !limiter.Allow() }
		})})
		var during, after claimGroup
		s.submitLoad(&during, peakRate, 5*time.Second)
		isLimited.Store(true)
		s.submitLoad(&during, peakRate, 40*time.Second)
		isLimited.Store(false)
		s.submitLoad(&during, peakRate, 25*time.Second)
		s.submitBurst(&after, burstCount/2)
		s.waitForClaims(&during, &after)
		require.Positive(t, during.refusedCount)
		require.Zero(t, after.refusedCount+after.weakCount)
	})
}

func TestOverloadIsNotAssumedForSlowModels(t *testing.T) {
	for name, document := range map[string]string{
		"12 s":          "models: {defaults: {" + formatConstantLatency(12) + "}}",
		"long tail":     "models: {defaults: {latency: {min: 2s, median: 7s, p99: 17s, max: 18s}}}",
		"slows to 12 s": "events: [" + formatSlowdown(12) + "]",
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				s := startSimulation(t, simulationOptions{scenario: document})
				var onset, later claimGroup
				s.submitLoad(&onset, peakRate/2, 40*time.Second)
				s.submitLoad(&later, peakRate/2, 20*time.Second)
				s.waitForClaims(&onset, &later)
				require.Zero(t, later.refusedCount+later.weakCount+onset.weakCount)
			})
		})
	}
}

func formatSlowdown(seconds int) (events string) {
	for _, family := range "abcd" {
		events += fmt.Sprintf("{at: 12s, set_family: {name: %c, %s}},", family, formatConstantLatency(seconds))
	}
	return events
}

func TestOverloadUnderRulesVersion2IsRefusedBeforeSigning(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		s := startSimulation(t, simulationOptions{rulesVersion: 2, scenario: "models: {settings: {max_concurrency: 64}, defaults: {slots: 64}}"})
		steady, burst := claimGroup{}, claimGroup{isRetried: true, clientIndexes: []int{0}}
		s.submitLoad(&steady, peakRate, 15*time.Second)
		s.submitBurst(&burst, 600)
		s.waitForClaims(&steady, &burst)
		require.Positive(t, burst.refusedCount)
		require.Zero(t, steady.refusedCount+steady.weakCount+burst.weakCount)
	})
}

func TestOverloadThatStopsTheVotingClockStillRejectsClaims(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		s := startSimulation(t, simulationOptions{scenario: "models: {settings: {max_concurrency: 1}, defaults: {slots: 1, " + formatConstantLatency(2) + "}}"})
		s.isDispersalStalled.Store(true)
		var burst claimGroup
		s.submitBurst(&burst, 40)
		s.waitForClaims(&burst)
		require.Positive(t, burst.refusedCount)
	})
}
