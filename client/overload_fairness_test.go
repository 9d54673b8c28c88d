package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/simmodel"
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
		require.Positive(t, slow.refusedCount)
		require.Zero(t, light.refusedCount+light.weakCount)
	})
}
