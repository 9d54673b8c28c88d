package main

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

// listItem is a payment or an item of the review queue.
type listItem struct {
	document
	ClaimID           string `json:"claim_id"`
	Sequence          int    `json:"sequence"`
	OwedCents         int64  `json:"owed_cents"`
	PreviousOwedCents int64  `json:"previous_owed_cents"`
	Cause             string `json:"cause"`
	SuggestedCents    int64  `json:"suggested_cents"`
	Cents             int64  `json:"cents"`
}

// responseSummary holds the members of a response that follow from the log but are not certified.
type responseSummary struct {
	OwedCents int64      `json:"owed_cents"`
	Sequence  int        `json:"sequence"`
	Payments  []listItem `json:"payments"`
	Items     []listItem `json:"items"`
	Claims    []listItem `json:"claims"`
	Complete  bool       `json:"complete"`
	Total     int        `json:"total"`
	Cursor    string     `json:"cursor"`
}

func computeOwedCents(history []*entry) int64 {
	if len(history) > 0 && history[0].Simulated {
		return 0
	}
	return computeAwardedCents(history)
}

// computeAwardedCents returns what history would owe if it were not simulated.
func computeAwardedCents(history []*entry) int64 {
	for _, e := range slices.Backward(history) {
		if cents, isSet := e.getProposedCents(); isSet && e.Hold == "" {
			return cents
		}
	}
	return 0
}

// getProposedCents returns the total that r sets unless it is held.
func (r *record) getProposedCents() (cents int64, isSet bool) {
	if r.Verdict == "deny" || r.PayoutCents == nil {
		return 0, r.Verdict == "deny"
	}
	return *r.PayoutCents, true
}

// getPrefix returns the records of the history of claimID up to sequence.
func (c *checker) getPrefix(claimID string, sequence int) []*entry {
	history := c.histories[getOriginalID(claimID)]
	return history[:max(0, min(sequence, len(history)))]
}

// checkPayments checks each payment against its history, that the payer never returns to an earlier
// total, and that its last pass has paid what was owed when that pass began.
func (c *checker) checkPayments() {
	paidCents, paidSequences := map[string]int64{}, map[string]int{}
	lastPassStart, voidPayees := never, map[string]bool{}
	for _, o := range c.operations {
		if o.Kind == kindPayments && o.verificationErr == nil {
			for index, item := range o.summary.Payments {
				e := o.entries[index]
				c.assertTrue(promisePayments, item.ClaimID == getOriginalID(e.ClaimID) && item.Sequence == e.Sequence &&
					item.OwedCents == computeOwedCents(c.getPrefix(e.ClaimID, e.Sequence)) && item.OwedCents != item.PreviousOwedCents &&
					item.PreviousOwedCents == computeOwedCents(c.getPrefix(e.ClaimID, e.Sequence-1)),
					"%v: the change of %s from %d to %d cents does not follow from index %d", o, item.ClaimID, item.PreviousOwedCents, item.OwedCents, e.index)
			}
		}
		if o.Kind != kindTransfers {
			continue
		}
		c.counts["payer pass "+o.Purpose]++
		c.counts["payer transfer"] += len(o.Transfers)
		for _, t := range o.Transfers {
			c.assertTrue(promisePayments, t.Sequence > paidSequences[t.ClaimID], "transfer %+v follows one for sequence %d", t, paidSequences[t.ClaimID])
			paidCents[t.ClaimID] += t.AmountCents
			paidSequences[t.ClaimID] = t.Sequence
			if o.isVoid {
				paidSequences[t.ClaimID] = 0
			}
			voidPayees[t.ClaimID] = o.isVoid
		}
		if o.IsFinal {
			lastPassStart = o.Start
		}
	}
	c.assertTrue(promisePayments, lastPassStart != never, "the payer did not complete its last pass")
	for originalID, history := range c.histories {
		length := c.countObserved(history, lastPassStart)
		for length < len(history) && computeOwedCents(history[:length]) != paidCents[originalID] {
			length++
		}
		owedCents := computeOwedCents(history[:length])
		// The payments do not list a history that has owed nothing since an accepted loss.
		c.assertTrue(promisePayments, paidCents[originalID] == owedCents || voidPayees[originalID] && owedCents == 0,
			"%s was paid %d cents, expected %d", originalID, paidCents[originalID], owedCents)
	}
}

// countObserved returns the length of the prefix of history that was known to exist at deadline.
func (c *checker) countObserved(history []*entry, deadline time.Duration) int {
	length := len(history)
	for length > 0 && c.observationTimes[history[length-1].index] > deadline {
		length--
	}
	return length
}

// getQueueCause returns why a history that ends with r needs a person, or "".
func (r *record) getQueueCause() string {
	switch {
	case r.Kind == recordFinalization || r.Hold == awaitingBallots:
		return r.QueueCause
	case r.Kind == recordLateDissent || r.Hold != "" || r.Outcome == abort || r.Outcome == verdictCommit && r.Verdict == "approve":
		return cmp.Or(r.Hold, r.AbortReason, r.Outcome, r.Kind)
	}
	return ""
}

func (r *record) needsPerson() bool { return r.getQueueCause() != "" }

// checkQueueCauses checks the queue_cause of each finalization and waiting commit. It is the cause of the newest
// decision, or if that waits, of a record of the open dissent.
func (c *checker) checkQueueCauses() {
	for _, history := range c.histories {
		for position, e := range history {
			if e.Kind != recordFinalization && e.Hold != awaitingBallots {
				continue
			}
			effective := applyFinalizations(history[:position+1])
			sources := effective[max(0, len(effective)-1):]
			if len(sources) == 1 && sources[0].Hold == awaitingBallots {
				var hasOldDissent bool
				if sources, hasOldDissent = findOpenDissent(effective); hasOldDissent {
					sources = effective
				}
			}
			c.assertTrue(promiseQueue, len(sources) == 0 && e.QueueCause == "" ||
				slices.ContainsFunc(sources, func(source *entry) bool { return source.getQueueCause() == e.QueueCause }),
				"index %d has the queue_cause %q, which does not follow from its history", e.index, e.QueueCause)
		}
	}
}

// observation is a gateway's return of the record at a log index.
type observation struct{ gateway, index int }

// computeReturnTimes returns the time of each first observation.
func (c *checker) computeReturnTimes() map[observation]time.Duration {
	returnTimes := map[observation]time.Duration{}
	for _, o := range c.operations {
		for _, e := range o.entries {
			key := observation{o.Gateway, e.index}
			returnTimes[key] = cmp.Or(returnTimes[key], o.End)
		}
	}
	return returnTimes
}

// checkQueue checks that each page is ordered and holds no record whose successor the same gateway
// had returned, and that the final pages hold every history that needs a person.
func (c *checker) checkQueue() {
	returnTimes := c.computeReturnTimes()
	var firstFinalPage *operation
	finalCounts, finalItemCount := map[int]int{}, 0
	for _, o := range c.operations {
		if o.Kind != kindQueue || o.Status != http.StatusOK || o.verificationErr != nil {
			continue
		}
		for index, item := range o.summary.Items {
			e := o.entries[index]
			newest := findNewestClaim(append(slices.Clip(c.getPrefix(e.ClaimID, e.Sequence-1)), e))
			isStale := slices.ContainsFunc(c.histories[getOriginalID(e.ClaimID)], func(later *entry) bool {
				return later.index > e.index && cmp.Or(returnTimes[observation{o.Gateway, later.index}], never) < o.Start
			})
			// The finalization of an earlier claim suggests nothing for the claim of the item.
			suggestedCents := e.SuggestedCents
			if e.ClaimID != newest.ClaimID {
				suggestedCents = 0
			}
			c.assertTrue(promiseQueue, e.needsPerson() && !isStale && item.ClaimID == newest.ClaimID && item.Sequence == e.Sequence &&
				item.Cause == e.getQueueCause() && item.SuggestedCents == suggestedCents &&
				(index == 0 || o.entries[index-1].index < e.index),
				"%v: item %s is stale, out of order or differs from its record", o, item.ClaimID)
			if o.IsFinal {
				finalCounts[e.index]++
			}
		}
		if o.IsFinal {
			firstFinalPage = cmp.Or(firstFinalPage, o)
			finalItemCount += o.queueItemCount
		}
	}
	c.assertTrue(promiseQueue, firstFinalPage != nil, "the final queue was not read")
	if firstFinalPage == nil {
		return
	}
	for _, history := range c.histories {
		if last := history[len(history)-1]; last.needsPerson() && c.observationTimes[last.index] < firstFinalPage.Start {
			c.assertTrue(promiseQueue, finalCounts[last.index] == 1, "the final queue holds %s %d times", last.ClaimID, finalCounts[last.index])
		}
	}
	if c.countObserved(c.log, firstFinalPage.Start) == len(c.log) {
		c.assertTrue(promiseQueue, firstFinalPage.summary.Total == finalItemCount, "the final queue has total %d and %d items",
			firstFinalPage.summary.Total, finalItemCount)
	}
}
