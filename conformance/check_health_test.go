package main

import (
	"net/http"
	"testing"
	"time"
)

// wholeRun contains every operation of the fixture, and begins more than detectionTimeout before them.
var wholeRun = interval{-time.Minute, time.Hour}

func TestViolationsOfAdmissionHealthAndRevocationAreDetected(t *testing.T) {
	for _, m := range []mutation{
		{"decision of a refused claim", promiseRefused, func(f *fixture) { f.operations["queued"].Status = http.StatusTooManyRequests }},
		{"decision before the repeat of a refused claim", promiseRefused, func(f *fixture) {
			f.operations["queued"].Status = http.StatusTooManyRequests
			f.appendOperation("repeat", kindSubmit, f.claims[2], http.StatusOK, f.encodeResult(4))
		}},
		{"refusal long after an overload", promiseCapacity, func(f *fixture) { f.options.overloads = []interval{{-time.Minute, 0}} }},
		{"slow admitted claim during an overload", promiseAdmitted, func(f *fixture) {
			f.options.overloads = []interval{wholeRun}
			f.operations["original"].Start -= time.Minute
		}},
		{"ready during an outage", promiseReadiness, func(f *fixture) { f.options.outages = []interval{wholeRun} }},
		{"not ready without an outage", promiseReadiness, func(f *fixture) { f.operations["readiness"].Status = http.StatusServiceUnavailable }},
		{"stopped replica reported as working", promiseStatus, func(f *fixture) {
			f.options.replicaOutages = map[int][]interval{0: {wholeRun}}
		}},
		{"fault budget that ignores a stopped replica", promiseStatus, func(f *fixture) {
			f.options.replicaOutages = map[int][]interval{0: {wholeRun}}
			f.operations["final status"].Body = []byte(`{"replicas":[{"index":0}],"fault_budget":{"remaining":1}}`)
		}},
		{"working replica reported as unresponsive", promiseStatus, func(f *fixture) {
			f.operations["final status"].Body = []byte(`{"replicas":[{"index":0,"model_available":true}]}`)
		}},
		{"invalid request answered with 503 without an outage", promiseErrors, func(f *fixture) {
			f.appendOperation("invalid", kindInvalid, &claim{}, http.StatusServiceUnavailable, []byte(`{"code":"unavailable"}`))
			f.operations["invalid"].RetryAfter = "1"
		}},
		{"revoked token accepted", promiseRevocation, func(f *fixture) { f.operations["second token"].Status = http.StatusOK }},
		{"token refused before its revocation", promiseRevocation, func(f *fixture) { f.options.revocation = interval{time.Hour, 2 * time.Hour} }},
	} {
		t.Run(m.name, func(t *testing.T) {
			f := newFixture(t)
			f.createOperations()
			m.apply(f)
			assertViolated(t, f, m.promise)
		})
	}
}

func TestOnlyMissingOrFailedBallotsCountAsInfrastructure(t *testing.T) {
	for reason, expected := range map[string]bool{"model_timeout": true, "failed_check": false} {
		r := record{Outcome: abort, Explanation: &explanation{Obstacle: "below_threshold", Threshold: 9, LargestAgreement: 6, Missing: 1,
			AbstentionReasons: []namedCount{{reason, 2}}}}
		if actual := r.lacksBallots(); actual != expected {
			t.Errorf("abstention reason %s: lacksBallots is %t, expected %t", reason, actual, expected)
		}
	}
}
