package main

import (
	"net/http"
	"slices"
)

// indexErasures finds the erasure of each history, and checks that the ledger has applied none that it must refuse.
func (c *checker) indexErasures() {
	hasLegalHold := map[string]bool{}
	for _, e := range c.log {
		switch command := e.getAppliedCommand(); command.Action {
		case "add_legal_hold", "remove_legal_hold":
			hasLegalHold[command.ClaimID] = command.Action == "add_legal_hold"
		case "erase_history":
			history := c.histories[command.ClaimID]
			isSettled := len(history) > 0 && history[len(history)-1].index < e.index && !history[len(history)-1].needsPerson() &&
				!slices.ContainsFunc(history, func(commit *entry) bool { return commit.Hold == awaitingBallots && c.findEndOfWait(commit) == nil })
			c.assertTrue(promiseErasure, isSettled && !hasLegalHold[command.ClaimID],
				"index %d erases %s, which has a legal hold, is in the queue, awaits ballots or has a later record", e.index, command.ClaimID)
			if c.counts["erased history"]++; c.erasures[command.ClaimID] == nil {
				c.erasures[command.ClaimID] = e
			}
		}
	}
}

// isRefusedForErasure reports whether o has a status that the erasure of its history explains.
func (c *checker) isRefusedForErasure(o *operation) bool {
	erasure := c.erasures[getOriginalID(o.ClaimID)]
	return erasure != nil && erasure.Time.UnixNano() <= int64(o.End+maxClockError) && (o.Status == http.StatusGone && o.code == "erased" ||
		o.Status == http.StatusBadRequest && slices.Contains([]string{kindSubmit, kindBatch, kindResolve}, o.Kind))
}

// checkErasedReads checks that no request which follows an erasure gets a narrative, a rationale or a note.
func (c *checker) checkErasedReads() {
	for _, o := range c.operations {
		if o.Kind == kindAdmin && o.Purpose == "erase-history" && o.Status == http.StatusOK && c.ownsClaim(o.RawRequest) {
			c.assertTrue(promiseErasure, c.erasures[o.RawRequest] != nil, "%v has succeeded, but the log has no erasure of %s", o, o.RawRequest)
		}
		erasure := c.erasures[getOriginalID(o.ClaimID)]
		if o.erasure != nil {
			c.assertTrue(promiseErasure, erasure != nil && erasure.index == o.erasure.index, "%v shows an erasure that its history does not have", o)
		}
		if erasure == nil || o.Start < c.observationTimes[erasure.index] || o.isRetryable() {
			continue
		}
		c.assertTrue(promiseErasure, (o.Kind != kindAudit || o.Status == http.StatusGone || c.getAdmissionTime(o.ClaimID) == never && o.Status == http.StatusNotFound) &&
			(o.Kind != kindHistory || o.erasure != nil) && !slices.ContainsFunc(o.entries, func(e *entry) bool { return e.noteText != "" }),
			"%v returns erased text, or omits the erasure", o)
	}
}
