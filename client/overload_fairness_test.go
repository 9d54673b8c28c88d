package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestOverloadBySlowClaimsOfOneKeySparesAnotherKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var slowIDs sync.Map
		s := startSimulation(t, simulationOptions{scenario: "models: {defaults: {" + formatConstantLatency(1) + "}}", wrapModel: func(ask askFunction) askFunction {
			return func(ctx context.Context, call model.Call) (model.Reply, error) {
				if _, isSlow := slowIDs.Load(call.Claim.ID); isSlow {
					<-ctx.Done()
					return model.Reply{}, ctx.Err()
				}
				return ask(ctx, call)
			}
		}})
		slow, light := claimGroup{clientIndexes: []int{0}}, claimGroup{clientIndexes: []int{1}}
		s.submitLoad(&light, 4, 10*time.Second)
		for range 8 {
			const slowCount = 60
			for index := range uint64(slowCount) {
				slowIDs.Store(simmodel.GenerateClaim(*simulationSeed, s.claimCount+index, 1).ID, true)
			}
			s.submitBurst(&slow, slowCount)
			s.submitLoad(&light, 4, 5*time.Second)
		}
		s.waitForClaims(&slow, &light)
		require.Zero(t, light.refusedCount+light.weakCount)
	})
}

func TestOverloadByRateLimitedClaimsOfOneKeySparesAnotherKey(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		var rejectedIDs sync.Map
		s := startSimulation(t, simulationOptions{scenario: "models: {defaults: {" + formatConstantLatency(1) + "}}", wrapModel: func(ask askFunction) askFunction {
			return func(ctx context.Context, call model.Call) (model.Reply, error) {
				if _, isRejected := rejectedIDs.Load(call.Claim.ID); isRejected {
					time.Sleep(20 * time.Millisecond)
					return model.Reply{}, &model.EndpointError{Cause: errors.New("HTTP 429"), IsTransient: true, IsRateLimited: true, RetryAfter: time.Duration(call.Claim.ClaimedCents%3) * 30 * time.Second}
				}
				return ask(ctx, call)
			}
		}})
		rejected, light := claimGroup{clientIndexes: []int{0}}, claimGroup{clientIndexes: []int{1}}
		s.submitLoad(&light, 4, 10*time.Second)
		for range 8 {
			const rejectedCount = 60
			for index := range uint64(rejectedCount) {
				rejectedIDs.Store(simmodel.GenerateClaim(*simulationSeed, s.claimCount+index, 1).ID, true)
			}
			s.submitBurst(&rejected, rejectedCount)
			s.submitLoad(&light, 4, 5*time.Second)
		}
		s.waitForClaims(&rejected, &light)
		require.Zero(t, light.refusedCount+light.weakCount)
	})
}
