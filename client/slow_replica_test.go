package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
)

func delayBeyondWindow(ask askFunction) askFunction {
	return func(ctx context.Context, call model.Call) (model.Reply, error) {
		if !delay.Sleep(ctx, 12*time.Second) {
			return model.Reply{}, ctx.Err()
		}
		return ask(ctx, call)
	}
}

// A claim on which a replica is awaited in vain takes the whole answer window and its margin.
func TestOverloadedMinorityIsNotAwaited(t *testing.T) {
	for name, impairModel := range map[string]func(askFunction) askFunction{
		"2 calls a second":  limitCallRate(2),
		"12 s on 100 slots": delayBeyondWindow,
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				modelCount := 0
				s := startSimulation(t, simulationOptions{
					scenario: "models: {settings: {max_concurrency: 100}, difficulty: {error_rate: 0.03, claim_share: 0.7}}", hasModelErrors: true, replicaCount: 13,
					wrapModel: func(ask askFunction) askFunction {
						if modelCount++; modelCount > 9 {
							return impairModel(ask)
						}
						return ask
					},
				})
				var onset, later claimGroup
				s.submitLoad(&onset, peakRate, 25*time.Second)
				s.submitLoad(&later, peakRate, 20*time.Second)
				s.waitForClaims(&onset, &later)
				require.Zero(t, onset.refusedCount+later.refusedCount)
				require.Less(t, later.getWait(90), 8*time.Second)
			})
		})
	}
}
