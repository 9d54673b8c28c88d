package main

import (
	"net/http"
	"slices"
)

const codeInvalidCursor = "invalid_cursor"

func (o *operation) hasNewGeneration() bool {
	return slices.ContainsFunc(o.entries, func(e *entry) bool { return e.checkpoint.hasGeneration })
}

func (o *operation) dependsOnLog() bool {
	if o.Kind == kindReadiness || o.Kind == kindSecondToken {
		return false
	}
	return o.Kind == kindTransfers || slices.Contains([]int{http.StatusOK, http.StatusAccepted, http.StatusNotFound,
		http.StatusConflict, http.StatusUnprocessableEntity}, o.Status)
}

// voidLostResponses checks that all certificates of generation 0 belong to one log, so that the
// restored nodes have contradicted none before the admin accepted the loss. It then discards the
// responses that the loss can have voided. Any void record in a later response fails buildLog.
func (c *checker) voidLostResponses() {
	if c.acceptedLoss == (interval{}) {
		return
	}
	beforeLoss := *c
	beforeLoss.operations = slices.DeleteFunc(slices.Clone(c.operations), (*operation).hasNewGeneration)
	beforeLoss.buildLog()
	clear(c.observationTimes)
	clear(c.counts)
	c.counts["record before the loss"] = len(beforeLoss.log)
	c.assertTrue(promiseCertified, len(beforeLoss.operations) < len(c.operations), "no checkpoint names a generation")

	voidNotes, isLastPageVoid := map[string]bool{}, map[string]bool{}
	for _, o := range c.operations {
		o.isVoid = c.acceptedLoss.contains(o.End) && o.dependsOnLog() && !o.hasNewGeneration()
		// A resolution that answers a void decision can be refused for any cause.
		if o.Kind == kindResolve && (o.isVoid || c.acceptedLoss.contains(o.Start) || voidNotes[o.Resolution.Note]) {
			voidNotes[o.Resolution.Note], o.isVoid = true, o.isVoid || o.dependsOnLog() && o.Status != http.StatusOK
		}
		o.hasVoidCursor = isLastPageVoid[o.Kind]
		if o.Status == http.StatusOK {
			isLastPageVoid[o.Kind] = o.isVoid
		}
		if o.isVoid {
			o.Status, o.code, o.IsAbandoned = 0, "void", true
			o.entries, o.batchResult, o.summary = nil, batchResult{}, responseSummary{}
		}
	}
}
