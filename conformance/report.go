package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// The promises, in report order. README.md defines them.
const (
	promiseCertified     = "1a certified"
	promiseUnique        = "1b unique"
	promiseDurable       = "1c durable"
	promiseIdempotent    = "1d idempotent"
	promiseChecked       = "2a checked"
	promisePolicy        = "2b policy"
	promiseOrdered       = "3a ordered"
	promiseFresh         = "3b linearizable"
	promiseEvidence      = "4 evidence"
	promiseLive          = "5a live"
	promiseDecided       = "5b decided"
	promiseAdmitted      = "5c admitted"
	promiseRefused       = "5d refused"
	promiseCapacity      = "5e capacity"
	promiseFeed          = "6 feed"
	promiseAudit         = "7a audit"
	promiseRationales    = "7b rationales"
	promiseEvicted       = "7c evicted"
	promiseErrors        = "8a errors"
	promiseReadTimeout   = "8b read timeout"
	promiseResolutions   = "9a resolutions"
	promisePayments      = "9b payments"
	promiseQueue         = "9c queue"
	promiseTime          = "9d time"
	promiseHolds         = "9e holds"
	promiseConclusive    = "9f conclusive"
	promiseWaivers       = "9g waivers"
	promiseFinalized     = "9h finalized"
	promiseReviews       = "9i reviews"
	promiseWaiting       = "9j waiting"
	promiseFirstAnswers  = "9k first answers"
	promiseReadiness     = "10a readiness"
	promiseStatus        = "10b status"
	promiseRevocation    = "11 revocation"
	promiseArchived      = "12a archived"
	promisePaymentDelay  = "12b listed"
	promiseArchiveOutage = "12c independent"
	promiseMembership    = "13 membership"
	promiseErasure       = "14 erasure"
)

var promises = []string{promiseCertified, promiseUnique, promiseDurable, promiseIdempotent, promiseChecked, promisePolicy,
	promiseOrdered, promiseFresh, promiseEvidence, promiseLive, promiseDecided, promiseAdmitted, promiseRefused, promiseCapacity,
	promiseFeed, promiseAudit, promiseRationales, promiseEvicted,
	promiseErrors, promiseReadTimeout, promiseResolutions, promisePayments, promiseQueue, promiseTime, promiseHolds,
	promiseConclusive, promiseWaivers, promiseFinalized, promiseReviews, promiseWaiting, promiseFirstAnswers, promiseReadiness, promiseStatus, promiseRevocation,
	promiseArchived, promisePaymentDelay, promiseArchiveOutage, promiseMembership, promiseErasure}

const maxPrintedViolations = 10

type report struct {
	counts          map[string]int
	assertionCounts map[string]int
	violations      map[string][]string
	measurements    []string
}

func (r *report) assertTrue(promise string, condition bool, format string, arguments ...any) {
	r.assertionCounts[promise]++
	if !condition {
		r.violations[promise] = append(r.violations[promise], fmt.Sprintf(format, arguments...))
	}
}

// writeText prints the report, and returns an error if a promise is violated.
func (r *report) writeText(output io.Writer) error {
	for _, name := range slices.Sorted(maps.Keys(r.counts)) {
		fmt.Fprintf(output, "%8d %s\n", r.counts[name], name)
	}
	for _, measurement := range r.measurements {
		fmt.Fprintln(output, measurement)
	}
	for _, promise := range promises {
		violations, verdict := r.violations[promise], "PASS"
		if len(violations) > 0 {
			verdict = "FAIL"
		} else if r.assertionCounts[promise] == 0 {
			verdict = "UNTESTED"
		}
		fmt.Fprintf(output, "%-8s %-16s %d assertions, %d violations\n", verdict, promise, r.assertionCounts[promise], len(violations))
		// The sample includes the first and the last violation.
		printedCount := min(len(violations), maxPrintedViolations)
		for position := range printedCount {
			fmt.Fprintf(output, "    %.400s\n", violations[position*(len(violations)-1)/max(1, printedCount-1)])
		}
	}
	if len(r.violations) > 0 {
		return fmt.Errorf("%d promises are violated", len(r.violations))
	}
	return nil
}
