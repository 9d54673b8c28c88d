package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestOverloadLeavesNoBacklogAfterTheCapacityReturns(t *testing.T) {
	if !*isFullSimulation {
		t.Skip("needs -overload-full, because it decides 27,000 claims")
	}
	runInVirtualTime(t, func(t *testing.T) {
		const claimsPerSecond, voteRate = 500, 1200
		s := startSimulation(t, simulationOptions{voteRate: voteRate, roundInterval: 300 * time.Millisecond})
		backlog, later := claimGroup{isRetried: true}, claimGroup{isRetried: true}
		s.submitLoad(&backlog, claimsPerSecond, 5*time.Second)
		s.setVoteRate(voteRate / 12)
		s.isDispersalStalled.Store(true)
		s.submitLoad(&backlog, claimsPerSecond, 25*time.Second)
		s.setVoteRate(voteRate)
		s.isDispersalStalled.Store(false)
		recoveryTime := s.getTime()
		s.submitLoad(&later, claimsPerSecond, 25*time.Second)
		s.waitForClaims(&backlog, &later)
		require.Less(t, backlog.lastDecisionTime-recoveryTime, 30*time.Second)
	})
}

func TestOverloadThatPersistsKeepsTheWaitShort(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	runInVirtualTime(t, func(t *testing.T) {
		const voteRate = 500
		s, duration := startSimulation(t, simulationOptions{voteRate: voteRate}), 5*time.Second
		if *isFullSimulation {
			duration = 25 * time.Second
		}
		var claims claimGroup
		s.submitLoad(&claims, 4*voteRate, duration)
		s.waitForClaims(&claims)
		require.Zero(t, claims.weakCount)
		require.Greater(t, float64(len(claims.waits)), voteRate*duration.Seconds())
		require.Less(t, claims.getWait(95), 12*time.Second)
	})
}

func TestOverloadByABrownoutDuringABurstSparesTheAdmittedClaims(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	runInVirtualTime(t, func(t *testing.T) {
		var isSlow atomic.Bool
		modelCount := 0
		s := startSimulation(t, simulationOptions{allowsLongWaits: true, wrapModel: func(ask askFunction) askFunction {
			var callCount atomic.Int64
			modelCount++
			isAffected := modelCount%2 == 0
			return func(ctx context.Context, call model.Call) (model.Reply, error) {
				defer callCount.Add(-1)
				if callCount.Add(1) > 200 {
					return model.Reply{}, errRateLimited
				}
				startTime, isSlowCall := time.Now(), isAffected && isSlow.Load()
				reply, err := ask(ctx, call)
				if isSlowCall && !delay.Sleep(ctx, 2*time.Since(startTime)) {
					return model.Reply{}, ctx.Err()
				}
				return reply, err
			}
		}})
		claims := claimGroup{isRetried: true}
		s.submitLoad(&claims, peakRate, 10*time.Second)
		s.submitBurst(&claims, burstCount)
		s.submitLoad(&claims, peakRate, 3*time.Second)
		isSlow.Store(true)
		s.submitLoad(&claims, peakRate, 22*time.Second)
		isSlow.Store(false)
		s.waitForClaims(&claims)
		// One slow call in 40 takes longer than the expiry even without a queue.
		require.LessOrEqual(t, claims.weakCount, claims.claimCount/250)
	})
}

func TestOverloadIsNotReportedDuringAnOutageOfTheModels(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		s := startSimulation(t, simulationOptions{})
		s.setScript(0, len(s.nodes), script{editNotification: func(notification *wire.Notification) {
			notification.ModelUnavailable, notification.Headroom = true, new(uint32(0))
		}, notificationInterval: 500 * time.Millisecond})
		submitter := s.newClient(clientKey, Options{})
		time.Sleep(2 * time.Second)
		_, err := submitter.Submit(t.Context(), simmodel.GenerateClaim(*simulationSeed, 0, 1))
		require.ErrorIs(t, err, ErrModelsUnavailable)
	})
}
