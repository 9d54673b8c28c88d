package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// addLatencyExceptToOutliers returns an unlimited provider that adds 7 s to each call, and 10 s until slowdownEndTime.
// It exempts every 150th call of a replica, starting at firstOutlierIndex.
func addLatencyExceptToOutliers(firstOutlierIndex int64, slowdownEndTime time.Time) func(askFunction) askFunction {
	return func(ask askFunction) askFunction {
		var callCount atomic.Int64
		return func(ctx context.Context, call model.Call) (model.Reply, error) {
			latency := 7 * time.Second
			if time.Now().Before(slowdownEndTime) {
				latency = 10 * time.Second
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

func TestOverloadEndsAfterASlowdownDespiteFastOutliers(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, firstOutlierIndex := range map[string]int64{"first outlier while idle": 0, "first outlier under load": 10} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				s := startSimulation(t, simulationOptions{
					scenario:  "models: {defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}}",
					wrapModel: addLatencyExceptToOutliers(firstOutlierIndex, time.Now().Add(8*time.Second)),
				})
				var onset, later claimGroup
				// The last delayed reply arrives after 16 s of load, and the recovery may take 30 s.
				s.submitPeriodicLoad(&onset, 46*time.Second)
				s.submitPeriodicLoad(&later, 30*time.Second)
				s.waitForClaims(&onset, &later)
				require.Positive(t, onset.refusedCount)
				require.Zero(t, onset.weakCount+later.weakCount)
				knownissue.ExpectFailure(t, "bug-fast-outliers-prolong-overload.md", func(t testing.TB) { require.Zero(t, later.refusedCount) })
			})
		})
	}
}
