package voter

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
)

func TestBallotOutlastsAPartitionThatAlsoCutsOffTheModel(t *testing.T) {
	for _, duration := range []time.Duration{6 * time.Second, time.Minute} {
		for _, isRefused := range []bool{true, false} {
			runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
				startTime := time.Now()
				f.source = slowDissentModel{time.Second}
				f.intercept = func(ctx context.Context, _ model.Call) error {
					if time.Since(startTime) < duration && isRefused {
						return &model.EndpointError{Cause: errors.New("connection refused"), IsTransient: true}
					}
					delay.Sleep(ctx, duration-time.Since(startTime))
					return ctx.Err()
				}
				f.lockState()
				f.config.IsOrderingStalled = func() bool { return time.Since(startTime) > 2500*time.Millisecond && time.Since(startTime) < duration }
				f.mutex.Unlock()
				require.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason, "duration %s, isRefused %t", duration, isRefused)
			})
		}
	}
}
