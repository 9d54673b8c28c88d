package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// listPayments returns the records that change a total, in log order.
func (c *checker) listPayments() []*entry {
	return slices.DeleteFunc(slices.Clone(c.log), func(e *entry) bool {
		history := c.getPrefix(e.ClaimID, e.Sequence)
		return len(history) == 0 || history[len(history)-1] != e || computeOwedCents(history) == computeOwedCents(history[:len(history)-1])
	})
}

// checkPaymentPages checks that each page continues its cursor without a gap or a repeat, and that a complete
// page omits no payment that has been certified for 30 s, unless the archive or the quorum was down.
func (c *checker) checkPaymentPages() {
	payments, positions := c.listPayments(), map[string]int{"": 0}
	faults := slices.Concat(c.outages, c.archiveOutages)
	var delays []time.Duration
	for _, o := range c.operations {
		_, cursor, _ := strings.Cut(o.Path, "&after=")
		start, isKnown := positions[cursor]
		if o.Kind != kindPayments || o.Status != http.StatusOK || o.verificationErr != nil || !isKnown {
			continue
		}
		end := min(start+len(o.entries), len(payments))
		previousEnd, isRepeated := positions[o.summary.Cursor]
		c.assertTrue(promisePayments, haveSameIndexes(o.entries, payments[start:end]) && (!isRepeated || previousEnd == end || o.summary.Cursor == ""),
			"%v does not hold exactly the payments between its cursors, from number %d", o, start)
		if o.summary.Cursor != "" {
			positions[o.summary.Cursor] = end
		}
		for len(delays) < end {
			e := payments[len(delays)]
			decision := c.getPrefix(e.ClaimID, e.Sequence)[e.getCauseSequence()-1]
			delays = append(delays, o.End-c.observationTimes[decision.index])
		}
		if o.summary.Complete && !o.isAffectedBy(faults) {
			c.assertTrue(promisePaymentDelay, end == len(payments) || o.Start-c.observationTimes[payments[end].index] < recoveryTimeout,
				"%v is complete without payment number %d", o, end)
		} else if o.summary.Complete && end < len(payments) && c.observationTimes[payments[end].index] < o.Start-detectionTimeout {
			c.counts["complete page while payments wait for the archive"]++
		}
	}
	if slices.Sort(delays); len(delays) > 0 {
		c.measurements = append(c.measurements, fmt.Sprintf("%d payments were listed after their decision or resolution; p50 %.1f s, p99 %.1f s, max %.1f s",
			len(delays), delays[len(delays)/2].Seconds(), delays[len(delays)*99/100].Seconds(), delays[len(delays)-1].Seconds()))
	}
}

// getCauseSequence returns the sequence of the commit that a finalization ends, and that of any other record itself.
func (r *record) getCauseSequence() int {
	if r.DecisionSequence > 0 && r.DecisionSequence < r.Sequence {
		return r.DecisionSequence
	}
	return r.Sequence
}
