package voter

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/backpressure"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

const (
	testTimeout  = 20 * time.Second
	peakInterval = 90 * time.Millisecond
)

// loadFixture is one evaluator on the simulated model of a scenario. No attempt is ever decided.
type loadFixture struct {
	*ModelEvaluator
	model.Configured
	source model.Model
	// intercept may replace a call with an error.
	intercept func(ctx context.Context, call model.Call) error

	startTime       time.Time
	controllerMutex sync.Mutex
	controller      *backpressure.Controller
	unansweredCount atomic.Int64

	ballots                                                sync.WaitGroup
	startedCount, answeredCount, extraCount, inFlightCount atomic.Int64
	lacksModelQuorum, isHanging                            atomic.Bool
}

func runWithLoadFixture(t *testing.T, document string, test func(t *testing.T, f *loadFixture)) {
	parsed, err := scenario.Parse([]byte(document))
	require.NoError(t, err)
	parsed.Models.RationaleBytes = 0
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		f := &loadFixture{source: simmodel.NewSampler(parsed).NewModel(0, func() time.Duration { return time.Since(start) })}
		f.startTime, f.controller = start, backpressure.NewController(testTimeout)
		f.Configured = f.source.(model.Configured)
		f.ModelEvaluator = NewModelEvaluator(EvaluatorConfig{
			Model: f, Timeout: testTimeout, Logger: slog.New(slog.DiscardHandler),
			GetProgress: func(*Attempt) Progress {
				return Progress{Progress: decision.Progress{ReplicaCount: 13, VoterCount: 13, AwaitedCount: 3}}
			},
			GetAdmission:   func() *Admission { return &Admission{Limits: f.computeLimits()} },
			HasModelQuorum: func() bool { return !f.lacksModelQuorum.Load() },
		})
		defer f.Close()
		defer f.ballots.Wait()
		test(t, f)
	})
}

func (f *loadFixture) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if call.Index > 0 {
		f.extraCount.Add(1)
	}
	f.inFlightCount.Add(1)
	defer f.inFlightCount.Add(-1)
	if f.intercept != nil {
		if err := f.intercept(ctx, call); err != nil {
			return model.Reply{}, err
		}
	}
	reply, err := f.source.Ask(ctx, call)
	if f.isHanging.Load() {
		<-ctx.Done()
		return model.Reply{}, ctx.Err()
	}
	return reply, err
}

func (f *loadFixture) evaluateBallot(ordinal int) Evaluation {
	index, callCount, start := f.startedCount.Add(1), f.unansweredCount.Add(1), time.Now()
	defer f.unansweredCount.Add(-1)
	evaluation := f.EvaluateAttempt(context.Background(), &Attempt{
		Subject: claim.Digest{byte(index)}, Ordinal: ordinal, Claim: simmodel.GenerateClaim(1, uint64(index), 0), Policy: checker.GetDefaultPolicy(),
	})
	if evaluation.AbstentionReason == "" {
		f.answeredCount.Add(1)
		f.controllerMutex.Lock()
		defer f.controllerMutex.Unlock()
		f.controller.RecordReply(time.Since(f.startTime), time.Since(start), int(callCount), 0)
	}
	return evaluation
}

func (f *loadFixture) computeLimits() backpressure.Limits {
	f.controllerMutex.Lock()
	defer f.controllerMutex.Unlock()
	bounds := backpressure.ModelBounds{InitialWindow: f.GetCallSettings().InitialAdmissionLimit, MaxWindow: math.MaxInt}
	return f.controller.ComputeLimits(time.Since(f.startTime), backpressure.Backlog{UnansweredCount: int(f.unansweredCount.Load())}, bounds)
}

// hasHeadroom reports whether another claim would be admitted, and counts it as returned otherwise.
func (f *loadFixture) hasHeadroom() bool {
	if f.computeLimits().Room > 0 {
		return true
	}
	f.controllerMutex.Lock()
	defer f.controllerMutex.Unlock()
	f.controller.RecordReturn(time.Since(f.startTime))
	return false
}

// admitBurst starts 2,000 ballots as the controller has room, and returns the time until the last has started.
func (f *loadFixture) admitBurst() time.Duration {
	start := time.Now()
	for range 2000 {
		for !f.hasHeadroom() {
			time.Sleep(10 * time.Millisecond)
		}
		f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
		time.Sleep(time.Microsecond)
	}
	return time.Since(start)
}

// offerLoad offers one ballot every interval. As a client does, it drops those beyond the headroom.
func (f *loadFixture) offerLoad(interval, duration time.Duration) {
	for range duration / interval {
		if f.hasHeadroom() {
			f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
		}
		time.Sleep(interval)
	}
}

// forceBurst starts ballotCount ballots regardless of the headroom. None may outlast its timeout.
func (f *loadFixture) forceBurst(t *testing.T, ballotCount int) {
	for range ballotCount {
		f.ballots.Go(func() {
			start := time.Now()
			f.evaluateBallot(firstOrdinal)
			assert.LessOrEqual(t, time.Since(start), testTimeout+updateInterval)
		})
	}
}

func (f *loadFixture) requireAnsweredShare(t *testing.T, minShare float64) {
	t.Helper()
	f.ballots.Wait()
	require.GreaterOrEqual(t, float64(f.answeredCount.Load())/float64(f.startedCount.Load()), minShare)
}

func TestBurstOnAQueuingEndpointIsAnswered(t *testing.T) {
	for _, warmUp := range []time.Duration{0, 30 * time.Second} {
		runWithLoadFixture(t, "models: {defaults: {slots: 64}}", func(t *testing.T, f *loadFixture) {
			f.offerLoad(peakInterval, warmUp)
			require.Less(t, f.admitBurst(), 80*time.Second, "64 slots serve 2,000 calls in 74 s")
			require.InDelta(t, 160, f.computeLimits().Window, 96, "the window fills the slots, and a further burst is refused")
			f.requireAnsweredShare(t, 0.995)
		})
	}
}

func TestBurstOnARejectingEndpointIsAnswered(t *testing.T) {
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		f.intercept = func(context.Context, model.Call) error {
			assert.True(t, f.GetState().IsAvailable)
			if f.inFlightCount.Load() > 64 {
				return &model.EndpointError{Cause: errors.New("HTTP 429"), IsTransient: true, IsRateLimited: true}
			}
			return nil
		}
		f.admitBurst()
		f.requireAnsweredShare(t, 0.995)
		answeredCount := f.answeredCount.Load()
		f.forceBurst(t, 2000)
		time.Sleep(testTimeout / 2)
		require.InDelta(t, 64, f.GetState().ConcurrencyLimit, 2)
		f.ballots.Wait()
		require.Greater(t, f.answeredCount.Load()-answeredCount, int64(450), "64 slots serve about 500 calls within the timeout")
		time.Sleep(limitLifetime + time.Second)
		require.Equal(t, model.HighestMaxConcurrency, f.GetState().ConcurrencyLimit)
	})
}

func TestOverloadedEndpointStaysAvailableAndRecovers(t *testing.T) {
	for endpoint, callsPerSecond := range map[string]float64{
		"slots: 2": 0.84, "slots: 16": 6.7,
		"slots: 16, latency: {min: 2s, median: 2s, p99: 2s, max: 2s}":     8,
		"slots: 64, latency: {min: 9s, median: 9s, p99: 9s, max: 9s}":     7.1,
		"slots: 64, latency: {min: 15s, median: 15s, p99: 15s, max: 15s}": 4.2,
	} {
		runWithLoadFixture(t, "models: {defaults: {"+endpoint+"}}", func(t *testing.T, f *loadFixture) {
			offerLoadWhileAvailable := func(duration time.Duration) {
				for start := time.Now(); time.Since(start) < duration; {
					f.offerLoad(peakInterval, peakInterval)
					require.True(t, f.GetState().IsAvailable, "%s, after %s", endpoint, time.Since(start))
				}
			}
			f.forceBurst(t, 600)
			offerLoadWhileAvailable(time.Minute)
			f.ballots.Wait()
			startedCount, answeredCount := f.startedCount.Load(), f.answeredCount.Load()
			offerLoadWhileAvailable(time.Minute)
			f.ballots.Wait()
			startedCount, answeredCount = f.startedCount.Load()-startedCount, f.answeredCount.Load()-answeredCount
			require.Greater(t, float64(answeredCount), 0.75*60*callsPerSecond, endpoint)
			// A call of 15 s times out if it has to queue at all, as some do whenever the limit grows.
			minShare := 0.99
			if strings.Contains(endpoint, "15s") {
				minShare = 0.7
			}
			require.Greater(t, float64(answeredCount), minShare*float64(startedCount), endpoint)
		})
	}
}

func TestHedgingKeepsTheGoodputOfASaturatedEndpoint(t *testing.T) {
	// 64 slots serve a call every 37 ms.
	for _, interval := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond} {
		const racing = "balanced, calls_per_ballot: 1.68"
		answeredCounts := map[string]float64{}
		for _, hedging := range []string{"off", "balanced", racing, "fast"} {
			runWithLoadFixture(t, "models: {defaults: {slots: 64}, settings: {hedging: "+hedging+"}}", func(t *testing.T, f *loadFixture) {
				f.offerLoad(interval, time.Minute)
				warmUpCount := f.answeredCount.Load()
				f.offerLoad(interval, 2*time.Minute)
				answeredCounts[hedging] = float64(f.answeredCount.Load() - warmUpCount)
				f.requireAnsweredShare(t, 0.99)
			})
		}
		t.Log(interval, answeredCounts)
		require.Greater(t, answeredCounts["off"], 0.9*120*27)
		require.Greater(t, min(answeredCounts["balanced"], answeredCounts[racing], answeredCounts["fast"]), 0.95*answeredCounts["off"])
	}
}

func TestSlowModelIsNeitherLimitedNorUnavailable(t *testing.T) {
	for _, document := range []string{
		"models: {defaults: {latency: {min: 18s, median: 18s, p99: 18s, max: 18s}}}",
		"models: {defaults: {latency: {median: 3s, max: 18s}}}",
		"events: [{at: 10s, set_family: {name: a, latency: {min: 12s, median: 12s, p99: 12s, max: 12s}}}]",
	} {
		runWithLoadFixture(t, document, func(t *testing.T, f *loadFixture) {
			for range 60 {
				f.offerLoad(peakInterval, time.Second)
				require.True(t, f.GetState().IsAvailable, document)
			}
			f.forceBurst(t, 2000)
			f.requireAnsweredShare(t, 0.999)
			require.Equal(t, model.HighestMaxConcurrency, f.GetState().ConcurrencyLimit, document)
		})
	}
}

func TestCeilingQueuesPrimaryCallsAndRefusesExtraOnes(t *testing.T) {
	runWithLoadFixture(t, "models: {settings: {max_concurrency: 3}}", func(t *testing.T, f *loadFixture) {
		for range 5 {
			f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
		}
		synctest.Wait()
		require.EqualValues(t, 3, f.inFlightCount.Load())
		f.ballots.Go(func() { f.evaluateBallot(secondOrdinal) })
		for f.answeredCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		synctest.Wait()
		require.EqualValues(t, 1, f.extraCount.Load(), "the second ballot takes the first free slot")
		f.ballots.Wait()
		require.EqualValues(t, 6, f.answeredCount.Load())
	})
}

func TestSecondBallotsStayWithinTheBudget(t *testing.T) {
	runWithLoadFixture(t, "models: {settings: {calls_per_ballot: 2.5}}", func(t *testing.T, f *loadFixture) {
		for range 100 {
			f.evaluateBallot(firstOrdinal)
			require.Empty(t, f.evaluateBallot(secondOrdinal).AbstentionReason)
		}
		require.InDelta(t, initialBudget+revoteReserve+100*1.5, f.extraCount.Load(), 2)
	})
}

func TestOutageIsDetectedAndEndedByProbes(t *testing.T) {
	failAtOnce := func(isTransient, isRateLimited bool) func(context.Context) error {
		return func(context.Context) error {
			return &model.EndpointError{Cause: errors.New("failure"), IsTransient: isTransient, IsRateLimited: isRateLimited}
		}
	}
	for name, test := range map[string]struct {
		failCall      func(context.Context) error
		detectionTime time.Duration
	}{
		"503": {failAtOnce(true, false), 3 * time.Second},
		"401": {failAtOnce(false, false), 3 * time.Second},
		"429": {failAtOnce(true, true), 4 * time.Second},
		// Earlier calls still reply for up to 8 s.
		"no reply": {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 17 * time.Second},
	} {
		runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
			var isDown atomic.Bool
			f.intercept = func(ctx context.Context, _ model.Call) error {
				if isDown.Load() {
					return test.failCall(ctx)
				}
				return nil
			}
			f.offerLoad(peakInterval, 10*time.Second)
			isDown.Store(true)
			start := time.Now()
			for f.GetState().IsAvailable && time.Since(start) < test.detectionTime {
				f.offerLoad(peakInterval, peakInterval)
			}
			t.Log(name, time.Since(start))
			require.Equal(t, ReasonModelUnavailable, f.evaluateBallot(firstOrdinal).AbstentionReason, name)
			isDown.Store(false)
			time.Sleep(test.detectionTime + 8*time.Second)
			require.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason, name)
			require.Equal(t, model.HighestMaxConcurrency, f.GetState().ConcurrencyLimit, name)
		})
	}
}

func TestHangOfAllCallsIsDetectedInHalfTheTimeout(t *testing.T) {
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		f.offerLoad(peakInterval, 30*time.Second)
		f.isHanging.Store(true)
		start := time.Now()
		for f.GetState().IsAvailable {
			require.Less(t, time.Since(start), 11*time.Second)
			f.offerLoad(peakInterval, peakInterval)
		}
		t.Log(time.Since(start))
	})
}

func TestBallotsOutlastAShortOutage(t *testing.T) {
	for _, test := range []struct {
		lacksModelQuorum, isAnswered bool
		outageDuration, maxWait      time.Duration
	}{
		{lacksModelQuorum: true, outageDuration: 10 * time.Second, isAnswered: true, maxWait: 22 * time.Second},
		{lacksModelQuorum: true, outageDuration: time.Minute, maxWait: testTimeout + probeInterval},
		{lacksModelQuorum: false, outageDuration: 10 * time.Second, isAnswered: true, maxWait: testTimeout},
		{lacksModelQuorum: false, outageDuration: time.Minute, maxWait: testTimeout + probeInterval},
	} {
		for _, isTransient := range []bool{false, true} {
			runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
				start := time.Now()
				f.lacksModelQuorum.Store(test.lacksModelQuorum)
				f.intercept = func(context.Context, model.Call) error {
					if time.Since(start) < test.outageDuration {
						return &model.EndpointError{Cause: errors.New("failure"), IsTransient: isTransient}
					}
					return nil
				}
				for _, ordinal := range []int{firstOrdinal, secondOrdinal, firstOrdinal, firstOrdinal} {
					f.ballots.Go(func() {
						assert.Equal(t, test.isAnswered, f.evaluateBallot(ordinal).AbstentionReason == "", "%+v", test)
						assert.Less(t, time.Since(start), test.maxWait, "%+v", test)
					})
					time.Sleep(time.Second)
				}
				time.Sleep(4 * time.Second)
				require.Equal(t, test.lacksModelQuorum, f.GetState().IsHoldingBallots)
				f.ballots.Wait()
				require.False(t, f.GetState().IsHoldingBallots)
			})
		}
	}
}

func TestSlowEndpointAtItsCapacityIsAvailable(t *testing.T) {
	for latency, isRejecting := range map[string]bool{"min: 18s, median: 18s, p99: 18s, max: 18s": true, "min: 9s, median: 9s, p99: 9s, max: 9s": false} {
		runWithLoadFixture(t, "models: {defaults: {slots: 64, latency: {"+latency+"}}}", func(t *testing.T, f *loadFixture) {
			f.intercept = func(context.Context, model.Call) error {
				if isRejecting && f.inFlightCount.Load() > 64 {
					return &model.EndpointError{Cause: errors.New("HTTP 429"), IsTransient: true, IsRateLimited: true}
				}
				return nil
			}
			f.offerLoad(time.Microsecond, 100*time.Microsecond)
			for range 1000 {
				f.offerLoad(peakInterval, peakInterval)
				require.True(t, f.GetState().IsAvailable, "isRejecting is %v", isRejecting)
			}
		})
	}
}

func TestClaimsThatFailCannotCauseAnOutage(t *testing.T) {
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		f.intercept = func(_ context.Context, call model.Call) error {
			if call.Claim == model.ProbeClaim {
				return nil
			}
			return &model.EndpointError{Cause: errors.New("HTTP 400")}
		}
		for range 300 {
			require.Equal(t, ReasonModelFailed, f.evaluateBallot(firstOrdinal).AbstentionReason)
			time.Sleep(peakInterval)
		}
	})
}

func TestPauseOfTheProcessDoesNotCountTowardTimeouts(t *testing.T) {
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		// Without its workers, the evaluator reads no clock, as in a paused process.
		f.Close()
		time.Sleep(3 * time.Minute)
		f.lockState()
		defer f.mutex.Unlock()
		require.Zero(t, f.timeoutTime)
	})
}
