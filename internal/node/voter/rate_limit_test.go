package voter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

var errRateLimited = &model.EndpointError{Cause: errors.New("HTTP 429"), IsTransient: true, IsRateLimited: true}

func TestClaimsThatAreAlwaysRateLimitedSpareOtherClaims(t *testing.T) {
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		const oversizedCount = 10
		oversized := simmodel.GenerateClaim(2, 0, 0)
		var rejectionCount atomic.Int64
		f.intercept = func(_ context.Context, call model.Call) error {
			if call.Claim != oversized {
				return nil
			}
			rejectionCount.Add(1)
			time.Sleep(50 * time.Millisecond)
			return errRateLimited
		}
		f.offerLoad(peakInterval, 20*time.Second)
		for range oversizedCount {
			f.ballots.Go(func() {
				f.EvaluateAttempt(context.Background(), &Attempt{Ordinal: firstOrdinal, Claim: oversized, Policy: checker.GetDefaultPolicy()})
			})
		}
		for range 25 {
			f.offerLoad(peakInterval, time.Second)
			require.Greater(t, f.GetState().ConcurrencyLimit, 15, "the other claims occupy about 25 slots")
		}
		require.EqualValues(t, oversizedCount*5, rejectionCount.Load())
	})
}

func TestExhaustedQuotaIsAnOutageUnderLoad(t *testing.T) {
	for _, errorLatency := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
			var isExhausted atomic.Bool
			f.intercept = func(context.Context, model.Call) error {
				if !isExhausted.Load() {
					return nil
				}
				time.Sleep(errorLatency)
				return errRateLimited
			}
			f.offerLoad(peakInterval, 20*time.Second)
			isExhausted.Store(true)
			f.offerLoad(peakInterval, 9*time.Second)
			require.False(t, f.GetState().IsAvailable, "errors take %s", errorLatency)
		})
	}
}

func TestOneFastReplyIsNoEvidenceOfALastingQueue(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {latency: {min: 2s, median: 2500ms, p99: 3s, max: 3s}}}", func(t *testing.T, f *loadFixture) {
		usualSource := f.source
		f.source = slowDissentModel{100 * time.Millisecond}
		f.evaluateBallot(firstOrdinal)
		f.source = usualSource
		f.offerLoad(peakInterval, 40*time.Second)
		require.False(t, f.GetState().IsQueuing)
	})
}

// countLossesIfRejectionsCount returns the unanswered ballots of 130, on an endpoint whose rate limit includes rejected requests.
func countLossesIfRejectionsCount(t *testing.T, latency, rejectionLatency time.Duration) (lostCount int64) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(latency)+"}}", func(_ *testing.T, f *loadFixture) {
		const maxRequestCount, period = 30, 5 * time.Second
		var recentCount atomic.Int64
		f.intercept = func(context.Context, model.Call) error {
			time.AfterFunc(period, func() { recentCount.Add(-1) })
			if recentCount.Add(1) > maxRequestCount {
				time.Sleep(rejectionLatency)
				return errRateLimited
			}
			return nil
		}
		for index := range 130 {
			f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
			if time.Sleep(time.Millisecond); index < 20 || index >= 60 {
				time.Sleep(500 * time.Millisecond)
			}
		}
		f.ballots.Wait()
		lostCount = f.startedCount.Load() - f.answeredCount.Load()
	})
	return lostCount
}

func TestBurstIsAnsweredIfRejectionsCountTowardTheRateLimit(t *testing.T) {
	require.Zero(t, countLossesIfRejectionsCount(t, time.Second, 0))
}

func TestSlowRejectionsRaiseTheCallRateOnlyOnce(t *testing.T) {
	const runCount = 8
	var lostCount int64
	for range runCount {
		lostCount += countLossesIfRejectionsCount(t, 2*time.Second, 300*time.Millisecond)
	}
	require.Less(t, lostCount, int64(4*runCount))
}

func TestBurstOfASlowModelIsAnsweredIfRejectionsCountTowardTheRateLimit(t *testing.T) {
	lostCount := countLossesIfRejectionsCount(t, 8*time.Second, 0)
	knownissue.ExpectFailure(t, "bug-retries-sustain-rate-limit.md", func(t testing.TB) { require.Zero(t, lostCount) })
}

func TestBallotsOfAnOutageAreAnsweredByARateLimitedEndpoint(t *testing.T) {
	errUnavailable := &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
	for _, outageDuration := range []time.Duration{time.Second, 8 * time.Second} {
		t.Run(outageDuration.String(), func(t *testing.T) {
			runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Second)+"}}", func(t *testing.T, f *loadFixture) {
				const slotCount, ballotCount = 8, 48
				slots := make(chan struct{}, slotCount)
				var isDown atomic.Bool
				f.intercept = func(context.Context, model.Call) error {
					if isDown.Load() {
						return errUnavailable
					}
					select {
					case slots <- struct{}{}:
						time.AfterFunc(time.Second-time.Millisecond, func() { <-slots })
						return nil
					default:
						return errRateLimited
					}
				}
				f.evaluateBallot(firstOrdinal)
				isDown.Store(true)
				for range ballotCount {
					f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
				}
				time.Sleep(outageDuration)
				isDown.Store(false)
				f.ballots.Wait()
				require.Equal(t, f.startedCount.Load(), f.answeredCount.Load())
			})
		})
	}
}

func TestBallotExceedsOnlyALearnedLimitBeforeItsExpiry(t *testing.T) {
	const ballotCount, rejectionEndTime = 48, 14 * time.Second
	for _, maxConcurrency := range []int{64, 8} {
		document := fmt.Sprintf("models: {defaults: {%s}, settings: {max_concurrency: %d}}", formatConstantLatency(time.Second), maxConcurrency)
		runWithLoadFixture(t, document, func(t *testing.T, f *loadFixture) {
			f.intercept = func(context.Context, model.Call) error {
				inFlightCount := int(f.inFlightCount.Load())
				assert.LessOrEqual(t, inFlightCount, maxConcurrency+1, "only a probe may exceed max_concurrency")
				if inFlightCount > 1 && time.Since(f.startTime) < rejectionEndTime {
					return errRateLimited
				}
				return nil
			}
			if lostCount := f.countLossesOfBurst(ballotCount); maxConcurrency >= ballotCount {
				require.Zero(t, lostCount)
			}
		})
	}
}

func (f *loadFixture) countLossesOfBurst(ballotCount int) int64 {
	for range ballotCount {
		f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
		time.Sleep(time.Millisecond)
	}
	f.ballots.Wait()
	return f.startedCount.Load() - f.answeredCount.Load()
}

func TestBurstIsAnsweredByAnEndpointThatRequiresEvenSpacing(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		limiter := rate.NewLimiter(6, 1)
		f.intercept = func(context.Context, model.Call) error {
			if !limiter.Allow() {
				return errRateLimited
			}
			return nil
		}
		lostCount := f.countLossesOfBurst(80)
		knownissue.ExpectFailure(t, "bug-learned-limit-drops-dissent.md", func(t testing.TB) { require.Zero(t, lostCount) })
	})
}

func TestRandomRateLimitsAfterAnOutageLoseFewBallots(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const runCount, ballotCount, outageStartTime, outageEndTime = 8, 264, 10 * time.Second, 14 * time.Second
	var lostCount int64
	for seed := range uint64(runCount) {
		runWithLoadFixture(t, "", func(_ *testing.T, f *loadFixture) {
			var requestCount atomic.Uint64
			f.intercept = func(context.Context, model.Call) error {
				now, isDrawn := time.Since(f.startTime), rand.New(rand.NewPCG(seed, requestCount.Add(1))).Float64() < 0.4
				if now < outageStartTime || now >= outageEndTime && !isDrawn {
					return nil
				}
				time.Sleep(100 * time.Millisecond)
				return errRateLimited
			}
			for range ballotCount {
				f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
				time.Sleep(peakInterval)
			}
			f.ballots.Wait()
			lostCount += f.startedCount.Load() - f.answeredCount.Load()
		})
	}
	t.Logf("%d ballots lost", lostCount)
	require.Less(t, lostCount, int64(runCount*ballotCount/50))
}

func TestSlowRepliesAfterAnOutageOfRateLimitsPrecedeTheExpiry(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(2*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		f.offerLoad(500*time.Millisecond, 6*time.Second)
		f.ballots.Wait()
		outageEndTime := time.Now().Add(11 * time.Second)
		f.intercept = func(ctx context.Context, call model.Call) error {
			if time.Now().Before(outageEndTime) {
				time.Sleep(100 * time.Millisecond)
				return errRateLimited
			}
			if call.Claim != model.ProbeClaim {
				delay.Sleep(ctx, 5*time.Second)
			}
			return ctx.Err()
		}
		require.Zero(t, f.countLossesOfBurst(40))
		require.Less(t, time.Since(outageEndTime), 8500*time.Millisecond, "a reply of 7 s may start at most 1.5 s after the outage")
	})
}

func TestSlowRepliesAfterASecondOutageOfRateLimitsPrecedeTheExpiry(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(2*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		var isDown, isSlow atomic.Bool
		f.intercept = func(ctx context.Context, call model.Call) error {
			if isDown.Load() {
				time.Sleep(100 * time.Millisecond)
				return errRateLimited
			}
			if isSlow.Load() && call.Claim != model.ProbeClaim {
				delay.Sleep(ctx, 5*time.Second)
			}
			return ctx.Err()
		}
		f.offerLoad(500*time.Millisecond, 6*time.Second)
		f.ballots.Wait()
		// The second outage begins while calls are still paced.
		for _, hasSlowReplies := range []bool{false, true} {
			const outageDuration = 11 * time.Second
			isSlow.Store(hasSlowReplies)
			isDown.Store(true)
			time.AfterFunc(outageDuration, func() { isDown.Store(false) })
			startTime := time.Now()
			require.Zero(t, f.countLossesOfBurst(40))
			require.Less(t, time.Since(startTime), outageDuration+8500*time.Millisecond)
		}
	})
}

func TestSlowRepliesAfterTwoCloseOutagesOfRateLimitsPrecedeTheExpiry(t *testing.T) {
	const outageDuration = 11 * time.Second
	// measureReplyTime returns the time from the end of the second outage to the last of its ballots.
	measureReplyTime := func(gap time.Duration) (replyTime time.Duration) {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(2*time.Second)+"}}", func(_ *testing.T, f *loadFixture) {
			var isDown, isSlow atomic.Bool
			f.intercept = func(ctx context.Context, call model.Call) error {
				if isDown.Load() {
					time.Sleep(100 * time.Millisecond)
					return errRateLimited
				}
				if isSlow.Load() && call.Claim != model.ProbeClaim {
					delay.Sleep(ctx, 5*time.Second)
				}
				return ctx.Err()
			}
			f.offerLoad(500*time.Millisecond, 6*time.Second)
			f.ballots.Wait()
			isDown.Store(true)
			for range 20 {
				f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
			}
			time.Sleep(outageDuration)
			isDown.Store(false)
			time.Sleep(gap)
			isDown.Store(true)
			isSlow.Store(true)
			time.AfterFunc(outageDuration, func() { isDown.Store(false) })
			startTime := time.Now()
			f.countLossesOfBurst(40)
			replyTime = time.Since(startTime) - outageDuration
		})
		return replyTime
	}
	const maxReplyTime = 8500 * time.Millisecond
	require.Less(t, measureReplyTime(6*time.Second), maxReplyTime)
	replyTime := measureReplyTime(1800 * time.Millisecond)
	knownissue.ExpectFailure(t, "bug-pacer-delays-slow-denials.md", func(t testing.TB) { require.Less(t, replyTime, maxReplyTime) })
}
