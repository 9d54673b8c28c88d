package javascript_test

import (
	"bytes"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// replaceReplicaKey starts epoch 1 of committee. The remaining three replicas are a quorum.
func replaceReplicaKey(t *testing.T, running *testcluster.Cluster, committee int) {
	admin, err := deployment.LoadAdmin(deployment.GetAdminDirectory(running.Directory))
	require.NoError(t, err)
	adminClient, err := client.New(running.Config, admin.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	publicKey, _, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	verifierKey, err := cluster.FormatVerifierKey(3, publicKey)
	require.NoError(t, err)
	running.StopNode(4*committee + 3)
	_, err = adminClient.Administer(t.Context(), committee, record.AdminCommand{Action: record.ActionReplaceReplica, Replica: 3, VerifierKey: verifierKey})
	require.NoError(t, err)
}

func skipWithoutNode(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not on PATH")
	}
}

// runScript returns the output of script, which finds the exports of verify.mjs in the variable example.
func runScript(t *testing.T, script string) string {
	skipWithoutNode(t)
	const imports = `import * as example from "./verify.mjs"; import { readFileSync } from "node:fs";`
	output, err := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", imports+script).CombinedOutput()
	require.NoError(t, err, string(output))
	return string(output)
}

func TestExampleVerifiesFormat1Certificates(t *testing.T) {
	const directory = "../../internal/migration/compatibility/testdata/v1-loaded/"
	results, err := os.ReadFile(directory + "results.jsonl")
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("decision\n", bytes.Count(results, []byte("\n"))), runScript(t, `
		const readText = (name) => readFileSync("`+directory+`" + name, "utf8");
		const cluster = JSON.parse(readText("deployment/cluster.json"));
		for (const line of readText("results.jsonl").trim().split("\n")) console.log(example.verifyCertificate(cluster, JSON.parse(line).certificate).kind);`))
}

func TestExampleHashesDeclaredFacts(t *testing.T) {
	subject := testcluster.NewClaim(0)
	var err error
	subject.DeclaredFacts, err = claim.ParseDeclaredFacts([]byte(`{"zone": "Zürich \"1\"", "age": 7, "items": [{"name": "door", "is_new": false}]}`))
	require.NoError(t, err)
	facts := subject.GetFacts()
	require.Equal(t, facts.ComputeDigest().String()+"\n", runScript(t, `console.log(example.computeClaimDigest(`+string(subject.Encode())+`))`))
}

func TestExampleComputesWhatARecordOwes(t *testing.T) {
	require.Equal(t, "5,,0,,,,7,,0,,6,,\n", runScript(t, `console.log([
		{verdict: "approve", payout_cents: 5}, {verdict: "approve", payout_cents: 5, hold: "earlier_dissent"},
		{verdict: "deny"}, {verdict: "deny", payout_cents: 0, hold: "payout_decrease"}, {verdict: "approve", suggested_cents: 5}, {outcome: "abort"},
		{action: "keep", verdict: "approve", payout_cents: 7}, {kind: "late_dissent"}, {verdict: "approve", payout_cents: 5, simulated: true},
		{verdict: "approve", payout_cents: 6, hold: "awaiting_ballots"}, {kind: "finalization", verdict: "approve", payout_cents: 6},
		{kind: "finalization", verdict: "approve", payout_cents: 6, hold: "late_dissent"}, {kind: "finalization", verdict: "approve"},
	].map((record) => example.getOwedCents({kind: record.action ? "resolution" : "decision", ...record})).join())`))
}

func TestExampleTakesNoOtherKindForAPayment(t *testing.T) {
	require.Equal(t, "0\n", runScript(t, `console.log(["review", "late_dissent", "late_ballots", "usage", "admin", "of_a_later_release", undefined]
		.flatMap((kind) => [{kind, verdict: "approve", payout_cents: 9e7}, {kind, verdict: "deny"}, {kind, simulated: true}])
		.filter((record) => example.getOwedCents(record) !== undefined).length)`))
}

func runExample(t *testing.T, running *testcluster.Cluster, gatewayURL string) (string, error) {
	command := exec.CommandContext(t.Context(), "node", "submit.mjs", running.ClusterPath, "claim.json")
	command.Env = append(os.Environ(), "QUORATE_GATEWAY="+gatewayURL, "QUORATE_TOKEN="+running.Token)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestExamplePaysAWaitingCommitOnItsFinalization(t *testing.T) {
	skipWithoutNode(t)
	running := testcluster.Start(t, testcluster.Options{NodeCount: 13, IsReal: true})
	running.StopNode(0)
	running.StopNode(12)
	output, err := runExample(t, running, running.GatewayURL)
	require.NoError(t, err, output)
	require.Contains(t, output, "awaits ballots")

	running.StartNode(12)
	result, err := api.NewClient(running.GatewayURL, running.Token).WaitFinalized(t.Context(), "CLM-EXAMPLE-1", time.Minute)
	require.NoError(t, err)
	output, err = runExample(t, running, running.GatewayURL)
	require.NoError(t, err, output)
	require.Contains(t, output, `"kind": "finalization"`)
	require.NotContains(t, output, "pay nothing")

	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	require.Equal(t, "undefined true\nthe record is not a finalization of the decision\n", runScript(t, `
		const {decision, finalization} = `+string(encoded)+`;
		const verifyFor = (commit) => example.verifyFinalization(JSON.parse(readFileSync("`+running.ClusterPath+`")), finalization.certificate, commit);
		console.log(example.getOwedCents(decision), example.getOwedCents(verifyFor(decision)) === decision.payout_cents);
		try { verifyFor({...decision, claim_id: "OTHER"}); } catch (error) { console.log(error.message); }`))
}

func TestExampleVerifiesCertificatesAndRejectsForgeries(t *testing.T) {
	skipWithoutNode(t)
	running := testcluster.Start(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 }})
	gateway := api.NewClient(running.GatewayURL, running.Token)
	runExampleOn := func(certificate verify.Certificate) (string, error) {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.MarshalWrite(writer, verify.Result{Certificate: certificate})
		}))
		defer server.Close()
		return runExample(t, running, server.URL)
	}

	const claimID = "CLM-EXAMPLE-1"
	replaceReplicaKey(t, running, running.Config.FindCommittee(claimID))
	output, err := runExample(t, running, running.GatewayURL)
	require.NoError(t, err, output)
	var printed claim.Decision
	require.NoError(t, json.Unmarshal([]byte(output), &printed))
	result, err := gateway.Get(t.Context(), claimID)
	require.NoError(t, err)
	require.Equal(t, result.Decision, printed)
	require.Len(t, result.Certificate.Epochs, 1)

	otherResult, err := gateway.Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	lines := strings.SplitAfter(result.Certificate.Checkpoint, "\n")
	belowQuorum, remainingSignature := strings.Join(lines[:len(lines)-2], ""), lines[len(lines)-3]
	for _, forgery := range []struct {
		forge    func(*verify.Certificate)
		expected string
	}{
		{func(c *verify.Certificate) { c.Checkpoint = belowQuorum }, "2 replicas signed the checkpoint; a quorum is 3"},
		{func(c *verify.Certificate) { c.Checkpoint = belowQuorum + remainingSignature }, "2 replicas signed the checkpoint; a quorum is 3"},
		{func(c *verify.Certificate) { c.Checkpoint = strings.Replace(c.Checkpoint, "commit ", "commit 1", 1) }, "0 replicas signed the checkpoint"},
		{func(c *verify.Certificate) {
			c.Record = bytes.Replace(c.Record, []byte(`"sequence":1`), []byte(`"sequence":2`), 1)
		}, "the record is not in the signed tree"},
		{func(c *verify.Certificate) { c.InclusionProof = nil }, "the inclusion proof does not fit"},
		{func(c *verify.Certificate) { c.Epochs = nil }, "the checkpoint is not of quorate/"},
		{func(c *verify.Certificate) { *c = otherResult.Certificate }, "the certificate is for another claim"},
	} {
		forged := result.Certificate
		forgery.forge(&forged)
		output, err := runExampleOn(forged)
		require.Error(t, err, output)
		require.Contains(t, output, "\nError: "+forgery.expected)
	}
}

func TestExampleRefusesAClaimThatIsNotUTF8(t *testing.T) {
	skipWithoutNode(t)
	claimPath := filepath.Join(t.TempDir(), "claim.json")
	require.NoError(t, os.WriteFile(claimPath, []byte("{\"narrative\": \"Caf\xe9\"}"), 0o600))
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	command := exec.CommandContext(t.Context(), "node", "submit.mjs", "claim.json", claimPath)
	command.Env = append(os.Environ(), "QUORATE_GATEWAY="+server.URL)
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "not valid for encoding utf-8")
}
