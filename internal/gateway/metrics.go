package gateway

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
)

// unknownRoute is the route label of a request for a path that the gateway does not have.
const unknownRoute = "unknown"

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
	payments           *paymentTimer
	observedAttempts   *lru.Cache[attemptKey, struct{}]
}

func newMetrics(clusterClient *client.Client) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		&statusCollector{client: clusterClient},
		&queueCollector{client: clusterClient},
	)
	factory := promauto.With(registry)
	m := &metrics{
		registry: registry,
		payments: newPaymentTimer(factory, time.Now(), trackedCommitCount),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quorate_gateway_requests_total", Help: "HTTP requests by route and status code. 499 counts those that failed after their caller had disconnected.",
		}, []string{"route", "code"}),
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "quorate_gateway_request_duration_seconds", Help: "Duration of HTTP requests by route.", Buckets: durationBuckets,
		}, []string{"route"}),
		decisions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "quorate_gateway_decisions_total", Help: "Decided attempts that this gateway has submitted, by outcome. A commit with a hold counts as awaiting_ballots or held.",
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
	m.observedAttempts, _ = lru.New[attemptKey, struct{}](observedAttemptCount) // It fails only on a size below 1.
	m.initializeSeries()
	return m
}

// initializeSeries creates every series at zero, because a rate over a counter would otherwise miss
// its first increment. The OpenAPI document lists the status codes of each route.
func (m *metrics) initializeSeries() {
	m.decisions.WithLabelValues(heldOutcome)
	m.decisions.WithLabelValues(string(claim.AwaitingBallots))
	for _, outcome := range allOutcomes {
		m.decisions.WithLabelValues(string(outcome))
	}
	var document struct {
		Paths map[string]map[string]struct {
			Responses map[string]struct{} `json:"responses"`
		} `json:"paths"`
	}
	if err := json.Unmarshal(openAPIDocument, &document); err != nil {
		panic(err) // The document is embedded, and a test validates it.
	}
	initializeRoute := func(route string, codes ...string) {
		m.requestDuration.WithLabelValues(route)
		for _, code := range codes {
			m.requests.WithLabelValues(route, code)
		}
	}
	initializeRoute(unknownRoute, "404")
	delete(document.Paths, "/metrics") // Scrapes are not counted.
	for route, operations := range document.Paths {
		for _, operation := range operations {
			initializeRoute(route, slices.AppendSeq([]string{"405", "500"}, maps.Keys(operation.Responses))...)
		}
	}
}

func (m *metrics) newHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

// statusClientClosedRequest appears only in metrics and logs.
const statusClientClosedRequest = 499

func (m *metrics) observeRequest(route string, status int, duration time.Duration) {
	m.requests.WithLabelValues(route, strconv.Itoa(status)).Inc()
	m.requestDuration.WithLabelValues(route).Observe(duration.Seconds())
}
