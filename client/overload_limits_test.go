package client

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestOverloadIsNotAssumedForAColdModelOf18Seconds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		s := startSimulation(t, simulationOptions{scenario: "models: {defaults: {" + formatConstantLatency(18) + "}}"})
		var onset, later claimGroup
		s.submitLoad(&onset, peakRate, 40*time.Second)
		s.submitLoad(&later, peakRate, 10*time.Second)
		s.waitForClaims(&onset, &later)
		require.Zero(t, later.refusedCount+later.weakCount+onset.weakCount)
		require.Zero(t, onset.refusedCount)
	})
}

// The models have capacity for every claim, but the ledger holds only about those of 10 s.
func TestFullLedgerRefusesClaimsBeforeTheyAreSigned(t *testing.T) {
	const claimsPerSecond, maxOpenCount = 30, 300
	claimBytes := len(simmodel.GenerateClaim(*simulationSeed, 0, 1).Encode())
	for name, options := range map[string]ledger.Options{"count": {MaxOpenTallies: maxOpenCount}, "bytes": {MaxOpenClaimBytes: uint64(maxOpenCount * claimBytes)}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				s := startSimulation(t, simulationOptions{scenario: "models: {defaults: {" + formatConstantLatency(15) + "}}", ledgerOptions: options})
				var onset, overload, later claimGroup
				s.submitLoad(&onset, claimsPerSecond, 5*time.Second)
				s.submitLoad(&overload, claimsPerSecond, 25*time.Second)
				s.waitForClaims(&onset, &overload)
				time.Sleep(2 * time.Second)
				s.submitBurst(&later, 20)
				s.waitForClaims(&onset, &overload, &later)
				require.Zero(t, s.countStatus(wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL))
				require.Zero(t, onset.refusedCount+later.refusedCount)
				require.Positive(t, overload.refusedCount)
				require.Greater(t, len(onset.waits)+len(overload.waits), maxOpenCount*3/2)
			})
		})
	}
}

// Behind the only bridge of a partition at 11 Mbit/s, real nodes order a claim in 11.5 s at the median, which is two rounds here.
func TestClaimsBehindASlowBridgeAreRefusedOrDecidedInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		s := startSimulation(t, simulationOptions{roundInterval: 5750 * time.Millisecond, allowsLongWaits: true})
		var claims claimGroup
		s.submitLoad(&claims, peakRate, 20*time.Second)
		s.waitForClaims(&claims)
		knownissue.ExpectFailure(t, "slow-bridge-stops-ordering.md", func(t testing.TB) { require.Less(t, claims.getWait(100), 30*time.Second) })
	})
}

// submitDuringSlowdown saturates an endpoint whose latency then rises from 2 s to latencySeconds.
func submitDuringSlowdown(t *testing.T, latencySeconds int) *claimGroup {
	s := startSimulation(t, simulationOptions{
		scenario:        "models: {settings: {max_concurrency: 32}, defaults: {slots: 32, " + formatConstantLatency(2) + "}}\nevents: [" + formatSlowdown(latencySeconds) + "]",
		allowsLongWaits: latencySeconds > 8,
	})
	var claims claimGroup
	s.submitLoad(&claims, 30, 25*time.Second)
	s.waitForClaims(&claims)
	return &claims
}

func TestOverloadByAThreefoldSlowdownReachesNoAdjuster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { require.Zero(t, submitDuringSlowdown(t, 6).weakCount) })
}

func TestOverloadByAnEightfoldSlowdownReachesNoAdjuster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		claims := submitDuringSlowdown(t, 16)
		require.Zero(t, claims.weakCount)
		knownissue.ExpectFailure(t, "undeclared-limit-delays-claims.md", func(t testing.TB) { require.Less(t, claims.getWait(100), 30*time.Second) })
	})
}

func TestClaimsAtAHangOfAllEndpointsAreDecidedInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var isHanging atomic.Bool
		s := startSimulation(t, simulationOptions{wrapModel: func(ask askFunction) askFunction {
			return func(ctx context.Context, call model.Call) (model.Reply, error) {
				if isHanging.Load() {
					<-ctx.Done()
					return model.Reply{}, ctx.Err()
				}
				return ask(ctx, call)
			}
		}})
		var claims claimGroup
		s.submitLoad(&claims, peakRate, 15*time.Second)
		isHanging.Store(true)
		s.submitLoad(&claims, peakRate, 15*time.Second)
		s.waitForClaims(&claims)
		require.Positive(t, claims.weakCount)
		require.Less(t, claims.getWait(100), 30*time.Second)
	})
}

// The test is not parallel, because it changes the memory limit of the process while the voters start.
func TestOverloadOfMemoryCountsDecidedTallies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxOpenCount, bytesPerAttempt = 100, 56 << 10
		modelCount := 0
		previousLimit := debug.SetMemoryLimit(maxOpenCount * bytesPerAttempt)
		defer debug.SetMemoryLimit(previousLimit)
		s := startSimulation(t, simulationOptions{replicaCount: 4, wrapModel: func(ask askFunction) askFunction {
			if modelCount++; modelCount > 1 {
				return ask
			}
			return func(ctx context.Context, _ model.Call) (model.Reply, error) {
				<-ctx.Done()
				return model.Reply{}, ctx.Err()
			}
		}})
		debug.SetMemoryLimit(previousLimit)
		var claims claimGroup
		s.submitLoad(&claims, peakRate, 18*time.Second)
		s.mutex.Lock()
		openCount := s.ledger.GetOpenCount()
		s.mutex.Unlock()
		s.waitForClaims(&claims)
		require.Equal(t, maxOpenCount, openCount)
	})
}
