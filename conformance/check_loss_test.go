package main

import (
	"net/http"
	"testing"
	"time"
)

// newLossFixture returns a history of generation 1, and the void result that generation 0 had at index 1.
func newLossFixture(t *testing.T) (*fixture, []byte) {
	f := newFixture(t)
	*f.records[1].PayoutCents = 99
	voidResult := f.encodeResult(1)
	*f.records[1].PayoutCents = 100
	f.checkpointSuffix = "generation 1\n"
	f.createOperations()
	f.options.acceptedLoss = interval{-10 * time.Second, 0}
	f.operations["void"] = &operation{Kind: kindGet, ClaimID: "A~1", Start: -9 * time.Second, End: -8 * time.Second,
		Status: http.StatusOK, Body: voidResult}
	return f, voidResult
}

func TestAcceptedLossVoidsOnlyEarlierResponses(t *testing.T) {
	f, voidResult := newLossFixture(t)
	if violations := f.runChecks().violations; len(violations) > 0 {
		t.Errorf("the valid history has the violations %v", violations)
	}
	for _, m := range []mutation{
		{"generation without an accepted loss", promiseCertified, func(f *fixture) { f.options.acceptedLoss = interval{} }},
		{"void record after the loss", promiseUnique, func(f *fixture) { f.operations["latest"].Body = voidResult }},
		{"fork before the acceptance", promiseUnique, func(f *fixture) {
			f.checkpointSuffix = ""
			fork := *f.operations["void"]
			fork.Body = f.encodeResult(1)
			f.operations["fork"] = &fork
		}},
		{"void cursor that is accepted", promiseFeed, func(f *fixture) { f.operations["feed"].Body = f.encodeList(2, 3, 4, 5, 6) }},
	} {
		t.Run(m.name, func(t *testing.T) {
			f, _ := newLossFixture(t)
			m.apply(f)
			assertViolated(t, f, m.promise)
		})
	}
}

func TestOnlyTheCursorOfAVoidPageMayBeRefused(t *testing.T) {
	for pageEnd, isAllowed := range map[time.Duration]bool{-8 * time.Second: true, -11 * time.Second: false} {
		f, _ := newLossFixture(t)
		f.operations["page"] = &operation{Kind: kindFeed, Start: pageEnd, End: pageEnd, Status: http.StatusOK, Body: []byte("{}")}
		f.operations["refusal"] = &operation{Kind: kindFeed, Start: 1, End: 2, Status: http.StatusBadRequest, Body: []byte(`{"code":"invalid_cursor"}`)}
		if violations := f.runChecks().violations[promiseErrors]; (len(violations) == 0) != isAllowed {
			t.Errorf("page end %v: violations %v", pageEnd, violations)
		}
	}
}
