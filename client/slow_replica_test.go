package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client/internal/submission"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func delayBeyondWindow(ask askFunction) askFunction {
	return func(ctx context.Context, call model.Call) (model.Reply, error) {
		if !delay.Sleep(ctx, 12*time.Second) {
			return model.Reply{}, ctx.Err()
		}
		return ask(ctx, call)
	}
}

// A claim waits at most 25 s for its admission and for late ballots. It is then certified within three rounds,
// and needs as many to be ordered and to be admitted. Before that, it can wait in its client.
const lateBallotWaitLimit = simulatedExpiry*5/4 + 9*200*time.Millisecond + submission.SendQueueTimeout

func TestOverloadedMinorityDelaysClaimsOnlyUntilTheExpiry(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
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
				require.Less(t, later.weakCount, later.claimCount/3, "nine models agree on about three quarters of these claims")
				require.Less(t, max(onset.getWait(100), later.getWait(100)), lateBallotWaitLimit)
				require.Less(t, later.getWait(90), simulatedExpiry+1500*time.Millisecond)
			})
		})
	}
}

func TestBurstIsDecidedInTimeWhileFourReplicasWithholdTheirVotes(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, options := range map[string]simulationOptions{"default": {}, "100 votes a second": {voteRate: 100}, "64 slots": {scenario: "models: {settings: {max_concurrency: 64}, defaults: {slots: 64}}"}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				options.replicaCount, options.deadCount, options.areDeadReplicasHeard = 13, 4, true
				s, burst := startSimulation(t, options), claimGroup{isRetried: true}
				s.submitBurst(&burst, burstCount)
				s.waitForClaims(&burst)
				require.Len(t, burst.waits, burstCount)
				// Every commit needs the slowest of the other nine replicas.
				require.LessOrEqual(t, burst.weakCount, burstCount/100)
				require.Less(t, burst.getWait(100), lateBallotWaitLimit)
			})
		})
	}
}
