package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// firstAttemptRefuser is a model that answers an original claim only from the second attempt on.
type firstAttemptRefuser struct{ model.Model }

func (m firstAttemptRefuser) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if call.Claim.Attempt == 1 && claim.GetOriginalID(call.Claim.ID) == call.Claim.ID && call.Claim.ID != model.ProbeClaim.ID {
		return model.Reply{Text: []byte("I cannot decide this claim."), PromptVersion: "v1"}, nil
	}
	return m.Model.Ask(ctx, call)
}

func TestTokensQueueResolveAndPayments(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	// Under a policy with facts, the gateway must fetch the claim of a resolution from the nodes.
	policy, err := checker.ParsePolicy(append([]byte(`{"facts":[{"name":"vehicle_count","type":"int"}],`), checker.GetDefaultPolicy().GetDocument()[1:]...))
	require.NoError(t, err)
	running := testcluster.Start(t, testcluster.Options{IsReal: true, Policy: policy, ConfigureNode: func(_ int, options *node.Options) {
		options.Model = firstAttemptRefuser{options.Model}
	}})
	t.Setenv("QUORATE_GATEWAY", running.GatewayURL)
	t.Setenv("QUORATE_GATEWAY_DIRECTORY", running.Gateway.Directory)
	requireOutput := func(input, commandLine string, paths ...string) string {
		t.Helper()
		output, err := executeCommandLine(t, input, append(strings.Fields(commandLine), paths...)...)
		require.NoError(t, err, commandLine)
		return output
	}
	requireError := func(expectedError, commandLine string) {
		t.Helper()
		_, err := executeCommandLine(t, "", strings.Fields(commandLine)...)
		require.ErrorContains(t, err, expectedError)
	}
	const subject = `{"claim_id":"A","loss_date":"2027-01-03","claimed_cents":482500,"narrative":"Rear-ended.",` +
		`"coverage":{"type":"auto","limit_cents":2500000,"deductible_cents":50000,"effective_from":"2026-06-01","effective_to":"2027-05-31"}}`

	t.Setenv("QUORATE_TOKEN", requireOutput("", "token add intake --scope submit,audit"))
	require.Regexp(t, `"outcome":"abort".*"token_name":"intake"`, requireOutput(subject, "submit -"))
	const table = "claim_id,loss_date,claimed_cents,coverage.type,coverage.limit_cents,coverage.deductible_cents,coverage.effective_from," +
		"coverage.effective_to,narrative,facts.vehicle_count\nB,2027-01-03,482500,auto,2500000,50000,2026-06-01,2027-05-31,Rear-ended.,2\n"
	refusal, err := executeCommandLine(t, strings.Replace(subject, `"A"`, `"C","facts":{"color":"red"}`, 1), "submit", "-", "--csv")
	require.Error(t, err)
	require.Regexp(t, `facts\.color.*HTTP 400`, refusal)
	require.Contains(t, requireOutput(table, "submit - --retry-aborted --csv"), "B,,2,semantic_commit")
	require.Regexp(t, `"vehicle_count":2.*"outcome":"abort"`, requireOutput("", "audit B --attempt 1"))
	requireError("the claim is unknown", "audit B --attempt 3")
	requireError(`needs "read"`, "queue")

	oldSecret := requireOutput("", "token add adjuster --scope read,resolve")
	requireError("pass --rotate", "token add adjuster --scope read")
	requireError(`scope "write"`, "token add other --scope write")
	requireError("token_name", "token add ../other --scope read")
	newSecret := requireOutput("", "token add adjuster --scope read,resolve --rotate")
	require.Regexp(t, `^NAME.*\ndefault.*\n(adjuster.*read resolve .*\n){2}intake.*submit audit .*\n$`, requireOutput("", "token list"))
	t.Setenv("QUORATE_TOKEN", oldSecret)
	require.Regexp(t, `\nB +2 .*abstentions `, requireOutput("", "queue"))
	requireOutput("", "resolve B --expected-sequence 2 --action accept")
	require.Regexp(t, `^CLAIM.*\nA +1 .*insufficient_votes +0 approve, 0 deny, \d abstain.*\n$`, requireOutput("", "queue"))
	requireOutput("", "token revoke adjuster --keep-newest")
	requireError("HTTP 401", "queue")

	t.Setenv("QUORATE_TOKEN", newSecret)
	const approval = "resolve A --expected-sequence 1 --verdict approve --reason-codes COVERED_LOSS"
	requireError("--payout-cents is required", approval)
	requireError("payout_within_coverage", approval+" --payout-cents 9000000")
	require.Regexp(t, `(?s)payout +\$1,000\.00.*token +adjuster`, requireOutput("", approval+" --payout-cents 0100000"))
	require.Empty(t, requireOutput("", "queue --json"))
	claimPath := filepath.Join(t.TempDir(), "claim.json")
	require.NoError(t, os.WriteFile(claimPath, []byte("\ufeff"+strings.Replace(subject, `"A"`, `"A~fraud"`, 1)), 0o600))
	requireOutput("", "resolve A~fraud --expected-sequence 2 --verdict deny --reason-codes SUSPECTED_FRAUD --allow-decrease --claim", claimPath)
	require.Regexp(t, `(?s)abort.*approve.*A~fraud.*owed +\$0\.00, as of sequence 3`, requireOutput("", "get A --history"))
	t.Setenv("QUORATE_TOKEN", running.Token)
	require.Contains(t, requireOutput(strings.Replace(subject, `"A"`, `"A~again"`, 1), "submit - --retry-aborted"), `"hold":"follows_resolution"`)
	require.Regexp(t, `\nA~again +4 .*follows_resolution +the held decision would set the total to \$`, requireOutput("", "queue"))
	require.Regexp(t, `\nheld +follows_resolution`, requireOutput("", "get A~again"))
	requireError(`must be "accept" or "keep"`, "resolve A~again --expected-sequence 4 --action pay")
	require.Regexp(t, `kept the total\ntotal +\$0\.00`, requireOutput("", "resolve A~again --expected-sequence 4 --action keep"))
	require.Regexp(t, `\nA +2 .*resolution +\$1,000\.00 +\$0\.00\nA +3 .*resolution +\$0\.00 +\$1,000\.00\n$`, requireOutput("", "payments"))
	for _, commandLine := range []string{"payments --json", "get A --latest --json", "get A --history --json"} {
		requireOutput(requireOutput("", commandLine), "verify - --cluster", running.ClusterPath)
	}

	t.Setenv("QUORATE_TOKEN", running.Token)
	requireOutput("", "queue")
	requireOutput("", "token revoke default")
	requireError("HTTP 401", "queue")
}
