package main

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"
)

// maxClockError is the time by which a record's time may exceed the recorder's clock.
const maxClockError = 2 * time.Second

// findEndOfWait returns the first finalization of commit or the first later resolution, or nil.
func (c *checker) findEndOfWait(commit *entry) *entry {
	for _, e := range c.histories[getOriginalID(commit.ClaimID)] {
		if e.index > commit.index && (e.Kind == recordResolution || e.Kind == recordFinalization && e.DecisionSequence == commit.Sequence) {
			return e
		}
	}
	return nil
}

// checkWaitingList checks that each page is ordered, and agrees with the records that its gateway had returned.
func (c *checker) checkWaitingList() {
	commits := slices.DeleteFunc(slices.Clone(c.log), func(e *entry) bool { return e.Hold != awaitingBallots })
	ends, returnTimes := map[int]*entry{}, c.computeReturnTimes()
	for _, commit := range commits {
		ends[commit.index] = c.findEndOfWait(commit)
	}
	for _, o := range c.operations {
		if o.Kind != kindWaiting || o.Status != http.StatusOK || o.verificationErr != nil {
			continue
		}
		wasReturned := func(e *entry) bool {
			return e != nil && cmp.Or(returnTimes[observation{o.Gateway, e.index}], never) < o.Start
		}
		for position, item := range o.summary.Claims {
			e := o.entries[position]
			cents, isSet := e.getProposedCents()
			c.assertTrue(promiseWaiting, e.Hold == awaitingBallots && !wasReturned(ends[e.index]) && item.ClaimID == e.ClaimID && item.Sequence == e.Sequence &&
				(isSet && item.Cents == cents || !isSet && item.Cents == e.SuggestedCents) && (position == 0 || o.entries[position-1].index < e.index),
				"%v: item %s is stale, out of order or differs from its record", o, item.ClaimID)
		}
		if strings.Contains(o.Path, "after=") || len(c.origins) > 1 {
			continue
		}
		omitted := slices.IndexFunc(commits, func(commit *entry) bool {
			end := ends[commit.index]
			return (len(o.entries) == 0 || commit.index < o.entries[len(o.entries)-1].index) &&
				(end == nil || time.Duration(end.Time.UnixNano()) > o.End+maxClockError) && wasReturned(commit) &&
				!slices.ContainsFunc(o.entries, func(e *entry) bool { return e.index == commit.index })
		})
		c.assertTrue(promiseWaiting, omitted < 0, "%v omits waiting commit number %d", o, omitted)
	}
}
