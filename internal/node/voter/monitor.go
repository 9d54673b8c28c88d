package voter

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// logInterval is the minimum time between two log lines of one kind.
const logInterval = 10 * time.Second

// monitor holds the metrics and the log of a Voter.
type monitor struct {
	firstCalls, retries, healthChecks       prometheus.Counter
	promptTokens, completionTokens, seconds prometheus.Counter

	logger                    *slog.Logger
	failureLog, abstentionLog rate.Sometimes
}

func newMonitor(config Config, getAdmission func() *Admission) *monitor {
	factory := promauto.With(config.Registerer)
	addGauge := func(name, help string, read func(*ModelState) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(&getAdmission().Model) })
	}
	addGauge("quorate_model_available", "0 during an outage of the model endpoint.", func(state *ModelState) float64 {
		if state.Outage != nil {
			return 0
		}
		return 1
	})
	addGauge("quorate_model_calls_in_flight", "Open requests to the model.", func(state *ModelState) float64 { return float64(state.CallCount) })
	addGauge("quorate_model_latency_seconds", "The estimated mean latency of a call.", func(state *ModelState) float64 { return state.MeanLatency.Seconds() })
	addGauge("quorate_model_queue_delay_seconds", "The expected wait of the last undecided ballot for its call.",
		func(state *ModelState) float64 { return state.QueueDelay.Seconds() })
	addGauge("quorate_model_queued_ballots", "Ballots on undecided claims that await a call.", func(state *ModelState) float64 { return float64(state.QueuedCount) })
	addGauge("quorate_model_late_ballots", "Ballots in memory that await a call after their decision, or after repeated failures.",
		func(state *ModelState) float64 { return float64(state.LateCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "quorate_late_ballot_pace", Help: "The late ballots a second that the node allows itself without delaying other votes."},
		func() float64 { return getAdmission().LateRate })
	calls := factory.NewCounterVec(prometheus.CounterOpts{Name: "quorate_model_calls_total", Help: "Requests to the model, by purpose."}, []string{"kind"})
	tokens := factory.NewCounterVec(prometheus.CounterOpts{Name: "quorate_model_tokens_total", Help: "Tokens that the endpoint reported."}, []string{"kind"})
	return &monitor{
		firstCalls: calls.WithLabelValues("first"), retries: calls.WithLabelValues("retry"), healthChecks: calls.WithLabelValues("probe"),
		promptTokens: tokens.WithLabelValues("prompt"), completionTokens: tokens.WithLabelValues("completion"),
		seconds: factory.NewCounter(prometheus.CounterOpts{Name: "quorate_model_seconds_total", Help: "Total duration of the model calls, including canceled ones."}),
		logger:  config.Logger, failureLog: rate.Sometimes{Interval: logInterval}, abstentionLog: rate.Sometimes{Interval: logInterval},
	}
}

func (m *monitor) countCall(call Call) {
	switch {
	case call.Attempt == nil:
		m.healthChecks.Inc()
	case call.IsRetry:
		m.retries.Inc()
	default:
		m.firstCalls.Inc()
	}
}

// recordResult takes the context of the call, which has ended if the call was canceled.
func (m *monitor) recordResult(ctx context.Context, attempt *Attempt, evaluation Evaluation, duration time.Duration, isBallot bool) {
	m.seconds.Add(duration.Seconds())
	m.promptTokens.Add(float64(evaluation.PromptTokenCount))
	m.completionTokens.Add(float64(evaluation.CompletionTokenCount))
	switch {
	case evaluation.Cause == nil || ctx.Err() != nil || !isBallot && evaluation.isAnswer():
	case isBallot:
		m.abstentionLog.Do(func() {
			m.logger.Warn("the replica abstains", "claim_id", attempt.Claim.ID, "reason", evaluation.AbstentionReason, "error", evaluation.Cause)
		})
	default:
		m.failureLog.Do(func() {
			m.logger.Warn("a model call failed and will be retried", "claim_id", attempt.Claim.ID, "error", evaluation.Cause)
		})
	}
}

func (m *monitor) logOutage(previous, current error) {
	if previous == nil && current != nil {
		m.logger.Error("model endpoint is unavailable", "error", current)
	} else if previous != nil && current == nil {
		m.logger.Info("model endpoint is available again")
	}
}
