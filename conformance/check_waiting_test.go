package main

import (
	"net/http"
	"testing"
	"time"
)

func TestWaitingListMustAgreeWithTheLog(t *testing.T) {
	for _, test := range []struct {
		name string
		// The gateway has returned the first returnedCount records, and index 3 finalizes index 0.
		returnedCount int
		listedIndexes []int
		cents         int64
		isValid       bool
	}{
		{"both commits", 2, []int{0, 1}, 100, true},
		{"after the first finalization", 4, []int{1}, 100, true},
		{"finalized commit", 4, []int{0, 1}, 100, false},
		{"omitted commit", 2, []int{1}, 100, false},
		{"empty page", 2, nil, 100, false},
		{"wrong order", 2, []int{1, 0}, 100, false},
		{"wrong amount", 2, []int{0, 1}, 101, false},
	} {
		c := checkRecords(t, newFinalizedLog(t))
		for _, e := range c.log[test.returnedCount:] {
			e.Time = time.Unix(60, 0)
		}
		for _, e := range c.log[:test.returnedCount] {
			e.Time = time.Unix(0, 0)
		}
		page := &operation{Kind: kindWaiting, Status: http.StatusOK, Start: 2 * time.Second, End: 3 * time.Second}
		for _, index := range test.listedIndexes {
			e := c.log[index]
			page.entries, page.summary.Claims = append(page.entries, e), append(page.summary.Claims, listItem{ClaimID: e.ClaimID, Sequence: e.Sequence, Cents: test.cents})
		}
		c.operations = []*operation{{Kind: kindFeed, End: time.Second, entries: c.log[:test.returnedCount]}, page}
		if c.checkWaitingList(); (len(c.violations[promiseWaiting]) == 0) != test.isValid {
			t.Errorf("%s: violations %v", test.name, c.violations)
		}
	}
}
