package main

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestValidHistoryPassesEveryCheck(t *testing.T) {
	f := newFixture(t)
	f.createOperations()
	r := f.runChecks()
	// Other tests have valid histories for these.
	otherPromises := slices.Concat(finalizationPromises, archivePromises, []string{promiseReviews, promiseWaiting, promiseFirstAnswers, promiseMembership, promiseErasure})
	for _, promise := range promises {
		if r.assertionCounts[promise] == 0 && !slices.Contains(otherPromises, promise) || len(r.violations[promise]) > 0 {
			t.Errorf("%s: %d assertions, violations %v", promise, r.assertionCounts[promise], r.violations[promise])
		}
	}
}

func assertViolated(t *testing.T, f *fixture, promise string) {
	t.Helper()
	if r := f.runChecks(); len(r.violations[promise]) == 0 || r.writeText(io.Discard) == nil {
		t.Errorf("expected a violation of %s, found %v", promise, r.violations)
	}
}

type mutation struct {
	name, promise string
	apply         func(f *fixture)
}

func setEquivocation(f *fixture, kind string, secondPayoutCents byte, secondIncarnation uint64) {
	first, second := f.signVote(byzantineReplica, 1, 1), f.signVote(byzantineReplica, secondPayoutCents, secondIncarnation)
	f.records[2].Evidence = &evidence{Version: 1, Kind: kind, Replica: byzantineReplica,
		Votes: []voteProof{first, second}, Headers: []header{first.Header, second.Header}}
}

func TestEquivocationNeedsAConflictInOneIncarnation(t *testing.T) {
	for _, kind := range []string{"block_equivocation", "vote_equivocation"} {
		for _, test := range []struct {
			payoutCents byte
			incarnation uint64
			isEvidence  bool
		}{{2, 1, true}, {1, 1, false}, {2, 2, false}} {
			f := newFixture(t)
			setEquivocation(f, kind, test.payoutCents, test.incarnation)
			f.createOperations()
			if violations := f.runChecks().violations[promiseEvidence]; (len(violations) == 0) != test.isEvidence {
				t.Errorf("%s %+v: violations %v", kind, test, violations)
			}
		}
	}
}

func TestCertifiedViolationsAreDetected(t *testing.T) {
	for _, m := range []mutation{
		{"second commit", promiseUnique, func(f *fixture) { f.records[1].ClaimID, f.records[1].Attempt = "A", 2 }},
		{"content that was not submitted", promiseIdempotent, func(f *fixture) { f.claims[1].ClaimedCents++ }},
		{"attempt without a predecessor", promiseIdempotent, func(f *fixture) {
			f.claims[1].Attempt, f.records[1].Attempt = 2, 2
			f.records[1].ClaimDigest = f.claims[1].computeDigest()
		}},
		{"payout above the claim", promiseChecked, func(f *fixture) {
			f.records[1].PayoutCents, f.records[1].Supporters = new(int64(1001)), []int{0, 1, 2, 3}
		}},
		{"missed tier", promiseChecked, func(f *fixture) { f.records[1].PayoutCents = new(int64(801)) }},
		{"unknown reason code", promiseChecked, func(f *fixture) { f.records[1].ReasonCodes = []string{"OTHER"} }},
		{"repeated supporter", promiseChecked, func(f *fixture) { f.records[1].Supporters = []int{0, 1, 1} }},
		{"verdict commit with a payout", promiseChecked, func(f *fixture) { f.records[1].Outcome = verdictCommit }},
		{"unknown policy", promisePolicy, func(f *fixture) { f.records[1].PolicyDigest = "00" }},
		{"lost policy change", promisePolicy, func(f *fixture) { f.options.laterPolicies = [][]byte{[]byte("{}")} }},
		{"sequence gap", promiseOrdered, func(f *fixture) { f.records[1].Sequence = 3 }},
		{"honest replica excluded", promiseEvidence, func(f *fixture) { f.options.byzantineReplicas = nil }},
		{"admissible vote as evidence", promiseEvidence, func(f *fixture) { f.records[2].Evidence.Votes[0] = f.signVote(byzantineReplica, 100, 1) }},
		{"forged evidence", promiseEvidence, func(f *fixture) { f.records[2].Evidence.Votes[0].Header.Round++ }},
		{"altered rationale", promiseAudit, func(f *fixture) { f.bundle.Votes[0].Rationale = new("other") }},
		{"altered inputs", promiseAudit, func(f *fixture) { f.bundle.Inputs.Expired = true }},
		{"payout that nobody signed", promiseAudit, func(f *fixture) { f.records[0].PayoutCents = new(int64(101)) }},
		{"supporter without a vote", promiseAudit, func(f *fixture) { f.records[0].Supporters = []int{0, 1, 3} }},
		{"second ballot of another first ballot", promiseAudit, func(f *fixture) { f.setSecondBallot(digest{}, 1) }},
		{"second ballot of another incarnation", promiseAudit, func(f *fixture) { f.setSecondBallot(hashParts(f.bundle.Votes[2].Proof.Item), 2) }},
		{"altered history context", promiseAudit, func(f *fixture) { f.bundle.History.OwedCents++ }},
		{"altered fact", promiseIdempotent, func(f *fixture) { f.claims[2].Facts["currency"] = "EUR" }},
		{"abort without an explanation", promiseChecked, func(f *fixture) { f.records[4].Explanation = nil }},
		{"resolution that was not requested", promiseResolutions, func(f *fixture) { f.resolution.PayoutCents++ }},
		{"resolution above the claim", promiseResolutions, func(f *fixture) { f.resolution.PayoutCents, *f.records[6].PayoutCents = 1001, 1001 }},
		{"resolution that changes a committed verdict", promiseResolutions, func(f *fixture) {
			f.records[5].Outcome, f.records[5].Verdict = verdictCommit, "deny"
		}},
		{"kept total that differs", promiseResolutions, func(f *fixture) { f.resolution.Action, f.records[6].Action = actionKeep, actionKeep }},
		{"acceptance of an abort", promiseResolutions, func(f *fixture) { f.resolution.Action, f.records[6].Action = actionAccept, actionAccept }},
		{"decrease without a hold", promiseHolds, func(f *fixture) { f.records[1].RulesVersion, f.records[1].PayoutCents = 3, new(int64(99)) }},
		{"hold without a cause", promiseHolds, func(f *fixture) { f.records[1].RulesVersion, f.records[1].Hold = 3, earlierDissent }},
		{"dissent that an amendment erases", promiseHolds, func(f *fixture) {
			f.records[0].Outcome, f.records[0].PayoutCents, f.records[1].RulesVersion = verdictCommit, nil, 3
		}},
		{"payout above the token's limit", promiseHolds, func(f *fixture) {
			f.records[0].RulesVersion, f.records[0].Submitter.MaxPayoutCents = 3, new(int64(99))
		}},
		{"late dissent against an abort", promiseHolds, func(f *fixture) {
			f.records[6] = record{Kind: recordLateDissent, ClaimID: "RESOLVED", Sequence: 2, ContestedClaimID: "RESOLVED", ContestedSequence: 1}
		}},
		{"payment of a held commit", promisePayments, func(f *fixture) { f.records[0].Hold = "payout_limit" }},
		{"decreasing time", promiseTime, func(f *fixture) { f.records[5].Time = f.records[3].Time }},
		{"missing time", promiseTime, func(f *fixture) { f.records[0].Time = time.Time{} }},
		{"lost rationale", promiseRationales, func(f *fixture) { f.bundle.Votes[0].Rationale = nil }},
	} {
		t.Run(m.name, func(t *testing.T) {
			f := newFixture(t)
			m.apply(f)
			f.createOperations()
			assertViolated(t, f, m.promise)
		})
	}
}

func TestResponseViolationsAreDetected(t *testing.T) {
	for _, m := range []mutation{
		{"too few signatures", promiseCertified, func(f *fixture) { f.operations["get"].Body = encodeJSON(t, f.certifyRecord(0, 1, 0, 0, 1)) }},
		{"repeated signer", promiseCertified, func(f *fixture) { f.operations["get"].Body = encodeJSON(t, f.certifyRecord(0, 1, 0, 0, 1, 1)) }},
		{"altered checkpoint", promiseCertified, func(f *fixture) {
			f.operations["get"].Body = bytes.Replace(f.encodeResult(0), []byte("commit 1"), []byte("commit 2"), 1)
		}},
		{"altered readable copy", promiseCertified, func(f *fixture) {
			f.operations["get"].Body = bytes.Replace(f.encodeResult(0), []byte("approve"), []byte("deny"), 1)
		}},
		{"wrong index", promiseCertified, func(f *fixture) {
			f.operations["latest"].Body = bytes.Replace(f.encodeResult(1), []byte(`"index":1`), []byte(`"index":0`), 1)
		}},
		{"forked log", promiseUnique, func(f *fixture) {
			f.records[0].Verdict = "deny"
			f.operations["latest"].Body = encodeJSON(t, f.certifyRecord(1, 3, 0, 0, 1, 2))
		}},
		{"lost record", promiseDurable, func(f *fixture) { f.operations["final feed"].Body = f.encodeList(0) }},
		{"feed gap", promiseFeed, func(f *fixture) { f.operations["feed"].Body = f.encodeList(0, 2, 3) }},
		{"repeated result", promiseFeed, func(f *fixture) { f.operations["filtered feed"].Body = f.encodeList(0, 1, 1) }},
		{"result of another claim", promiseIdempotent, func(f *fixture) { f.operations["amendment"].Body = f.encodeResult(0) }},
		{"refused duplicate", promiseIdempotent, func(f *fixture) {
			f.appendOperation("duplicate", kindSubmit, f.claims[0], http.StatusConflict, []byte(`{"code":"content_conflict"}`))
		}},
		{"reordered history", promiseOrdered, func(f *fixture) { f.operations["amendment"].Start, f.operations["amendment"].End = 1, 2 }},
		{"decision before the named predecessor", promiseOrdered, func(f *fixture) { f.operations["amendment"].PredecessorID = "A~later" }},
		{"admitted predecessor that is called unknown", promiseIdempotent, func(f *fixture) {
			f.appendOperation("successor", kindSubmit, &claim{ID: "A~later", Attempt: 1}, http.StatusConflict, []byte(`{"code":"unknown_predecessor"}`))
			f.operations["successor"].PredecessorID = "A"
		}},
		{"reordered submissions that overlap at one gateway", promiseOrdered, func(f *fixture) {
			f.operations["amendment"].Start, f.operations["amendment"].UploadEnd = 1, 2
		}},
		{"429 for an admitted claim", promiseRefused, func(f *fixture) {
			f.appendOperation("repeat", kindSubmit, f.claims[0], http.StatusTooManyRequests, []byte(`{"code":"overloaded"}`))
		}},
		{"decided claim that got only 403", promiseRefused, func(f *fixture) {
			f.operations["amendment"].Status, f.operations["amendment"].Body = http.StatusForbidden, []byte(`{"code":"client_key_revoked"}`)
		}},
		{"decided claim that was sent only after a conflict", promiseOrdered, func(f *fixture) {
			f.appendBatch(`{"admitted_count":1,"problem":{"status":409,"code":"content_conflict"}}`, *f.claims[0], claim{ID: "A", Attempt: 1}, *f.claims[1])
			f.operations["batch"].Purpose = purposeRepeatingBatch
			delete(f.operations, "amendment")
		}},
		{"stale latest", promiseFresh, func(f *fixture) { f.operations["latest"].Body = f.encodeResult(0) }},
		{"stale history", promiseFresh, func(f *fixture) { f.operations["history"].Body = f.encodeList(0) }},
		{"missing superseded_by", promiseFresh, func(f *fixture) {
			f.appendOperation("late get", kindGet, f.claims[0], http.StatusOK, f.encodeResult(0))
		}},
		{"decided claim reported as pending", promiseFresh, func(f *fixture) {
			f.appendOperation("late get", kindGet, f.claims[1], http.StatusAccepted, []byte("{}"))
		}},
		{"admitted claim reported as unknown", promiseFresh, func(f *fixture) {
			f.appendOperation("pending", kindSubmit, &claim{ID: "B"}, http.StatusAccepted, []byte("{}"))
			f.appendOperation("late get", kindGet, &claim{ID: "B"}, http.StatusNotFound, []byte(`{"code":"not_found"}`))
		}},
		{"exclusion without a record", promiseEvidence, func(f *fixture) {
			f.appendOperation("status", kindStatus, &claim{}, http.StatusOK, []byte(`{"replicas":[{"index":1,"standing":"excluded"}]}`))
		}},
		{"slow decision", promiseLive, func(f *fixture) { f.operations["original"].Start -= time.Minute }},
		{"undecided claim", promiseDecided, func(f *fixture) {
			f.appendOperation("pending", kindSubmit, &claim{ID: "B"}, http.StatusAccepted, []byte("{}"))
		}},
		{"no Retry-After", promiseErrors, func(f *fixture) {
			f.appendOperation("refused", kindGet, f.claims[0], http.StatusServiceUnavailable, []byte(`{"code":"unavailable"}`))
		}},
		{"honest rationale missing during the faults", promiseRationales, func(f *fixture) {
			f.bundle.Votes[0].Rationale = nil
			f.operations["audit"].Body, f.operations["audit"].IsFinal = f.encodeBundle(), false
		}},
		{"payout without an honest supporter", promiseChecked, func(f *fixture) { f.options.byzantineReplicas = []int{0, 1, 2} }},
		{"reordered batch", promiseOrdered, func(f *fixture) { f.appendBatch(`{"admitted_count":2}`, *f.claims[1], *f.claims[0]) }},
		{"undecided claim of a batch", promiseDecided, func(f *fixture) { f.appendBatch(`{"admitted_count":2}`, *f.claims[1], claim{ID: "A~2"}) }},
		{"short batch without a problem", promiseErrors, func(f *fixture) { f.appendBatch(`{"admitted_count":1}`, *f.claims[0], *f.claims[1]) }},
		{"batch that continues after a conflict", promiseOrdered, func(f *fixture) {
			f.appendBatch(`{"admitted_count":1,"problem":{"status":409,"code":"content_conflict"}}`, *f.claims[0], claim{ID: "A", Attempt: 1}, *f.claims[1])
		}},
		{"refused repeat of a resolution", promiseResolutions, func(f *fixture) {
			f.appendResolution("repeat", *f.resolution, http.StatusConflict, []byte(`{"code":"stale_sequence"}`))
		}},
		{"admissible resolution rejected", promiseResolutions, func(f *fixture) {
			f.resolution.Note = "other"
			f.appendResolution("other", *f.resolution, http.StatusUnprocessableEntity, []byte(`{"code":"failed_check"}`))
		}},
		{"latest without its resolution", promiseFresh, func(f *fixture) {
			f.appendOperation("late latest", kindLatest, f.claims[3], http.StatusOK, f.encodeResult(5))
		}},
		{"wrong owed_cents of a history", promiseFresh, func(f *fixture) {
			f.operations["history"].Body = append([]byte(`{"sequence":2,"owed_cents":200,`), f.encodeList(0, 1)[1:]...)
		}},
		{"wrong payment", promisePayments, func(f *fixture) {
			f.operations["payments"].Body = encodeJSON(t, responseSummary{Payments: []listItem{f.createListItem(0, 101)}})
		}},
		{"missing transfer", promisePayments, func(f *fixture) { f.operations["transfers"].Transfers = []transfer{{"A", 1, 100}} }},
		{"repeated and recovered transfer", promisePayments, func(f *fixture) {
			f.operations["transfers"].Transfers = append(f.operations["transfers"].Transfers, transfer{"A", 1, 100}, transfer{"A", 1, -100})
		}},
		{"missing queue item", promiseQueue, func(f *fixture) { f.operations["queue"].Body = f.encodeQueue() }},
		{"resolved queue item", promiseQueue, func(f *fixture) { f.operations["queue"].Body = f.encodeQueue(4, 5) }},
		{"slow read", promiseReadTimeout, func(f *fixture) { f.operations["latest"].End += 10 * time.Second }},
	} {
		t.Run(m.name, func(t *testing.T) {
			f := newFixture(t)
			f.createOperations()
			m.apply(f)
			assertViolated(t, f, m.promise)
		})
	}
}

func TestOutageRestartsTheDecisionTimeout(t *testing.T) {
	for outageEnd, isLive := range map[time.Duration]bool{-20 * time.Second: true, -40 * time.Second: false} {
		f := newFixture(t)
		f.createOperations()
		f.operations["original"].Start -= time.Minute
		f.options.outages = []interval{{-50 * time.Second, outageEnd}}
		if violations := f.runChecks().violations[promiseLive]; (len(violations) == 0) != isLive {
			t.Errorf("outage end %v: violations %v", outageEnd, violations)
		}
	}
}

func TestOnlyAStoppedGatewayMayGiveNoResponse(t *testing.T) {
	for _, test := range []struct {
		gateway   int
		outageEnd time.Duration
		isAllowed bool
	}{{0, time.Minute, true}, {1, time.Minute, false}, {0, time.Second, false}} {
		f := newFixture(t)
		f.createOperations()
		f.appendOperation("no response", kindGet, f.claims[0], 0, nil)
		f.options.gatewayOutages = map[int][]interval{test.gateway: {{0, test.outageEnd}}}
		if violations := f.runChecks().violations[promiseErrors]; (len(violations) == 0) != test.isAllowed {
			t.Errorf("%+v: violations %v", test, violations)
		}
	}
}

func TestReplacedKeyCannotSignInTheNextEpoch(t *testing.T) {
	f := newFixture(t)
	v, err := newVerifier(&f.options.cluster, 0)
	if err != nil {
		t.Fatal(err)
	}
	for signer, isValid := range map[int]bool{4: true, byzantineReplica: false} {
		result := f.certifyRecord(0, 4, 1, 0, 1, signer)
		result.Certificate.Epochs = []certificate{f.certifyRecord(3, 4, 0, 0, 1, 2).Certificate}
		if _, err := v.verifyDocument(&result, nil); (err == nil) != isValid {
			t.Errorf("signer %d: error %v", signer, err)
		}
	}
}

func writeAndReadRecording(t *testing.T, prepare func(*operation), written ...*operation) []*operation {
	operations := make(chan *operation, len(written))
	for _, o := range written {
		o.Version = recordingVersion
		operations <- o
	}
	close(operations)
	var compressed bytes.Buffer
	if err := writeRecording(&compressed, operations); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "recording.gz")
	if err := os.WriteFile(path, compressed.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	actual, err := readRecording(path, prepare)
	if err != nil || len(actual) != len(written) {
		t.Fatalf("read %v, error %v", actual, err)
	}
	return actual
}

func TestRecordingPreservesOperations(t *testing.T) {
	actual := writeAndReadRecording(t, func(*operation) {}, &operation{End: never, Body: []byte(`{"a":"<"}`)})[0]
	if actual.End != never || string(actual.Body) != `{"a":"<"}` {
		t.Errorf("read %v with the body %s", actual, actual.Body)
	}
}

func TestRecordingVerifiesEachDistinctEpochChain(t *testing.T) {
	f := newFixture(t)
	c, err := newChecker(f.options)
	if err != nil {
		t.Fatal(err)
	}
	var written []*operation
	for _, signers := range [][]int{{0, 1, 2}, {0, 1}, {0, 1, 2}} {
		result := f.certifyRecord(0, 4, 1, 0, 1, 4)
		result.Certificate.Epochs = []certificate{f.certifyRecord(3, 4, 0, signers...).Certificate}
		written = append(written, &operation{Kind: kindFeed, Status: http.StatusOK, Body: encodeJSON(t, map[string]any{"results": []document{result, result}})})
	}
	for index, o := range writeAndReadRecording(t, c.verifyResponse, written...) {
		if len(o.entries) != []int{2, 0, 2}[index] || len(o.NewEpochChains) != []int{1, 1, 0}[index] {
			t.Errorf("response %d has %d records, %d new chains and the error %v", index, len(o.entries), len(o.NewEpochChains), o.verificationErr)
		}
	}
}
