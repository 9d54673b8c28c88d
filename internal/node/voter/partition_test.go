package voter

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestBallotOfASlowModelIsAnsweredAfterAPartition(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(6*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
			const partitionDuration = 25 * time.Second
			f.lockState()
			f.config.IsOrderingStalled = func() bool { return time.Since(f.startTime) < partitionDuration }
			f.mutex.Unlock()
			f.intercept = func(ctx context.Context, _ model.Call) error {
				if isRefused && time.Since(f.startTime) < partitionDuration+3*time.Second {
					return &model.EndpointError{Cause: errors.New("connection refused"), IsTransient: true}
				}
				if time.Since(f.startTime) < partitionDuration {
					<-ctx.Done()
				}
				return ctx.Err()
			}
			assert.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason, "isRefused %t", isRefused)
		})
	}
}
