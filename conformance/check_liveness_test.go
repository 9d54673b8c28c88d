package main

import (
	"regexp"
	"slices"
	"testing"
	"time"
)

func TestOverloadDoesNotShortenTheReportedWaits(t *testing.T) {
	f := newFixture(t)
	f.createOperations()
	f.options.overloads = []interval{wholeRun}
	f.operations["original"].Start -= time.Minute
	measurements := f.runChecks().measurements
	if !slices.ContainsFunc(measurements, regexp.MustCompile(`^\d+ of \d+ attempts .* max 61\.`).MatchString) {
		t.Errorf("the measurements %q lack the wait of 61 s from the first submission", measurements)
	}
}
