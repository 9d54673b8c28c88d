package voter

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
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

func TestBurstIsAnsweredIfRejectionsCountTowardTheRateLimit(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		const maxRequestCount, period = 30, 5 * time.Second
		var recentCount atomic.Int64
		f.intercept = func(context.Context, model.Call) error {
			time.AfterFunc(period, func() { recentCount.Add(-1) })
			if recentCount.Add(1) > maxRequestCount {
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
		knownissue.ExpectFailure(t, "bug-retries-sustain-rate-limit.md", func(t testing.TB) { require.Zero(t, f.startedCount.Load()-f.answeredCount.Load()) })
	})
}
