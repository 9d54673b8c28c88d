package voter

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// failNextCalls returns the number of calls for claims that are yet to get failure. Probes are served.
func (f *loadFixture) failNextCalls(failure *atomic.Pointer[model.EndpointError]) *atomic.Int64 {
	var remainingCount atomic.Int64
	f.intercept = func(_ context.Context, call model.Call) error {
		if call.Claim != model.ProbeClaim && remainingCount.Add(-1) >= 0 {
			return failure.Load()
		}
		return nil
	}
	return &remainingCount
}

func TestBallotOutlastsIntermittentFailures(t *testing.T) {
	for _, isTransient := range []bool{false, true} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Second)+"}}", func(t *testing.T, f *loadFixture) {
			var failure atomic.Pointer[model.EndpointError]
			failure.Store(&model.EndpointError{Cause: errors.New("failure"), IsTransient: isTransient})
			remainingCount := f.failNextCalls(&failure)
			for _, failureCount := range []int64{1, 9} {
				remainingCount.Store(failureCount)
				assert.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason, "failureCount %d, isTransient %t", failureCount, isTransient)
			}
		})
	}
}

func TestOnlyARecentRecoveryFromTheSameFailureAddsCalls(t *testing.T) {
	for message, idleDuration := range map[string]time.Duration{"HTTP 400": 0, "HTTP 404": testTimeout} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Second)+"}}", func(t *testing.T, f *loadFixture) {
			var failure atomic.Pointer[model.EndpointError]
			failure.Store(&model.EndpointError{Cause: errors.New("HTTP 404")})
			remainingCount := f.failNextCalls(&failure)
			remainingCount.Store(1)
			require.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason)
			time.Sleep(idleDuration)
			failure.Store(&model.EndpointError{Cause: errors.New(message)})
			remainingCount.Store(2)
			require.Equal(t, ReasonModelFailed, f.evaluateBallot(firstOrdinal).AbstentionReason, message)
		})
	}
}

// countBallotsLostToFlapping uses an endpoint that accepts requests only for availableDuration in every 3.7 s.
func countBallotsLostToFlapping(t *testing.T, availableDuration time.Duration) int64 {
	const period = 3700 * time.Millisecond
	var lostCount atomic.Int64
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(4*time.Second)+"}}", func(_ *testing.T, f *loadFixture) {
		f.intercept = func(context.Context, model.Call) error {
			if time.Since(f.startTime)%period >= period-availableDuration {
				return nil
			}
			time.Sleep(100 * time.Millisecond)
			return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
		}
		for range 400 {
			f.ballots.Go(func() {
				if startTime := time.Now(); f.evaluateBallot(firstOrdinal).AbstentionReason != "" || time.Since(startTime) >= testTimeout {
					lostCount.Add(1)
				}
			})
			time.Sleep(470 * time.Millisecond)
		}
	})
	return lostCount.Load()
}

func TestBallotsReachAnEndpointThatIsOnlyBrieflyAvailable(t *testing.T) {
	require.Zero(t, countBallotsLostToFlapping(t, 700*time.Millisecond))
	lostCount := countBallotsLostToFlapping(t, 200*time.Millisecond)
	knownissue.ExpectFailure(t, "bug-flapping-endpoint-drops-dissent.md", func(t testing.TB) { require.Zero(t, lostCount) })
}

func TestRateLimitKeepsItsBackOffAfterARecovery(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		var failure atomic.Pointer[model.EndpointError]
		failure.Store(errRateLimited)
		remainingCount := f.failNextCalls(&failure)
		remainingCount.Store(1)
		require.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason)
		remainingCount.Store(100)
		f.evaluateBallot(firstOrdinal)
		require.EqualValues(t, 1+*f.GetCallSettings().MaxRetries, 100-remainingCount.Load())
	})
}
