package main

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func newHistoryCommand(action, claimID string) record {
	return record{Kind: "admin", Applied: true, Command: fmt.Appendf(nil, `{"action":%q,"claim_id":%q}`, action, claimID), Time: time.Unix(9, 0).UTC()}
}

// newErasedFixture appends commands to the log, and reads the history A after them.
func newErasedFixture(t *testing.T, commands ...record) *fixture {
	f := newArchivedFixture(t)
	f.records = append(f.records, commands...)
	size := len(f.records)
	var indexes []int
	for index := range size {
		indexes = append(indexes, index)
	}
	f.appendOperation("erasure", kindAdmin, &claim{}, http.StatusOK, f.encodeList(indexes[7:]...))
	f.operations["erasure"].Purpose, f.operations["erasure"].RawRequest = "erase-history", "A"
	f.appendOperation("erased audit", kindAudit, f.claims[0], http.StatusGone, []byte(`{"code":"erased"}`))
	f.appendOperation("erased history", kindHistory, f.claims[0], http.StatusOK, append(fmt.Appendf(nil, `{"erasure":%s,`, f.encodeResult(size-1)), f.encodeList(0, 1)[1:]...))
	f.appendOperation("erased amendment", kindSubmit, &claim{ID: "A~2"}, http.StatusBadRequest, []byte(`{"code":"invalid_claim"}`))
	f.operations["bundle"].Body, f.operations["index"].Body = f.encodeRecordBundle(size), f.encodeEvidenceIndex(4, 5)
	return f
}

func TestValidErasurePassesEveryCheck(t *testing.T) {
	f := newErasedFixture(t, newHistoryCommand("add_legal_hold", "A"), newHistoryCommand("remove_legal_hold", "A"), newHistoryCommand("erase_history", "A"))
	assertPassed(t, f.runChecks(), promiseErasure)
}

func TestForbiddenErasuresAreDetected(t *testing.T) {
	erasure := newHistoryCommand("erase_history", "A")
	for name, commands := range map[string][]record{
		"legal hold":                  {newHistoryCommand("add_legal_hold", "A"), erasure},
		"history in the queue":        {newHistoryCommand("erase_history", "QUEUED"), erasure},
		"commit that awaits ballots":  {newWaitingCommit(t, "B", 1, "aaa."), newHistoryCommand("erase_history", "B"), erasure},
		"resolution after an erasure": {newHistoryCommand("erase_history", "B"), {Kind: recordResolution, ClaimID: "B", Sequence: 1}, erasure},
		"command without an effect":   {newHistoryCommand("add_legal_hold", "A")},
	} {
		t.Run(name, func(t *testing.T) { assertViolated(t, newErasedFixture(t, commands...), promiseErasure) })
	}
}

func TestErasedReadViolationsAreDetected(t *testing.T) {
	for _, m := range []mutation{
		{"audit of an erased claim", promiseErasure, func(f *fixture) {
			f.operations["erased audit"].Status, f.operations["erased audit"].Body = http.StatusOK, f.encodeBundle()
		}},
		{"history without its erasure", promiseErasure, func(f *fixture) { f.operations["erased history"].Body = f.encodeList(0, 1) }},
		{"keys that remain in the bucket", promiseErasure, func(f *fixture) { f.operations["index"].Body = f.encodeEvidenceIndex(1, 4, 5) }},
		{"410 for another history", promiseErrors, func(f *fixture) { f.operations["erased audit"].ClaimID = "QUEUED" }},
		{"410 before the erasure", promiseErrors, func(f *fixture) {
			f.operations["erased audit"].Start, f.operations["erased audit"].End = 0, time.Second
		}},
		{"400 for another history", promiseErrors, func(f *fixture) { f.operations["erased amendment"].ClaimID = "QUEUED~2" }},
	} {
		t.Run(m.name, func(t *testing.T) {
			f := newErasedFixture(t, newHistoryCommand("erase_history", "A"))
			m.apply(f)
			assertViolated(t, f, m.promise)
		})
	}
}

func TestOnlyAnErasureExplainsAResolutionWithoutItsNote(t *testing.T) {
	for _, test := range []struct {
		erasedID    string
		repeatCents int64
		isValid     bool
	}{{"RESOLVED", 70, true}, {"RESOLVED", 71, false}, {"A", 70, false}} {
		f := newFixture(t)
		f.records[6].Note, f.records[6].NoteDigest = "", "00"
		f.records = append(f.records, newHistoryCommand("erase_history", test.erasedID))
		f.createOperations()
		f.appendOperation("erasure", kindAdmin, &claim{}, http.StatusOK, f.encodeList(7))
		f.resolution.Note, f.resolution.PayoutCents = "other", test.repeatCents
		f.appendResolution("repeat", *f.resolution, http.StatusOK, f.encodeResult(6))
		if violations := f.runChecks().violations[promiseResolutions]; (len(violations) == 0) != test.isValid {
			t.Errorf("%+v: violations %v", test, violations)
		}
	}
}
