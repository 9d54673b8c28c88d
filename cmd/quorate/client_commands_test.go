package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func executeCommandLine(t *testing.T, input string, arguments ...string) (string, error) {
	var standardOutput strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&standardOutput)
	root.SetErr(&strings.Builder{})
	err := root.ExecuteContext(t.Context())
	return standardOutput.String(), err
}

func TestGetStatusAuditAndAdmin(t *testing.T) {
	running := testcluster.Start(t, testcluster.Options{})
	t.Setenv("QUORATE_GATEWAY", running.GatewayURL)
	t.Setenv("QUORATE_TOKEN", running.Token)
	requireOutput := func(input string, arguments ...string) string {
		t.Helper()
		output, err := executeCommandLine(t, input, arguments...)
		require.NoError(t, err, arguments)
		return output
	}
	requireVerified := func(expectedCount int, arguments ...string) {
		t.Helper()
		documents := requireOutput("", arguments...)
		require.Equal(t, expectedCount, strings.Count(documents, "\n"), arguments)
		requireOutput(documents, "verify", "-", "--cluster", running.ClusterPath)
	}
	clusterClient := running.NewClient()
	for _, claimID := range []string{"A", "A~1"} {
		subject := testcluster.NewClaim(0)
		subject.ID = claimID
		_, err := clusterClient.Decide(t.Context(), subject)
		require.NoError(t, err)
	}
	require.Regexp(t, `(?s)outcome +semantic_commit.*superseded by +A~1.*simulated`, requireOutput("", "get", "A"))
	require.Contains(t, requireOutput("", "get", "A", "--latest"), "A~1 (attempt 1, decision 2 of its history)")
	requireVerified(2, "get", "A", "--history", "--json")
	requireVerified(1, "audit", "A")

	adminDirectory, scratch := deployment.GetAdminDirectory(running.Directory), t.TempDir()
	policyPath := filepath.Join(scratch, "policy.json")
	policy := strings.Replace(string(checker.GetDefaultPolicy().GetDocument()), `"max_attempts":3`, `"max_attempts":2`, 1)
	require.NoError(t, os.WriteFile(policyPath, []byte(policy), 0o600))
	requireVerified(1, "admin", "set-policy", adminDirectory, policyPath, "--json")
	require.Contains(t, requireOutput("", "admin", "add-client-key", adminDirectory, "branch", "--output", filepath.Join(scratch, "gateway")), "add_client_key is certified")
	require.Empty(t, requireOutput("", "admin", "reinstate-replica", adminDirectory, "--replica", "1"))
	require.Regexp(t, `(?s)1 of 1 remaining.*client keys .*branch.*REPLICA.*active.*BASELINE`, requireOutput("", "status"))
	requireVerified(1, "admin", "revoke-client-key", adminDirectory, "branch", "--json")
	requireVerified(1, "admin", "replace-replica", adminDirectory, "--replica", "3", "--output", filepath.Join(scratch, "node"), "--json")
	tokenPath := filepath.Join(running.Gateway.Directory, deployment.TokenFileName)
	t.Setenv("QUORATE_TOKEN", "wrong")
	require.Contains(t, requireOutput("", "status", "--json", "--token-file", tokenPath), `"epoch":1`)

	for expectedError, arguments := range map[string][]string{
		"bearer token of this gateway": {"status"},
		"the claim is unknown":         {"get", "B", "--token-file", tokenPath},
		"claim_id: ":                   {"audit", "../status"},
		"is not an http":               {"status", "--gateway", strings.TrimPrefix(running.GatewayURL, "http://")},
		"no bearer token":              {"status", "--token-file", running.ClusterPath},
		"load admin directory":         {"admin", "reinstate-replica", running.Gateway.Directory, "--replica", "1"},
	} {
		_, err := executeCommandLine(t, "", arguments...)
		require.ErrorContains(t, err, expectedError)
	}
}

// newClient opens no connection, whether or not it accepts the URL.
func TestTokenIsNotSentInPlainTextOffLoopback(t *testing.T) {
	t.Setenv("QUORATE_TOKEN", "token")
	_, err := (&gatewayFlags{url: "http://gateway.invalid"}).newClient()
	require.ErrorContains(t, err, "use https://")
	_, err = (&gatewayFlags{url: "https://gateway.invalid"}).newClient()
	require.NoError(t, err)
}
