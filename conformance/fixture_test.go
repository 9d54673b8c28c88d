package main

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/bits"
	"net/http"
	"slices"
	"testing"
	"time"
)

const (
	testOrigin = "quorate/test/0"
	testPolicy = `{"max_attempts":3,"tolerance":{"minimum_cents":100,"basis_points":200},"tiers":[{"above_cents":800,"supporters":4}],
		"rules":[{"name":"bound","verdict":"approve","expression":
		"payout_cents > 0 && payout_cents <= math.least(claimed_cents, coverage.limit_cents) - coverage.deductible_cents"}],
		"codes":[{"code":"COVERED_LOSS","verdict":"approve"}]}`
	byzantineReplica = 3
)

// fixture is a valid history of a four-replica cluster: an original (index 0), its amendment
// (index 1), an exclusion (index 2), a key change (index 3), two aborts (indexes 4 and 5) and the
// resolution of the second (index 6). Tests alter it before or after createOperations.
type fixture struct {
	t           *testing.T
	options     checkOptions
	privateKeys []ed25519.PrivateKey
	claims      []*claim
	records     []record
	bundle      auditBundle
	resolution  *resolutionRequest
	operations  map[string]*operation
	// checkpointSuffix holds further lines of each checkpoint.
	checkpointSuffix string
}

func encodeJSON(t *testing.T, value any) []byte {
	t.Helper()
	text, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func (f *fixture) formatVerifierKey(replica int) string {
	publicKey := f.privateKeys[replica].Public().(ed25519.PublicKey)
	return fmt.Sprintf("replica-%d+00000000+%s", replica, base64.StdEncoding.EncodeToString(append([]byte{1}, publicKey...)))
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, options: checkOptions{byzantineReplicas: []int{byzantineReplica}}}
	var replicas []map[string]string
	for replica := range 5 {
		seed := hashParts(encodeUint64(replica))
		f.privateKeys = append(f.privateKeys, ed25519.NewKeyFromSeed(seed[:]))
		replicas = append(replicas, map[string]string{"verifier_key": f.formatVerifierKey(replica)})
	}
	clusterText := fmt.Appendf(nil, `{"cluster_id":"test","policy":%s,"committees":[{"replicas":%s}]}`, testPolicy, encodeJSON(t, replicas[:4]))
	if err := json.Unmarshal(clusterText, &f.options.cluster); err != nil {
		t.Fatal(err)
	}
	p, err := parsePolicy([]byte(testPolicy))
	if err != nil {
		t.Fatal(err)
	}
	for index, claimID := range []string{"A", "A~1"} {
		c := &claim{ID: claimID, Attempt: 1, ClaimedCents: 1000, Coverage: coverage{LimitCents: 5000}}
		f.claims = append(f.claims, c)
		f.records = append(f.records, record{Kind: "decision", ClaimID: claimID, Attempt: 1, Sequence: index + 1, Outcome: semanticCommit,
			Verdict: "approve", PayoutCents: new(int64(100)), ReasonCodes: []string{"COVERED_LOSS"}, Supporters: []int{0, 1, 2},
			ClaimDigest: c.computeDigest(), PolicyDigest: p.digest})
	}
	f.bundle = auditBundle{Claim: *f.claims[0], Policy: []byte(testPolicy)}
	f.bundle.Inputs.Standings, f.bundle.Inputs.Awaited = slices.Repeat([]string{"active"}, 4), make([]bool, 4)
	for replica := range 3 {
		listed := auditVote{Replica: replica, Answer: answer{"approve", 100, []string{"COVERED_LOSS"}}, Proof: f.signVote(replica, 100, 1), Rationale: new("reply")}
		f.bundle.Votes = append(f.bundle.Votes, listed)
	}
	dissent := &f.bundle.Votes[2]
	f.bundle.SecondVotes = []auditVote{*dissent}
	dissent.Answer.PayoutCents, dissent.Proof = 1, f.signVote(2, 1, 1)
	f.setSecondBallot(hashParts(dissent.Proof.Item), 1)
	f.records = append(f.records, record{Kind: "exclusion", Replica: byzantineReplica, Evidence: &evidence{Version: 1, Kind: "failed_check",
		Replica: byzantineReplica, Votes: []voteProof{f.signVote(byzantineReplica, 0, 1)}, Facts: f.claims[0], Policy: []byte(testPolicy)}},
		record{Kind: "epoch", Epoch: 1, Replica: byzantineReplica, VerifierKey: f.formatVerifierKey(4)})
	f.resolution = &resolutionRequest{answer: answer{"approve", 70, []string{"COVERED_LOSS"}}, ExpectedSequence: 1, Note: "note"}
	for _, claimID := range []string{"QUEUED", "RESOLVED"} {
		c := &claim{ID: claimID, Attempt: 1, ClaimedCents: 1000, Coverage: coverage{LimitCents: 5000}, Facts: map[string]string{"currency": "USD"}}
		f.claims = append(f.claims, c)
		f.records = append(f.records, record{Kind: recordDecision, ClaimID: claimID, Attempt: 1, Sequence: 1, Outcome: abort,
			AbortReason: "contested", Explanation: &explanation{Disagreement: true}, RulesVersion: 2, Terms: c.getTerms(),
			ClaimDigest: c.computeDigest(), PolicyDigest: p.digest})
	}
	f.records = append(f.records, record{Kind: recordResolution, ClaimID: "RESOLVED", Sequence: 2, Verdict: "approve",
		PayoutCents: new(int64(70)), ReasonCodes: []string{"COVERED_LOSS"}, Note: "note", Submitter: submitter{TokenName: "default"},
		ClaimDigest: f.claims[3].computeDigest(), PolicyDigest: p.digest})
	for index := range f.records {
		f.records[index].Time = time.Unix(int64(index), 0).UTC()
	}
	return f
}

// setSecondBallot signs the second ballot of replica 2 and updates the decision's votes digest.
func (f *fixture) setSecondBallot(firstBallotDigest digest, incarnation uint64) {
	f.bundle.SecondVotes[0].Proof = f.signVote(2, 100, incarnation, append([]byte{0x48, 2, 0x52, 32}, firstBallotDigest[:]...)...)
	f.records[0].VotesDigest = f.bundle.computeVotesDigest()
}

// signVote signs an approval of the first claim. payoutCents must be below 128.
func (f *fixture) signVote(replica int, payoutCents byte, incarnation uint64, extraFields ...byte) voteProof {
	subject, rationaleDigest := f.claims[0].computeSubject(f.records[0].PolicyDigest), hashParts([]byte("reply"))
	encoded := slices.Concat([]byte{0x0a, 32}, subject[:], []byte{0x10, 1, 0x18, payoutCents, 0x22, 12}, []byte("COVERED_LOSS"),
		[]byte{0x3a, 32}, rationaleDigest[:], extraFields)
	item := append(binary.AppendUvarint([]byte{0x0a}, uint64(len(encoded))), encoded...)
	root := hashLeaf(item)
	h := header{Author: replica, Incarnation: incarnation, ItemCount: 1, PayloadRoot: root[:]}
	h.Signature = ed25519.Sign(f.privateKeys[replica], []byte(h.encodeSignedMessage(testOrigin)))
	return voteProof{Header: h, Item: item}
}

func computeTestProof(leaves [][]byte, index int) [][]byte {
	if len(leaves) == 1 {
		return nil
	}
	leftSize := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	own, other := leaves[:leftSize], leaves[leftSize:]
	if index >= leftSize {
		own, other, index = other, own, index-leftSize
	}
	return append(computeTestProof(own, index), computePrefixRoots(other)[len(other)][:])
}

// certifyRecord returns the record at index under a checkpoint of treeSize records.
func (f *fixture) certifyRecord(index, treeSize, epoch int, signers ...int) document {
	var leaves [][]byte
	for _, r := range f.records[:treeSize] {
		leaves = append(leaves, encodeJSON(f.t, r))
	}
	text := fmt.Sprintf("%s\n%d\n%s\ncommit 1\nepoch %d\n", testOrigin, treeSize,
		base64.StdEncoding.EncodeToString(computePrefixRoots(leaves)[treeSize][:]), epoch) + f.checkpointSuffix
	note := text + "\n"
	for _, signer := range signers {
		signature := append(make([]byte, 4), ed25519.Sign(f.privateKeys[signer], []byte(text))...)
		note += fmt.Sprintf("— replica-%d %s\n", signer, base64.StdEncoding.EncodeToString(signature))
	}
	return document{Decision: leaves[index], Record: leaves[index], Certificate: certificate{Version: 1, Record: leaves[index],
		Index: index, InclusionProof: computeTestProof(leaves, index), Checkpoint: note}}
}

func (f *fixture) encodeResult(index int) []byte {
	return encodeJSON(f.t, f.certifyRecord(index, index+1, 0, 0, 1, 2))
}

func (f *fixture) encodeList(indexes ...int) []byte {
	var results []json.RawMessage
	for _, index := range indexes {
		results = append(results, f.encodeResult(index))
	}
	return encodeJSON(f.t, map[string]any{"results": results})
}

func (f *fixture) encodeBundle() []byte {
	return encodeJSON(f.t, struct {
		auditBundle
		Result json.RawMessage `json:"result"`
	}{f.bundle, f.encodeResult(0)})
}

// appendOperation adds an operation that starts after all others have ended.
func (f *fixture) appendOperation(name, kind string, subject *claim, status int, body []byte) {
	start := time.Duration(2*len(f.operations)+1) * time.Second
	f.operations[name] = &operation{Kind: kind, Claim: subject, ClaimID: subject.ID, Start: start, End: start + time.Second,
		Status: status, Body: body, IsFinal: true}
}

func (f *fixture) appendBatch(body string, claims ...claim) {
	f.appendOperation("batch", kindBatch, &claim{}, http.StatusOK, []byte(body))
	f.operations["batch"].Batch = claims
}

func (f *fixture) appendResolution(name string, request resolutionRequest, status int, body []byte) {
	f.appendOperation(name, kindResolve, f.claims[3], status, body)
	f.operations[name].Resolution = &request
}

func (f *fixture) createListItem(index int, owedCents int64) listItem {
	r := f.records[index]
	return listItem{document: f.certifyRecord(index, index+1, 0, 0, 1, 2), ClaimID: r.ClaimID, Sequence: r.Sequence,
		OwedCents: owedCents, Cause: r.AbortReason}
}

func (f *fixture) encodeQueue(indexes ...int) []byte {
	page := responseSummary{Total: len(indexes)}
	for _, index := range indexes {
		page.Items = append(page.Items, f.createListItem(index, 0))
	}
	return encodeJSON(f.t, page)
}

func (f *fixture) createOperations() {
	f.operations = map[string]*operation{}
	f.appendOperation("original", kindSubmit, f.claims[0], http.StatusOK, f.encodeResult(0))
	f.appendOperation("get", kindGet, f.claims[0], http.StatusOK, f.encodeResult(0))
	f.appendOperation("amendment", kindSubmit, f.claims[1], http.StatusOK, f.encodeResult(1))
	f.appendOperation("latest", kindLatest, f.claims[0], http.StatusOK, f.encodeResult(1))
	f.appendOperation("history", kindHistory, f.claims[0], http.StatusOK, f.encodeList(0, 1))
	f.appendOperation("audit", kindAudit, f.claims[0], http.StatusOK, f.encodeBundle())
	f.appendOperation("queued", kindSubmit, f.claims[2], http.StatusOK, f.encodeResult(4))
	f.appendOperation("resolved", kindSubmit, f.claims[3], http.StatusOK, f.encodeResult(5))
	f.appendResolution("resolution", *f.resolution, http.StatusOK, f.encodeResult(6))
	f.appendOperation("payments", kindPayments, &claim{}, http.StatusOK,
		encodeJSON(f.t, responseSummary{Payments: []listItem{f.createListItem(0, 100), f.createListItem(6, 70)}}))
	f.appendOperation("transfers", kindTransfers, &claim{}, 0, nil)
	f.operations["transfers"].Transfers = []transfer{{"A", 1, 100}, {"RESOLVED", 2, 70}}
	f.appendOperation("queue", kindQueue, &claim{}, http.StatusOK, f.encodeQueue(4))
	f.appendOperation("feed", kindFeed, &claim{}, http.StatusOK, f.encodeList(0, 1, 2, 3, 4, 5, 6))
	f.appendOperation("filtered feed", kindFilteredFeed, &claim{}, http.StatusOK, f.encodeList(0, 1))
	f.appendOperation("final feed", kindFinalFeed, &claim{}, http.StatusOK, f.encodeList(0, 1, 2, 3, 4, 5, 6))
	f.appendOperation("readiness", kindReadiness, &claim{}, http.StatusOK, nil)
	f.appendOperation("final status", kindStatus, &claim{}, http.StatusOK, []byte(`{"replicas":[{"index":0,"responsive":true,"model_available":true}]}`))
	f.appendOperation("second token", kindSecondToken, &claim{}, http.StatusUnauthorized, []byte(`{"code":"unauthorized"}`))
	f.options.revocation = interval{time.Second, 2 * time.Second}
	f.appendOperation("overloaded", kindSubmit, &claim{ID: "REFUSED"}, http.StatusTooManyRequests, []byte(`{"code":"overloaded"}`))
	refusal := f.operations["overloaded"]
	refusal.RetryAfter, refusal.IsAbandoned = "1", true
	f.options.overloads = []interval{{refusal.Start, refusal.End}}
}

func (f *fixture) runChecks() *report {
	c, err := newChecker(f.options)
	if err != nil {
		f.t.Fatal(err)
	}
	var operations []*operation
	for _, o := range f.operations {
		c.verifyResponse(o)
		operations = append(operations, o)
	}
	return c.checkOperations(operations)
}
