package voter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// hedgedModel approves the first call after primaryLatency. Its first hedge denies after 1 s, and its second approves after 3 s.
type hedgedModel struct {
	primaryLatency          time.Duration
	callCount, runningCount atomic.Int64
}

func (m *hedgedModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	m.callCount.Add(1)
	m.runningCount.Add(1)
	defer m.runningCount.Add(-1)
	latency, text := time.Hour, ""
	switch call.Index {
	case 0:
		latency, text = m.primaryLatency, validReply
	case 1:
		latency, text = time.Second, `{"verdict":"deny","reason_codes":["SUSPECTED_FRAUD"]}`
	case 2:
		latency, text = 3*time.Second, validReply
	}
	if !delay.Sleep(ctx, latency) {
		return model.Reply{}, ctx.Err()
	}
	return model.Reply{Text: []byte(text)}, nil
}

func (m *hedgedModel) GetCallSettings() model.CallSettings {
	settings := model.NewCallSettings(model.HighestMaxConcurrency)
	settings.Hedging = model.HedgingFast
	return settings
}

type dissentFixture struct {
	hedgedModel
	evaluator     *ModelEvaluator
	first, second *Attempt
	isDecided     atomic.Bool
}

func newDissentFixture(t *testing.T, primaryLatency time.Duration, progress Progress) *dissentFixture {
	first := newFixture(t, "", time.Minute).attempt
	f := &dissentFixture{first: first, second: &Attempt{Ordinal: secondOrdinal, Claim: first.Claim, Policy: first.Policy}}
	f.primaryLatency, progress.ReplicaCount, progress.VoterCount = primaryLatency, 13, 13
	f.evaluator = NewModelEvaluator(EvaluatorConfig{Model: f, Timeout: testTimeout, Logger: slog.New(slog.DiscardHandler), GetProgress: func(*Attempt) Progress {
		if f.isDecided.Load() {
			return Progress{}
		}
		return progress
	}})
	t.Cleanup(f.evaluator.Close)
	f.evaluator.lockState()
	f.evaluator.hedging.latency = latencyEstimator{median: 2 * time.Second, sampleCount: 1000}
	f.evaluator.mutex.Unlock()
	return f
}

// castDenial returns after a first ballot that denies, in a tally that leading leads.
func castDenial(t *testing.T, primaryLatency time.Duration, leading claim.Form) *dissentFixture {
	f := newDissentFixture(t, primaryLatency, Progress{Progress: decision.Progress{LeadingForm: leading}})
	require.Equal(t, claim.Deny, f.evaluator.EvaluateAttempt(t.Context(), f.first).Form.Verdict)
	return f
}

func TestHedgeOfADissenterSuppliesItsSecondBallot(t *testing.T) {
	for requestDelay, expectedWait := range map[time.Duration]time.Duration{time.Second: time.Second, 5 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			f := castDenial(t, time.Hour, claim.Form{Verdict: claim.Approve})
			time.Sleep(requestDelay)
			start, callCount := time.Now(), f.callCount.Load()
			require.Equal(t, claim.Approve, f.evaluator.EvaluateAttempt(t.Context(), f.second).Form.Verdict)
			require.Equal(t, expectedWait, time.Since(start))
			require.Equal(t, expectedWait > 0, f.callCount.Load() > callCount, "only a second ballot without an answer calls the model")
			synctest.Wait()
			require.Zero(t, f.runningCount.Load())
		})
	}
}

func TestPrimaryCallOfADissenterSuppliesItsSecondBallot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		f := castDenial(t, 2*time.Second, claim.Form{Verdict: claim.Approve})
		require.Equal(t, claim.Approve, f.evaluator.EvaluateAttempt(t.Context(), f.second).Form.Verdict)
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

func TestHedgesEndWithAnAgreeingBallotOrTheDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agreeing := castDenial(t, time.Hour, claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}})
		synctest.Wait()
		require.Zero(t, agreeing.runningCount.Load())

		dissenting := castDenial(t, time.Hour, claim.Form{Verdict: claim.Approve})
		synctest.Wait()
		require.EqualValues(t, 2, dissenting.runningCount.Load(), "the primary call and the second hedge")
		dissenting.isDecided.Store(true)
		time.Sleep(2 * updateInterval)
		require.Zero(t, dissenting.runningCount.Load())
		_, isRetained := dissenting.evaluator.spareAnswers.Load(dissenting.second.Subject)
		require.False(t, isRetained)
	})
}
