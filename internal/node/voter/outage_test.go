package voter

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// outageCase is an endpoint that fails every call for duration, and then replies after latency.
type outageCase struct {
	duration, latency, retryAfter time.Duration
	isTransient                   bool
}

// isAnsweredBeforeExpiry evaluates one ballot that starts with the outage. The expiry at the other replicas
// is testTimeout, also if a hold extends the local deadline.
func (c outageCase) isAnsweredBeforeExpiry(t *testing.T) (isAnswered bool) {
	document := fmt.Sprintf("models: {defaults: {latency: {min: %[1]s, median: %[1]s, p99: %[1]s, max: %[1]s}}}", c.latency)
	runWithLoadFixture(t, document, func(_ *testing.T, f *loadFixture) {
		f.intercept = func(context.Context, model.Call) error {
			if time.Since(f.startTime) < c.duration {
				return &model.EndpointError{Cause: errors.New("failure"), IsTransient: c.isTransient, RetryAfter: c.retryAfter}
			}
			return nil
		}
		isAnswered = f.evaluateBallot(firstOrdinal).AbstentionReason == "" && time.Since(f.startTime) < testTimeout
	})
	return isAnswered
}

func TestBallotIsAnsweredAfterRecovery(t *testing.T) {
	for name, outage := range map[string]outageCase{
		"Retry-After beyond the timeout": {duration: 1200 * time.Millisecond, latency: 4 * time.Second, isTransient: true, retryAfter: 30 * time.Second},
		"recovery before confirmation":   {duration: 1200 * time.Millisecond, latency: 4 * time.Second},
		"recovery before first probe":    {duration: 200 * time.Millisecond, latency: time.Second},
		"probe outlasts maxHoldDuration": {duration: 13 * time.Second, latency: 2500 * time.Millisecond, isTransient: true},
	} {
		t.Run(name, func(t *testing.T) { require.True(t, outage.isAnsweredBeforeExpiry(t)) })
	}
}

func TestSlowModelAnswersAfterRecovery(t *testing.T) {
	outage := outageCase{latency: 7500 * time.Millisecond, isTransient: true}
	require.True(t, outage.isAnsweredBeforeExpiry(t), "without an outage")
	outage.duration = 6 * time.Second
	isAnswered := outage.isAnsweredBeforeExpiry(t)
	knownissue.ExpectFailure(t, "bug-short-outage-drops-dissent.md", func(t testing.TB) {
		require.True(t, isAnswered)
	})
}

func TestRefusedClaimIsRetriedOnce(t *testing.T) {
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		var callCount atomic.Int64
		f.intercept = func(_ context.Context, call model.Call) error {
			if call.Claim == model.ProbeClaim {
				return nil
			}
			callCount.Add(1)
			return &model.EndpointError{Cause: errors.New("HTTP 400")}
		}
		require.Equal(t, ReasonModelFailed, f.evaluateBallot(firstOrdinal).AbstentionReason)
		require.EqualValues(t, 2, callCount.Load())
	})
}
