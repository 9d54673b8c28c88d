package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

// TestSeparateKeysAndTwoOfThreeAdmins follows docs/guides/deployment.md. Each directory under machines
// stands for the machine of one role.
func TestSeparateKeysAndTwoOfThreeAdmins(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	machines, public := newLocalCluster(t), t.TempDir()
	generateKeys := func(role string, names ...string) string {
		var paths []string
		for _, name := range names {
			paths = append(paths, strings.TrimSpace(requireProcessSuccess(t, "keygen", machines.getPath(name), "--role", role)))
		}
		return strings.Join(paths, ",")
	}
	nodeKeys, adminKeys := generateKeys("node", "node-0", "node-1", "node-2", "node-3"), generateKeys("admin", "admin-0", "admin-1", "admin-2")
	arguments := []string{"init", public, "--scenario", smallScenarioPath, "--base-port", strconv.Itoa(machines.ports.FirstPort), "--node-keys", nodeKeys}
	requireProcessFailure(t, "listed twice", append(arguments, "--admin-keys", nodeKeys)...)
	requireProcessFailure(t, "not an Ed25519 public key", append(arguments, "--admin-keys", machines.getPath("admin-0/admin.key"))...)
	requireProcessFailure(t, "admin_threshold is 4", append(arguments, "--admin-keys", adminKeys, "--admin-threshold", "4")...)
	requireProcessSuccess(t, append(arguments, "--admin-keys", adminKeys, "--gateway-key", generateKeys("gateway", "gateway"))...)
	secrets, err := filepath.Glob(filepath.Join(public, "*", "*.key"))
	require.NoError(t, err)
	require.Empty(t, secrets)
	require.NoError(t, os.CopyFS(machines.directory, os.DirFS(public)))
	var admins []string
	for index := range 3 {
		admins = append(admins, machines.getPath(fmt.Sprint("admin-", index)))
		require.NoError(t, os.CopyFS(admins[index], os.DirFS(filepath.Join(public, "admin"))))
	}
	machines.startUp()
	statusCode, body := machines.sendRequest("/v1/claims", exampleClaimJSON)
	require.Equal(t, http.StatusOK, statusCode, body)

	proposal, output := filepath.Join(public, "proposal.json"), filepath.Join(public, "branch")
	arguments = []string{"admin", "add-client-key", admins[1], "branch", "--public-key", generateKeys("gateway", "branch"), "--output", output}
	requireProcessFailure(t, "--proposal", arguments...)
	requireProcessSuccess(t, append(arguments, "--proposal", proposal)...)
	require.NoFileExists(t, filepath.Join(output, "client.key"))
	requireProcessSuccess(t, "admin", "approve", admins[1], proposal)
	requireProcessFailure(t, "1 of the 2 admin signatures", "admin", "apply", admins[1], proposal)
	content, err := os.ReadFile(proposal)
	require.NoError(t, err)
	requireProcessFailure(t, "changed after it was signed", "admin", "approve", admins[2], writeTemporaryFile(t, strings.Replace(string(content), "branch", "other", 1)))
	requireProcessSuccess(t, "admin", "approve", admins[2], proposal)
	require.Contains(t, requireProcessSuccess(t, "admin", "apply", admins[2], proposal), "add_client_key is certified")

	requireProcessSuccess(t, "admin", "replace-replica", admins[0], "--replica", "3", "--public-key", generateKeys("node", "node-3-new"),
		"--output", filepath.Join(public, "node-3-new"), "--proposal", proposal)
	require.NoFileExists(t, filepath.Join(public, "node-3-new", "node.key"))
	requireProcessSuccess(t, "admin", "approve", admins[2], proposal)
	require.Contains(t, requireProcessSuccess(t, "admin", "apply", admins[0], proposal), "replace_replica is certified")
}
