package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// outageCase is an endpoint that fails every call for duration, and then replies after latency.
type outageCase struct {
	duration, latency, retryAfter time.Duration
	isTransient                   bool
	// slotCount is 0 for an unlimited endpoint.
	slotCount int
	settings  string
}

func formatConstantLatency(latency time.Duration) string {
	return fmt.Sprintf("latency: {min: %[1]s, median: %[1]s, p99: %[1]s, max: %[1]s}", latency)
}

// isAnsweredBeforeExpiry evaluates one ballot that starts with the outage. The expiry at the other replicas
// is testTimeout, also if a hold extends the local deadline.
func (c outageCase) isAnsweredBeforeExpiry(t *testing.T) (isAnswered bool) {
	runWithLoadFixture(t, fmt.Sprintf("models: {defaults: {%s, slots: %d}, settings: {%s}}", formatConstantLatency(c.latency), c.slotCount, c.settings), func(_ *testing.T, f *loadFixture) {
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
	for _, latency := range []time.Duration{time.Second, 7500 * time.Millisecond, 12 * time.Second} {
		for duration := 100 * time.Millisecond; duration+latency < testTimeout-1500*time.Millisecond; duration += 1300 * time.Millisecond {
			for _, isTransient := range []bool{false, true} {
				outage := outageCase{duration: duration, latency: latency, isTransient: isTransient}
				assert.True(t, outage.isAnsweredBeforeExpiry(t), "duration %s, latency %s, isTransient %t", duration, latency, isTransient)
			}
		}
	}
}

func TestRetryAfterDoesNotOutlastTheExpiry(t *testing.T) {
	for _, duration := range []time.Duration{400 * time.Millisecond, 3 * time.Second, 10 * time.Second} {
		for retryAfter := time.Second; retryAfter < 25*time.Second; retryAfter += 2 * time.Second {
			outage := outageCase{duration: duration, latency: 8 * time.Second, isTransient: true, retryAfter: retryAfter}
			assert.True(t, outage.isAnsweredBeforeExpiry(t), "duration %s, retryAfter %s", duration, retryAfter)
		}
	}
}

func TestSlowModelWithOneSlotAnswersAfterRecovery(t *testing.T) {
	outage := outageCase{duration: 3 * time.Second, latency: 7500 * time.Millisecond, isTransient: true, slotCount: 1}
	require.True(t, outage.isAnsweredBeforeExpiry(t), "with time for the probe and the call")
	for outage.duration = 4 * time.Second; outage.duration <= 11*time.Second; outage.duration += time.Second {
		require.True(t, outage.isAnsweredBeforeExpiry(t), "duration %s", outage.duration)
	}
}

func TestProbeLeavesTheLastSlotToAWaitingBallot(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, 7500 * time.Millisecond} {
		for duration := 100 * time.Millisecond; duration+latency < testTimeout-1500*time.Millisecond; duration += 1300 * time.Millisecond {
			for retryAfter, isTransient := range map[time.Duration]bool{0: false, time.Millisecond: true, 15 * time.Second: true, time.Minute: true} {
				outage := outageCase{duration: duration, latency: latency, retryAfter: retryAfter, isTransient: isTransient, slotCount: 1, settings: "max_concurrency: 1"}
				assert.True(t, outage.isAnsweredBeforeExpiry(t), "duration %s, latency %s, retryAfter %s", duration, latency, retryAfter)
			}
		}
	}
}

func TestRefusedClaimDoesNotTakeEveryProbe(t *testing.T) {
	const outageDuration = 8 * time.Second
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(7500*time.Millisecond)+", slots: 1}, settings: {max_concurrency: 1}}", func(t *testing.T, f *loadFixture) {
		var failureCount atomic.Int64
		f.intercept = func(_ context.Context, call model.Call) error {
			if time.Since(f.startTime) < outageDuration {
				failureCount.Add(1)
			} else if call.Claim.ID != simmodel.GenerateClaim(1, 1, 0).ID {
				return nil
			}
			return &model.EndpointError{Cause: errors.New("failure")}
		}
		f.forceBurst(t, 2)
		f.requireAnsweredShare(t, 0.5)
		require.LessOrEqual(t, failureCount.Load(), int64(2+outageDuration/probeInterval))
		time.Sleep(9 * time.Second)
		require.True(t, f.GetState().IsAvailable)
	})
}

func TestLostProbeDoesNotLoseASlowAnswer(t *testing.T) {
	for _, lostProbeNumber := range []int64{1, 2, 4} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(2*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
			f.evaluateBallot(firstOrdinal)
			var probeCount atomic.Int64
			startTime := time.Now()
			f.intercept = func(ctx context.Context, call model.Call) error {
				if call.Claim == model.ProbeClaim && probeCount.Add(1) == lostProbeNumber {
					<-ctx.Done()
				} else if time.Since(startTime) < 8*time.Second {
					return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
				}
				delay.Sleep(ctx, 4*time.Second)
				return ctx.Err()
			}
			assert.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason, "lostProbeNumber %d", lostProbeNumber)
			assert.Less(t, time.Since(startTime), 17*time.Second, "lostProbeNumber %d", lostProbeNumber)
		})
	}
}

func TestBallotThatStartsLateInAnOutageAwaitsItsEnd(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		f.intercept = func(context.Context, model.Call) error {
			if time.Since(f.startTime) < 22*time.Second {
				return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
			}
			return nil
		}
		f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
		time.Sleep(17 * time.Second)
		reason := f.evaluateBallot(firstOrdinal).AbstentionReason
		knownissue.ExpectFailure(t, "bug-short-outage-drops-dissent.md", func(t testing.TB) { require.Empty(t, reason) })
	})
}

func TestBallotsOfASlowModelOutlastAnExhaustedQuota(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(7500*time.Millisecond)+"}}", func(t *testing.T, f *loadFixture) {
		f.intercept = func(context.Context, model.Call) error {
			if time.Since(f.startTime) >= 9*time.Second {
				return nil
			}
			time.Sleep(50 * time.Millisecond)
			return errRateLimited
		}
		f.forceBurst(t, 30)
		f.requireAnsweredShare(t, 1)
	})
}

func TestWaitingBallotsMakeNoCallsWhileProbesFail(t *testing.T) {
	for _, errorLatency := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
		runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
			f.intercept = func(_ context.Context, call model.Call) error {
				assert.True(t, call.Claim == model.ProbeClaim || time.Since(f.startTime) < 6*time.Second, "errors take %s", errorLatency)
				time.Sleep(errorLatency)
				return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
			}
			require.Equal(t, ReasonModelUnavailable, f.evaluateBallot(firstOrdinal).AbstentionReason)
		})
	}
}

func TestBallotAfterALongOutageDoesNotDependOnAProbe(t *testing.T) {
	for name, failure := range map[string]error{
		"503": &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true, RetryAfter: time.Minute}, "429": errRateLimited, "no reply": nil,
	} {
		t.Run(name, func(t *testing.T) {
			runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(6*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
				var hasRecovered atomic.Bool
				f.intercept = func(ctx context.Context, _ model.Call) error {
					if hasRecovered.Load() {
						return nil
					}
					if failure == nil {
						<-ctx.Done()
					}
					return cmp.Or(failure, ctx.Err())
				}
				f.offerLoad(time.Second, time.Minute)
				startTime, maxWait := time.Now(), time.Duration(0)
				if failure == nil {
					maxWait = checker.GetDefaultPolicy().GetAnswerWindow()
				}
				require.Equal(t, ReasonModelUnavailable, f.evaluateBallot(firstOrdinal).AbstentionReason)
				require.LessOrEqual(t, time.Since(startTime), maxWait)
				hasRecovered.Store(true)
				require.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason)
			})
		})
	}
}

func TestLostProbeDoesNotProlongAnOutage(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		f.intercept = func(ctx context.Context, _ model.Call) error {
			if time.Since(f.startTime) < 4*time.Second {
				return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
			}
			if time.Since(f.startTime) < 5*time.Second {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		for range 120 {
			f.forceBurst(t, 1)
			time.Sleep(230 * time.Millisecond)
		}
		f.requireAnsweredShare(t, 1)
	})
}

func TestOneDelayedProbeDoesNotLoseABallot(t *testing.T) {
	for latency, probeDelay := range map[time.Duration]time.Duration{time.Second: time.Hour, 6 * time.Second: 5 * time.Second} {
		t.Run(probeDelay.String(), func(t *testing.T) {
			runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(latency)+"}}", func(t *testing.T, f *loadFixture) {
				f.evaluateBallot(firstOrdinal)
				var probeCount atomic.Int64
				startTime := time.Now()
				f.intercept = func(ctx context.Context, call model.Call) error {
					if time.Since(startTime) >= 10*time.Second {
						return nil
					}
					if call.Claim == model.ProbeClaim && probeCount.Add(1) == 4 && !delay.Sleep(ctx, probeDelay) {
						return ctx.Err()
					}
					return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
				}
				require.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason)
				require.Less(t, time.Since(startTime), testTimeout)
			})
		})
	}
}

func TestRefusedClaimsDoNotAwaitTheRepliesOfASlowModel(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(7*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		refused := simmodel.GenerateClaim(2, 0, 0)
		f.intercept = func(_ context.Context, call model.Call) error {
			if call.Claim == refused {
				return &model.EndpointError{Cause: errors.New("HTTP 400")}
			}
			return nil
		}
		f.ballots.Go(func() {
			for range 130 {
				f.forceBurst(t, 1)
				time.Sleep(2 * peakInterval)
			}
		})
		for range 100 {
			f.ballots.Go(func() {
				startTime := time.Now()
				f.EvaluateAttempt(t.Context(), &Attempt{Ordinal: firstOrdinal, Claim: refused, Policy: checker.GetDefaultPolicy()})
				assert.LessOrEqual(t, time.Since(startTime), 4*time.Second)
			})
			time.Sleep(2 * peakInterval)
		}
	})
}

func TestHangIsDetectedAtALowLoad(t *testing.T) {
	for _, test := range []struct {
		replyCount             int
		latency, detectionTime time.Duration
	}{
		{0, time.Second, 20 * time.Second},
		{3, time.Second, 20 * time.Second},
		{10, 2 * time.Second, 20 * time.Second},
		{10, 7 * time.Second, 32 * time.Second},
	} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(test.latency)+"}}", func(t *testing.T, f *loadFixture) {
			for range test.replyCount {
				f.evaluateBallot(firstOrdinal)
			}
			f.isHanging.Store(true)
			f.offerLoad(4*time.Second, test.detectionTime)
			assert.False(t, f.GetState().IsAvailable, "%d replies in %s each", test.replyCount, test.latency)
		})
	}
}

func TestHeldBallotsEndWithin30SecondsOfAHang(t *testing.T) {
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		f.offerLoad(peakInterval, 10*time.Second)
		f.isHanging.Store(true)
		f.lacksModelQuorum.Store(true)
		startTime := time.Now()
		require.Equal(t, ReasonModelUnavailable, f.evaluateBallot(firstOrdinal).AbstentionReason)
		require.Less(t, time.Since(startTime), 29*time.Second)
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
