package voter

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// slowDissentModel suspects fraud in the primary call of each ballot, after primaryLatency. Any other call
// gives another reason in 100 ms.
type slowDissentModel struct{ primaryLatency time.Duration }

func (m slowDissentModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	latency, code := 100*time.Millisecond, "EXCLUDED_PERIL"
	if call.Index%firstRevoteCallIndex == 0 {
		latency, code = m.primaryLatency, "SUSPECTED_FRAUD"
	}
	if !delay.Sleep(ctx, latency) {
		return model.Reply{}, ctx.Err()
	}
	return model.Reply{Text: []byte(`{"verdict":"deny","reason_codes":["` + code + `"]}`)}, nil
}

func TestDefaultBallotTakesThePrimaryCallUnlessItIsLost(t *testing.T) {
	for _, test := range []struct {
		hedging            string
		primaryLatency     time.Duration
		expectedCode       string
		expectedExtraCount int
	}{
		{"balanced", 8 * time.Second, "SUSPECTED_FRAUD", 0},
		{"balanced", 18 * time.Second, "SUSPECTED_FRAUD", 1},
		{"balanced", time.Hour, "EXCLUDED_PERIL", 1},
		{"off", 18 * time.Second, "SUSPECTED_FRAUD", 0},
	} {
		for _, ordinal := range []int{firstOrdinal, secondOrdinal} {
			runWithLoadFixture(t, "models: {settings: {hedging: "+test.hedging+"}}", func(t *testing.T, f *loadFixture) {
				f.offerLoad(peakInterval, 10*time.Second)
				f.ballots.Wait()
				time.Sleep(time.Minute)
				f.source = slowDissentModel{test.primaryLatency}
				f.extraCount.Store(0)
				startTime := time.Now()
				require.Equal(t, claim.Form{Verdict: claim.Deny, ReasonCodes: []string{test.expectedCode}}, f.evaluateBallot(ordinal).Form, "%+v", test)
				require.Less(t, time.Since(startTime), testTimeout-2*updateInterval)
				require.EqualValues(t, test.expectedExtraCount+ordinal-firstOrdinal, f.extraCount.Load(), "%+v", test)
			})
		}
	}
}

func TestEveryLostRequestIsRepeatedBeforeTheExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		settings                                  string
		latency, lossDuration                     time.Duration
		ballotCount                               int
		isCold, isOverloaded, isFirstCallRejected bool
	}{
		"overloaded node":         {latency: time.Second, lossDuration: time.Second, ballotCount: 1, isOverloaded: true},
		"overloaded and racing":   {latency: time.Second, lossDuration: time.Second, ballotCount: 1, isOverloaded: true, settings: "hedging: fast"},
		"beyond the budget":       {latency: time.Second, lossDuration: time.Second, ballotCount: 600},
		"no earlier reply":        {latency: time.Second, lossDuration: time.Second, ballotCount: 1, isCold: true},
		"lost retry":              {latency: time.Second, lossDuration: time.Second, ballotCount: 1, isFirstCallRejected: true},
		"one free slot":           {latency: time.Second, lossDuration: time.Second, ballotCount: 3, settings: "max_concurrency: 4"},
		"lost backup call":        {latency: time.Second, lossDuration: 14 * time.Second, ballotCount: 3},
		"lost backup call of 4 s": {latency: 4 * time.Second, lossDuration: 11 * time.Second, ballotCount: 1},
		"slow model":              {latency: 7500 * time.Millisecond, lossDuration: 6 * time.Second, ballotCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(test.latency)+"}, settings: {"+test.settings+"}}", func(t *testing.T, f *loadFixture) {
				for !test.isCold && f.startedCount.Load() < minLatencySampleCount {
					f.evaluateBallot(firstOrdinal)
				}
				synctest.Wait()
				startTime := time.Now()
				if test.isOverloaded {
					f.controller.RecordReturn(time.Since(f.startTime) + testTimeout)
				}
				f.intercept = func(ctx context.Context, call model.Call) error {
					if call.Claim != model.ProbeClaim {
						f.mutex.Lock()
						assert.LessOrEqual(t, f.limiter.inFlightCount, f.settings.MaxConcurrency)
						f.mutex.Unlock()
					}
					if test.isFirstCallRejected && time.Since(startTime) == 0 {
						return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
					}
					if time.Since(startTime) < test.lossDuration {
						<-ctx.Done()
					}
					return ctx.Err()
				}
				f.forceBurst(t, test.ballotCount)
				f.requireAnsweredShare(t, 1)
			})
		})
	}
}

func TestLateRepliesInOrderCauseNoBackupCalls(t *testing.T) {
	// The first ballot is due before a late reply. Seven replies do not raise the median, so the last ballots are due too.
	for ballotCount, expectedExtraCount := range map[int]int{20: 1, 7: 1 + maxHarmlessBallotCount} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(2*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
			f.offerLoad(peakInterval, 10*time.Second)
			f.ballots.Wait()
			f.intercept = func(ctx context.Context, _ model.Call) error {
				delay.Sleep(ctx, 7*time.Second)
				return ctx.Err()
			}
			for range ballotCount {
				f.forceBurst(t, 1)
				time.Sleep(time.Second)
			}
			f.requireAnsweredShare(t, 1)
			require.EqualValues(t, expectedExtraCount, f.extraCount.Load(), "ballotCount %d", ballotCount)
		})
	}
}

// shareThroughput delays a call as an endpoint does that serves 12 calls in 2 s, and divides that throughput equally among more.
func (f *loadFixture) shareThroughput(ctx context.Context) error {
	const slotCount, step = 12, 100 * time.Millisecond
	for remainingWork := 2 * time.Second; remainingWork > 0 && delay.Sleep(ctx, step); {
		remainingWork -= step * slotCount / time.Duration(max(slotCount, f.inFlightCount.Load()))
	}
	return ctx.Err()
}

func TestBackupCallsDoNotMakeABatchingEndpointMissTheExpiry(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Millisecond)+"}}", func(t *testing.T, f *loadFixture) {
		f.intercept = func(ctx context.Context, _ model.Call) error { return f.shareThroughput(ctx) }
		f.offerLoad(250*time.Millisecond, 6*time.Second)
		f.forceBurst(t, 50)
		// The early calls for 180 waiting claims end when those are returned.
		f.inFlightCount.Add(180)
		time.Sleep(8 * time.Second)
		f.inFlightCount.Add(-180)
		f.controllerMutex.Lock()
		f.controller.RecordReturn(time.Since(f.startTime))
		f.controllerMutex.Unlock()
		f.requireAnsweredShare(t, 1)
	})
}

func TestLateRepliesCancelNoBackupCallOfALostBurst(t *testing.T) {
	for isOverloaded, backupDelay := range map[bool]time.Duration{true: 0, false: 7 * time.Second} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(2*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
			f.offerLoad(time.Second, 10*time.Second)
			f.ballots.Wait()
			if isOverloaded {
				f.controller.RecordReturn(time.Since(f.startTime) + testTimeout)
			}
			var callCount atomic.Int64
			f.intercept = func(ctx context.Context, call model.Call) error {
				callDelay := time.Hour
				if call.Claim != model.ProbeClaim {
					// Two of 12 first calls are late and ten are lost. All but three backup calls take 9 s.
					switch callNumber := callCount.Add(1); {
					case callNumber <= 2 || callNumber > 15:
						callDelay = 7 * time.Second
					case callNumber > 12:
						callDelay = backupDelay
					}
				}
				delay.Sleep(ctx, callDelay)
				return ctx.Err()
			}
			f.forceBurst(t, 12)
			f.requireAnsweredShare(t, 1)
		})
	}
}

// countAnswersAfterLoss starts ballotCount ballots on an endpoint that fails until errorDuration, and then loses requests until lossEndTime.
func countAnswersAfterLoss(t *testing.T, ballotCount int, latency, errorDuration, lossEndTime time.Duration) int64 {
	var answerCount atomic.Int64
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(latency)+"}}", func(_ *testing.T, f *loadFixture) {
		f.evaluateBallot(firstOrdinal)
		startTime := time.Now()
		f.intercept = func(ctx context.Context, _ model.Call) error {
			if time.Since(startTime) < errorDuration {
				return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
			}
			if time.Since(startTime) < lossEndTime {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		for range ballotCount {
			f.ballots.Go(func() {
				if f.evaluateBallot(firstOrdinal).AbstentionReason == "" && time.Since(startTime) < testTimeout {
					answerCount.Add(1)
				}
			})
		}
	})
	return answerCount.Load()
}

func TestLostRetryAfterAnOutageIsRepeated(t *testing.T) {
	require.EqualValues(t, 1, countAnswersAfterLoss(t, 1, 4*time.Second, 8*time.Second, 11*time.Second))
}

func TestRequestThatIsLostLateIsRepeatedInTime(t *testing.T) {
	for name, errorDuration := range map[string]time.Duration{"backup call": 0, "retry": 9 * time.Second} {
		t.Run(name, func(t *testing.T) {
			answerCount := countAnswersAfterLoss(t, 1, 6*time.Second, errorDuration, 12*time.Second)
			require.EqualValues(t, 1, answerCount)
		})
	}
}

// countAnswersWithHungSlots starts a ballot every interval on a model of 1 s that loses requests for lossDuration.
func countAnswersWithHungSlots(t *testing.T, slotCount, ballotCount int, interval, lossDuration time.Duration) int {
	var answerCount atomic.Int64
	document := fmt.Sprintf("models: {defaults: {%s}, settings: {max_concurrency: %d}}", formatConstantLatency(time.Second), slotCount)
	runWithLoadFixture(t, document, func(t *testing.T, f *loadFixture) {
		f.evaluateBallot(firstOrdinal)
		startTime := time.Now()
		f.intercept = func(ctx context.Context, _ model.Call) error {
			assert.LessOrEqual(t, f.inFlightCount.Load(), int64(slotCount+1), "calls and probes together")
			if time.Since(startTime) < lossDuration {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		for range ballotCount {
			f.ballots.Go(func() {
				if ballotTime := time.Now(); f.evaluateBallot(firstOrdinal).AbstentionReason == "" && time.Since(ballotTime) < testTimeout {
					answerCount.Add(1)
				}
			})
			time.Sleep(interval)
		}
	})
	return int(answerCount.Load())
}

func TestBallotsAreAnsweredWhileHungRequestsHoldEverySlot(t *testing.T) {
	for slotCount, ballotCount := range map[int]int{1: 3, 2: 2, 4: 7} {
		assert.Equal(t, ballotCount, countAnswersWithHungSlots(t, slotCount, ballotCount, 500*time.Millisecond, 3*time.Second), "slotCount %d", slotCount)
	}
}

func TestHungSlotsLoseNoBallot(t *testing.T) {
	for name, test := range map[string]struct {
		slotCount, ballotCount int
		lossDuration           time.Duration
	}{"lost probe": {1, 1, 12 * time.Second}, "more ballots than one slot serves": {64, 64, 100 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			answerCount := countAnswersWithHungSlots(t, test.slotCount, test.ballotCount, 0, test.lossDuration)
			if test.ballotCount == 1 {
				require.Equal(t, 1, answerCount)
				return
			}
			knownissue.ExpectFailure(t, "bug-lost-request-gets-no-backup.md", func(t testing.TB) { require.Equal(t, test.ballotCount, answerCount) })
		})
	}
}

func TestLostBallotProbeGetsABackupCall(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(4*time.Second)+"}, settings: {max_concurrency: 1}}", func(t *testing.T, f *loadFixture) {
		f.evaluateBallot(firstOrdinal)
		var hasLostRequest atomic.Bool
		startTime := time.Now()
		f.intercept = func(ctx context.Context, call model.Call) error {
			assert.LessOrEqual(t, f.inFlightCount.Load(), int64(2), "calls and probes together")
			if time.Since(startTime) < 9*time.Second {
				return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
			}
			if !hasLostRequest.Swap(true) {
				assert.NotSame(t, model.ProbeClaim, call.Claim)
				<-ctx.Done()
			}
			return ctx.Err()
		}
		require.Empty(t, f.evaluateBallot(firstOrdinal).AbstentionReason)
		require.Less(t, time.Since(startTime), testTimeout)
	})
}

func TestSlowPrimaryCallKeepsTheOnlySlot(t *testing.T) {
	runWithLoadFixture(t, "models: {settings: {max_concurrency: 1}}", func(t *testing.T, f *loadFixture) {
		f.source = slowDissentModel{time.Second}
		f.evaluateBallot(firstOrdinal)
		f.intercept = func(ctx context.Context, call model.Call) error {
			if call.Claim != model.ProbeClaim && call.Index == 0 {
				delay.Sleep(ctx, 16500*time.Millisecond)
			}
			return ctx.Err()
		}
		require.Equal(t, []string{"SUSPECTED_FRAUD"}, f.evaluateBallot(firstOrdinal).Form.ReasonCodes)
	})
}

func TestLostBurstOfASlowModelIsRepeated(t *testing.T) {
	require.EqualValues(t, 30, countAnswersAfterLoss(t, 30, 7*time.Second, 0, time.Second))
}

func TestFewLateRepliesDelayNoBackupCall(t *testing.T) {
	for lateCount, lostCount := range map[int]int{1: 10, 2: 1} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(4*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
			f.offerLoad(time.Second, 10*time.Second)
			f.ballots.Wait()
			startTime := time.Now()
			f.intercept = func(ctx context.Context, _ model.Call) error {
				delay.Sleep(ctx, map[time.Duration]time.Duration{0: 5 * time.Second, time.Second: time.Hour}[time.Since(startTime)])
				return ctx.Err()
			}
			f.forceBurst(t, lateCount)
			time.Sleep(time.Second)
			f.forceBurst(t, lostCount)
			f.requireAnsweredShare(t, 1)
		})
	}
}

func TestLateRepliesDelayNoBackupCallBeyondTheLastCallTime(t *testing.T) {
	for latency, lateCount := range map[time.Duration]int{4 * time.Second: 2, 7 * time.Second: 1} {
		runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(latency)+"}}", func(t *testing.T, f *loadFixture) {
			f.offerLoad(time.Second, 10*time.Second)
			f.ballots.Wait()
			startTime := time.Now()
			f.intercept = func(ctx context.Context, _ model.Call) error {
				delay.Sleep(ctx, map[time.Duration]time.Duration{0: 9*time.Second - latency, time.Second: time.Hour}[time.Since(startTime)])
				return ctx.Err()
			}
			f.forceBurst(t, lateCount)
			time.Sleep(time.Second)
			f.forceBurst(t, 5)
			f.requireAnsweredShare(t, 1)
		})
	}
}

func TestFailedBackupCallIsRetried(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(5*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		f.evaluateBallot(firstOrdinal)
		startTime := time.Now()
		f.intercept = func(ctx context.Context, _ model.Call) error {
			if time.Since(startTime) == 0 {
				<-ctx.Done()
			} else if time.Since(startTime) < 11*time.Second {
				return &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
			}
			return ctx.Err()
		}
		f.forceBurst(t, 1)
		f.requireAnsweredShare(t, 1)
	})
}

func TestBackupAnswerPrecedesAShortenedExpiry(t *testing.T) {
	const expiryReduction, dispersalDuration = 3 * time.Second, time.Second
	runWithLoadFixture(t, "models: {settings: {hedging: balanced}}", func(t *testing.T, f *loadFixture) {
		f.offerLoad(peakInterval, 10*time.Second)
		f.ballots.Wait()
		time.Sleep(time.Minute)
		f.source = slowDissentModel{time.Hour}
		votes := make(chan *wire.Vote, 1)
		voter := New(Config{Evaluator: f, Disperser: &fixture{}, Timeout: testTimeout, Deliver: func(vote *wire.Vote) { votes <- vote }})
		defer voter.Close()
		startTime := time.Now()
		voter.ApplyRequests(voting.Requests{
			Attempts:        []*ledger.Attempt{{Ordinal: firstOrdinal, Claim: simmodel.GenerateClaim(1, 0, 0), Policy: checker.GetDefaultPolicy()}},
			ExpiryReduction: expiryReduction,
		})
		require.Equal(t, []string{"EXCLUDED_PERIL"}, (<-votes).ReasonCodes)
		require.Less(t, time.Since(startTime)-dispersalDuration, testTimeout-expiryReduction-2*updateInterval)
	})
}

// A dissenting answer is released at its arrival, so no later pause of the process can lose it.
func TestBackupAnswerIsHeldOnlyIfItAgreesWithTheLeadingForm(t *testing.T) {
	const primaryLatency = 12 * time.Second
	for leadingCode, expected := range map[string]struct {
		code string
		wait time.Duration
	}{
		"":                {"SUSPECTED_FRAUD", primaryLatency},
		"EXCLUDED_PERIL":  {"SUSPECTED_FRAUD", primaryLatency},
		"SUSPECTED_FRAUD": {"EXCLUDED_PERIL", checker.GetDefaultPolicy().GetAnswerWindow() + 100*time.Millisecond},
	} {
		runWithLoadFixture(t, "models: {settings: {hedging: balanced}}", func(t *testing.T, f *loadFixture) {
			f.source = slowDissentModel{time.Second}
			f.evaluateBallot(firstOrdinal)
			f.source = slowDissentModel{primaryLatency}
			f.config.GetProgress = func(*Attempt) (progress Progress) {
				if leadingCode != "" {
					progress.LeadingForm = claim.Form{Verdict: claim.Deny, ReasonCodes: []string{leadingCode}}
				}
				return progress
			}
			startTime := time.Now()
			require.Equal(t, []string{expected.code}, f.evaluateBallot(firstOrdinal).Form.ReasonCodes)
			require.Equal(t, expected.wait, time.Since(startTime), "leadingCode %q", leadingCode)
		})
	}
}

func TestDissentingBackupAnswerPrecedesTheExpiryAfterAPause(t *testing.T) {
	const pauseDuration = 3 * time.Second
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		f.source = slowDissentModel{time.Hour}
		f.config.GetProgress = func(*Attempt) (progress Progress) {
			progress.LeadingForm.Verdict = claim.Approve
			return progress
		}
		time.AfterFunc(time.Second, func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.ModelEvaluator.startTime = f.ModelEvaluator.startTime.Add(-pauseDuration)
		})
		require.Equal(t, []string{"EXCLUDED_PERIL"}, f.evaluateBallot(firstOrdinal).Form.ReasonCodes)
		require.Less(t, time.Since(f.startTime), testTimeout-pauseDuration)
	})
}

// countLostSlowAnswers offers 89% of the capacity of 12 slots. Every third claim takes 16 s, and the others 2 s.
func countLostSlowAnswers(t *testing.T, settings string) (lostCount int64) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(time.Millisecond)+"}, settings: {"+settings+"}}", func(_ *testing.T, f *loadFixture) {
		const ballotCount = 150
		slots, latencies := make(chan struct{}, 12), map[string]time.Duration{}
		for index := uint64(3); index <= ballotCount; index += 3 {
			latencies[simmodel.GenerateClaim(1, index, 0).ID] = 16 * time.Second
		}
		f.intercept = func(ctx context.Context, call model.Call) error {
			select {
			case slots <- struct{}{}:
				delay.Sleep(ctx, max(latencies[call.Claim.ID], 2*time.Second))
				<-slots
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		for range ballotCount {
			f.ballots.Go(func() { f.evaluateBallot(firstOrdinal) })
			time.Sleep(625 * time.Millisecond)
		}
		f.ballots.Wait()
		lostCount = ballotCount - f.answeredCount.Load()
	})
	return lostCount
}

func TestBackupCallsDisplaceNoSlowAnswer(t *testing.T) {
	for _, settings := range []string{"hedging: off", "max_concurrency: 12", ""} {
		assert.Zero(t, countLostSlowAnswers(t, settings), "settings %q", settings)
	}
}

func TestLostRequestAmongSlowRepliesGetsABackupCall(t *testing.T) {
	runWithLoadFixture(t, "models: {defaults: {"+formatConstantLatency(2*time.Second)+"}}", func(t *testing.T, f *loadFixture) {
		var primaryCount atomic.Int64
		f.intercept = func(ctx context.Context, call model.Call) error {
			if call.Index == 0 {
				delay.Sleep(ctx, []time.Duration{0, 0, 14 * time.Second, 0, time.Hour}[primaryCount.Add(1)%5])
			}
			return ctx.Err()
		}
		for range 100 {
			f.forceBurst(t, 1)
			time.Sleep(625 * time.Millisecond)
		}
		f.requireAnsweredShare(t, 1)
	})
}
