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

// hedgedModel never answers a primary call. Its first hedge denies after 1 s, and its second approves after 3 s.
type hedgedModel struct{ callCount, runningCount atomic.Int64 }

func (m *hedgedModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	m.callCount.Add(1)
	m.runningCount.Add(1)
	defer m.runningCount.Add(-1)
	latency, text := time.Hour, ""
	switch call.Index {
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
	evaluator *ModelEvaluator
	second    *Attempt
	isDecided atomic.Bool
}

// castDenial returns after a first ballot that denies, in a tally that leading leads.
func castDenial(t *testing.T, leading claim.Form) *dissentFixture {
	first := newFixture(t, "", time.Minute).attempt
	f := &dissentFixture{second: &Attempt{Ordinal: secondOrdinal, Claim: first.Claim, Policy: first.Policy}}
	f.evaluator = NewModelEvaluator(EvaluatorConfig{Model: f, Timeout: testTimeout, Logger: slog.New(slog.DiscardHandler), GetProgress: func(*Attempt) Progress {
		if f.isDecided.Load() {
			return Progress{}
		}
		return Progress{Progress: decision.Progress{ReplicaCount: 13, VoterCount: 13, LeadingForm: leading}}
	}})
	t.Cleanup(f.evaluator.Close)
	f.evaluator.lockState()
	f.evaluator.hedging.latency = latencyEstimator{median: 2 * time.Second, sampleCount: minLatencySampleCount}
	f.evaluator.mutex.Unlock()
	require.Equal(t, claim.Deny, f.evaluator.EvaluateAttempt(t.Context(), first).Form.Verdict)
	return f
}

func TestHedgeOfADissenterSuppliesItsSecondBallot(t *testing.T) {
	for requestDelay, expectedWait := range map[time.Duration]time.Duration{time.Second: time.Second, 5 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			f := castDenial(t, claim.Form{Verdict: claim.Approve})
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

func TestHedgesEndWithAnAgreeingBallotOrTheDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agreeing := castDenial(t, claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}})
		synctest.Wait()
		require.Zero(t, agreeing.runningCount.Load())

		dissenting := castDenial(t, claim.Form{Verdict: claim.Approve})
		synctest.Wait()
		require.EqualValues(t, 1, dissenting.runningCount.Load())
		dissenting.isDecided.Store(true)
		time.Sleep(2 * updateInterval)
		require.Zero(t, dissenting.runningCount.Load())
		_, isRetained := dissenting.evaluator.retainedRaces.Load(dissenting.second.Subject)
		require.False(t, isRetained)
	})
}
