package main

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"testing"
	"time"
)

// archivePromises have no assertion unless the recorder can read the bucket.
var archivePromises = []string{promiseEvicted, promiseArchived, promisePaymentDelay, promiseArchiveOutage}

func (f *fixture) encodeCheckpoint(treeSize int, signers ...int) []byte {
	return encodeJSON(f.t, []byte(f.certifyRecord(0, treeSize, 0, signers...).Certificate.Checkpoint))
}

func (f *fixture) encodeRecordBundle(recordCount int) []byte {
	var content []byte
	for _, r := range f.records[:recordCount] {
		leaf := encodeJSON(f.t, r)
		content = append(binary.BigEndian.AppendUint16(content, uint16(len(leaf))), leaf...)
	}
	return encodeJSON(f.t, content)
}

// encodeEvidenceIndex returns an index that has keys for the records at indexes.
func (f *fixture) encodeEvidenceIndex(indexes ...int) []byte {
	slots := map[int]any{}
	for _, index := range indexes {
		slots[index] = map[string]any{"extents": []string{"key"}}
	}
	return encodeJSON(f.t, encodeJSON(f.t, map[string]any{"slots": slots}))
}

func (f *fixture) appendPaymentPage(name, after string, page responseSummary) *operation {
	f.appendOperation(name, kindPayments, &claim{}, http.StatusOK, encodeJSON(f.t, page))
	f.operations[name].Path = "/v1/payments?limit=9&after=" + after
	return f.operations[name]
}

// newArchivedFixture adds a payer that reads two pages, and a bucket that covers each. All decisions fall into an
// archive outage that has long ended by then.
func newArchivedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.records[0].Time = time.Unix(0, 1).UTC()
	f.createOperations()
	delete(f.operations, "payments")
	for index := range 30 {
		f.appendOperation(fmt.Sprint("eviction ", index), kindEviction, &claim{}, 0, nil)
		f.operations[fmt.Sprint("eviction ", index)].EvictedTime = time.Second
	}
	f.options.archiveOutages = []interval{{0, 45 * time.Second}}
	f.appendPaymentPage("first page", "", responseSummary{Payments: []listItem{f.createListItem(0, 100)}, Cursor: "1"})
	f.appendOperation("first checkpoint", kindArchivedCheckpoint, &claim{}, http.StatusOK, f.encodeCheckpoint(2, 0, 1, 2))
	f.appendPaymentPage("second page", "1", responseSummary{Payments: []listItem{f.createListItem(6, 70)}, Cursor: "7", Complete: true})
	f.appendOperation("second checkpoint", kindArchivedCheckpoint, &claim{}, http.StatusOK, f.encodeCheckpoint(7, 0, 1, 2))
	f.appendOperation("bundle", kindArchivedBundle, &claim{}, http.StatusOK, f.encodeRecordBundle(7))
	f.appendOperation("index", kindArchivedIndex, &claim{}, http.StatusOK, f.encodeEvidenceIndex(0, 1, 4, 5))
	f.appendOperation("evicted audit", kindAudit, f.claims[0], http.StatusOK, f.encodeBundle())
	return f
}

func assertPassed(t *testing.T, r *report, testedPromises ...string) {
	t.Helper()
	for _, promise := range testedPromises {
		if r.assertionCounts[promise] == 0 || len(r.violations) > 0 {
			t.Errorf("%s: %d assertions, violations %v", promise, r.assertionCounts[promise], r.violations)
		}
	}
}

func TestValidArchivePassesEveryCheck(t *testing.T) {
	assertPassed(t, newArchivedFixture(t).runChecks(), archivePromises...)
}

func TestArchiveViolationsAreDetected(t *testing.T) {
	for _, m := range []mutation{
		{"payment before its record is archived", promiseArchived, func(f *fixture) { f.operations["second checkpoint"].Body = f.encodeCheckpoint(6, 0, 1, 2) }},
		{"payment from an empty bucket", promiseArchived, func(f *fixture) { f.operations["first checkpoint"].Status = http.StatusNotFound }},
		{"status that overstates the archive", promiseArchived, func(f *fixture) { f.operations["final status"].Body = []byte(`{"archived_log_size":3}`) }},
		{"uncertified checkpoint", promiseArchived, func(f *fixture) { f.operations["first checkpoint"].Body = f.encodeCheckpoint(2, 0, 1) }},
		{"checkpoint of another log", promiseArchived, func(f *fixture) {
			f.records[1].Verdict = "deny"
			f.operations["first checkpoint"].Body = f.encodeCheckpoint(2, 0, 1, 2)
		}},
		{"checkpoint that moves back", promiseArchived, func(f *fixture) {
			f.appendOperation("third checkpoint", kindArchivedCheckpoint, &claim{}, http.StatusOK, f.encodeCheckpoint(6, 0, 1, 2))
		}},
		{"lost payment record", promiseArchived, func(f *fixture) { f.operations["bundle"].Body = f.encodeRecordBundle(6) }},
		{"lost bundle", promiseArchived, func(f *fixture) { f.operations["bundle"].Status = http.StatusNotFound }},
		{"lost evidence", promiseArchived, func(f *fixture) { f.operations["index"].Body = f.encodeEvidenceIndex(0, 1, 4) }},
		{"skipped payment", promisePayments, func(f *fixture) { f.operations["second page"].Path = "/v1/payments" }},
		{"repeated payment", promisePayments, func(f *fixture) {
			f.appendPaymentPage("third page", "7", responseSummary{Payments: []listItem{f.createListItem(6, 70)}, Cursor: "8"})
		}},
		{"cursor that passes a payment", promisePayments, func(f *fixture) { f.appendPaymentPage("third page", "1", responseSummary{Cursor: "7"}) }},
		{"payment that is withheld", promisePaymentDelay, func(f *fixture) { f.appendPaymentPage("third page", "1", responseSummary{Cursor: "1", Complete: true}) }},
		{"decision that waits for the archive", promiseArchiveOutage, func(f *fixture) {
			f.operations["original"].Start, f.options.archiveOutages = -time.Minute, []interval{{-time.Minute, 0}}
		}},
		{"evicted claim without a bundle", promiseEvicted, func(f *fixture) {
			f.operations["evicted audit"].Status, f.operations["evicted audit"].Body = http.StatusServiceUnavailable, []byte(`{"code":"unavailable"}`)
		}},
	} {
		t.Run(m.name, func(t *testing.T) {
			f := newArchivedFixture(t)
			m.apply(f)
			assertViolated(t, f, m.promise)
		})
	}
}

func TestPaymentsMayWaitDuringAnArchiveOutage(t *testing.T) {
	f := newArchivedFixture(t)
	page := f.appendPaymentPage("third page", "1", responseSummary{Cursor: "1", Complete: true})
	f.options.archiveOutages = []interval{{page.Start, page.End}}
	assertPassed(t, f.runChecks(), promisePayments)
}

func TestOnlyAnArchiveOutageExplainsAnUnreachableRationale(t *testing.T) {
	for _, test := range []struct {
		auditName              string
		isUnreachable, isValid bool
	}{{"audit", true, true}, {"audit", false, false}, {"evicted audit", true, false}} {
		f := newArchivedFixture(t)
		f.bundle.Votes[0].Rationale, f.bundle.Votes[0].IsUnreachable = nil, test.isUnreachable
		f.operations[test.auditName].Body = f.encodeBundle()
		if violations := f.runChecks().violations[promiseRationales]; (len(violations) == 0) != test.isValid {
			t.Errorf("%+v: violations %v", test, violations)
		}
	}
}

func TestTileNumbersFollowC2SP(t *testing.T) {
	for number, expected := range map[int]string{0: "000", 999: "999", 1000: "x001/000", 1234067: "x001/x234/067"} {
		if actual := formatTileNumber(number); actual != expected {
			t.Errorf("tile %d has the path %s, expected %s", number, actual, expected)
		}
	}
}
