package gateway

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
)

// durationBuckets spans a cached read to the 30 s within which claims must be decided.
var durationBuckets = []float64{.002, .005, .01, .02, .05, .1, .25, .5, 1, 2, 4, 6, 8, 10, 12, 20, 30, 60}

// metrics measures this gateway's own traffic. No label holds claim data.
type metrics struct {
	registry           *prometheus.Registry
	requests           *prometheus.CounterVec
	requestDuration    *prometheus.HistogramVec
	decisions          *prometheus.CounterVec
	decisionDuration   prometheus.Histogram
	admissionDuration  prometheus.Histogram
	waitingSubmissions prometheus.Gauge
}

func newMetrics(clusterClient *client.Client) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		&statusCollector{client: clusterClient},
	)
	factory := promauto.With(registry)
	m := &metrics{
		registry: registry,
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quorate_gateway_requests_total", Help: "HTTP requests by route and status code.",
		}, []string{"route", "code"}),
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "quorate_gateway_request_duration_seconds", Help: "Duration of HTTP requests by route.", Buckets: durationBuckets,
		}, []string{"route"}),
		decisions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quorate_gateway_decisions_total", Help: "Submissions answered with a result, by outcome.",
		}, []string{"outcome"}),
		decisionDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quorate_gateway_decision_duration_seconds", Help: "Time from a submission to its verified result.", Buckets: durationBuckets,
		}),
		admissionDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quorate_gateway_admission_duration_seconds", Help: "Time from a submission to its proven admission.", Buckets: durationBuckets,
		}),
		waitingSubmissions: factory.NewGauge(prometheus.GaugeOpts{
			Name: "quorate_gateway_waiting_submissions", Help: "Submission requests that wait for an admission or a decision.",
		}),
	}
	// A rate over a counter misses its first increment unless the series starts at zero.
	for _, outcome := range allOutcomes {
		m.decisions.WithLabelValues(string(outcome))
	}
	return m
}

func (m *metrics) newHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

func (m *metrics) observeRequest(route string, status int, duration time.Duration) {
	m.requests.WithLabelValues(route, strconv.Itoa(status)).Inc()
	m.requestDuration.WithLabelValues(route).Observe(duration.Seconds())
}

func (m *metrics) observeDecision(decision *claim.Decision, duration time.Duration) {
	m.decisions.WithLabelValues(string(decision.Outcome)).Inc()
	m.decisionDuration.Observe(duration.Seconds())
}
