package voter

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lorvane/quorate/internal/node/model"
)

type metrics struct {
	calls                          map[callKind]prometheus.Counter
	promptTokens, completionTokens prometheus.Counter
	seconds, hedgeWins, revotes    prometheus.Counter
}

func newMetrics(e *ModelEvaluator) *metrics {
	factory := promauto.With(e.config.Registerer)
	addGauge := func(name, help string, read func(ModelState) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(e.GetState()) })
	}
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	addGauge("quorate_model_available", "0 during an outage of the model endpoint.", func(state ModelState) float64 {
		if state.IsAvailable {
			return 1
		}
		return 0
	})
	addGauge("quorate_model_concurrency_limit", "The adaptive limit on the model calls in flight.",
		func(state ModelState) float64 { return float64(state.ConcurrencyLimit) })
	addGauge("quorate_model_median_latency_seconds", "The estimated median latency of a first call.",
		func(state ModelState) float64 { return state.MedianLatency.Seconds() })
	calls := factory.NewCounterVec(prometheus.CounterOpts{Name: "quorate_model_calls_total", Help: "Requests to the model, by purpose."}, []string{"kind"})
	tokens := factory.NewCounterVec(prometheus.CounterOpts{Name: "quorate_model_tokens_total", Help: "Tokens that the endpoint reported."}, []string{"kind"})
	m := &metrics{
		calls: map[callKind]prometheus.Counter{}, promptTokens: tokens.WithLabelValues("prompt"), completionTokens: tokens.WithLabelValues("completion"),
		seconds:   addCounter("quorate_model_seconds_total", "Total duration of the model calls, including canceled ones."),
		hedgeWins: addCounter("quorate_model_hedge_wins_total", "Ballots that a hedge answered before the first call."),
		revotes:   addCounter("quorate_revotes_total", "Second ballots for which the model was called."),
	}
	for _, kind := range []callKind{firstCall, retryCall, hedgeCall, revoteCall, probeCall, contextProbeCall} {
		m.calls[kind] = calls.WithLabelValues(string(kind))
	}
	return m
}

func (m *metrics) recordUsage(usage model.Reply, duration time.Duration) {
	m.seconds.Add(duration.Seconds())
	m.promptTokens.Add(float64(usage.PromptTokenCount))
	m.completionTokens.Add(float64(usage.CompletionTokenCount))
}

func (m *metrics) recordContextProbe(usage model.Reply, duration time.Duration) {
	m.calls[contextProbeCall].Inc()
	m.recordUsage(usage, duration)
}
