package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// addLatencyExceptToOutliers returns an unlimited provider that adds usualLatency to each call, and 3 s more
// until slowdownEndTime. It exempts every 150th call of a replica, starting at firstOutlierIndex.
func addLatencyExceptToOutliers(usualLatency time.Duration, firstOutlierIndex int64, slowdownEndTime time.Time) func(askFunction) askFunction {
	return func(ask askFunction) askFunction {
		var callCount atomic.Int64
		return func(ctx context.Context, call model.Call) (model.Reply, error) {
			latency := usualLatency
			if time.Now().Before(slowdownEndTime) {
				latency += 3 * time.Second
			}
			if isOutlier := (callCount.Add(1)-1)%150 == firstOutlierIndex; !isOutlier && !delay.Sleep(ctx, latency) {
				return model.Reply{}, ctx.Err()
			}
			return ask(ctx, call)
		}
	}
}

// submitPeriodicLoad starts 11 claims a second at equal intervals, and returns after duration.
func (s *simulation) submitPeriodicLoad(group *claimGroup, duration time.Duration) {
	for endTime := s.getTime() + duration; s.getTime() < endTime; time.Sleep(time.Second / 11) {
		s.submitBurst(group, 1)
	}
}

// countRefusalsAfterSlowdown counts the refusals during a slowdown and for a minute after it.
func countRefusalsAfterSlowdown(t *testing.T, usualLatency, slowdownDuration time.Duration, firstOutlierIndex int64) int {
	const recoveryTimeout = 30 * time.Second
	s := startSimulation(t, simulationOptions{
		scenario:  "models: {defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}}",
		wrapModel: addLatencyExceptToOutliers(usualLatency, firstOutlierIndex, time.Now().Add(slowdownDuration)),
	})
	lastDelayedReplyTime := slowdownDuration + usualLatency + 3500*time.Millisecond
	var onset, later claimGroup
	s.submitPeriodicLoad(&onset, lastDelayedReplyTime+recoveryTimeout-s.getTime())
	s.submitPeriodicLoad(&later, 30*time.Second)
	s.waitForClaims(&onset, &later)
	require.Zero(t, onset.weakCount+later.weakCount)
	return onset.refusedCount + later.refusedCount
}

func TestOverloadEndsAfterASlowdownDespiteFastOutliers(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, firstOutlierIndex := range map[string]int64{"first outlier while idle": 0, "first outlier under load": 10} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				require.Zero(t, countRefusalsAfterSlowdown(t, 7*time.Second, 8*time.Second, firstOutlierIndex))
			})
		})
	}
}

func TestOverloadEndsAfterALongSlowdownDespiteALowBaseLatency(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		require.Zero(t, countRefusalsAfterSlowdown(t, 10*time.Second, 25*time.Second, 0))
	})
}
