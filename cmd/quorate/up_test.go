package main

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

const exampleClaimJSON = `{
  "claim_id": "CLM-2027-000123", "loss_date": "2027-01-03", "claimed_cents": 482500,
  "coverage": {"type": "auto", "limit_cents": 2500000, "deductible_cents": 50000,
               "effective_from": "2026-06-01", "effective_to": "2027-05-31"},
  "narrative": "A delivery van reversed into the parked car."
}`

type resultDocument map[string]map[string]any

func parseResultDocument(t *testing.T, body string) (result resultDocument) {
	require.NoError(t, json.Unmarshal([]byte(body), &result), body)
	return result
}

func TestUpDecidesAndSurvivesRestarts(t *testing.T) {
	t.Parallel()
	local := newLocalCluster(t)
	up := local.startUp()
	statusCode, saved := local.sendRequest("/v1/claims", exampleClaimJSON)
	require.Equal(t, http.StatusOK, statusCode, saved)
	require.Equal(t, "semantic_commit", parseResultDocument(t, saved)["decision"]["outcome"])

	t.Run("verify rejects every change", func(t *testing.T) { checkTamperingIsRejected(t, saved, local.getPath("cluster.json")) })
	t.Run("a second process is refused", func(t *testing.T) {
		requireProcessFailure(t, "address already in use", local.listUpArguments()...)
		requireProcessFailure(t, "address already in use", "gateway", local.getPath("gateway"), "--listen", local.getGatewayAddress())
		requireProcessFailure(t, "locked", "node", local.getPath("node-0"))
		requireProcessFailure(t, "address already in use", "node", local.getPath("node-0"), "--data", t.TempDir())
	})

	require.NoError(t, up.Process.Signal(os.Interrupt))
	require.NoError(t, up.Wait())
	t.Run("foreign data is refused", func(t *testing.T) {
		requireProcessFailure(t, "replica 0", "node", local.getPath("node-1"), "--data", local.getPath("node-0/data"))
		other := newLocalCluster(t)
		requireProcessSuccess(t, "init", other.directory, "--scenario", smallScenarioPath, "--base-port", strconv.Itoa(other.ports.FirstPort))
		requireProcessFailure(t, "belongs to", "node", other.getPath("node-0"), "--data", local.getPath("node-0/data"))
	})

	// The first start follows a graceful shutdown, and the second a SIGKILL of the parent alone.
	for range 2 {
		up = local.startUp()
		for _, request := range [][2]string{{"/v1/claims/CLM-2027-000123", ""}, {"/v1/claims", exampleClaimJSON}} {
			statusCode, body := local.sendRequest(request[0], request[1])
			require.Equal(t, http.StatusOK, statusCode, body)
			require.Equal(t, parseResultDocument(t, saved)["decision"], parseResultDocument(t, body)["decision"])
		}
		statusCode, body := local.sendRequest("/v1/claims", strings.Replace(exampleClaimJSON, "482500", "482501", 1))
		require.Equal(t, http.StatusConflict, statusCode, body)
		require.NoError(t, up.Process.Kill())
		require.Error(t, up.Wait())
		waitUntilPortsAreFree(t, local.ports)
	}
}

func waitUntilPortsAreFree(t *testing.T, ports *portlease.Lease) {
	for offset := range smallPortCount {
		require.Eventually(t, func() bool { return portlease.CheckAddress(ports.GetAddress(offset)) == nil }, processTimeout, 10*time.Millisecond)
	}
}

func checkTamperingIsRejected(t *testing.T, resultJSON, clusterPath string) {
	runVerify := func(edit func(resultDocument)) int {
		result := parseResultDocument(t, resultJSON)
		edit(result)
		encoded, err := json.Marshal(result)
		require.NoError(t, err)
		_, _, exitCode := runProcess(t, "verify", writeTemporaryFile(t, string(encoded)), "--cluster", clusterPath)
		return exitCode
	}
	require.Zero(t, runVerify(func(resultDocument) {}))
	for section, members := range parseResultDocument(t, resultJSON) {
		for name, value := range members {
			require.Equal(t, 1, runVerify(func(result resultDocument) { result[section][name] = alterValue(value) }), "%s.%s", section, name)
		}
	}
	require.Equal(t, 1, runVerify(func(result resultDocument) {
		checkpoint := result["certificate"]["checkpoint"].(string)
		result["certificate"]["checkpoint"] = checkpoint[:strings.LastIndex(checkpoint, "— ")]
	}), "one signature fewer than a quorum")
}

// alterValue returns another JSON value of the same type.
func alterValue(value any) any {
	switch typed := value.(type) {
	case bool:
		return !typed
	case float64:
		return typed + 1
	case map[string]any:
		return map[string]any{}
	case string:
		if strings.HasPrefix(typed, "a") {
			return "b" + typed[1:]
		}
		return "a" + typed[1:]
	}
	if elements := value.([]any); len(elements) > 0 {
		return elements[1:]
	}
	return []any{strings.Repeat("A", 43) + "="}
}

func TestUpReportsAPortInUse(t *testing.T) {
	t.Parallel()
	local := newLocalCluster(t)
	for _, address := range []string{local.ports.GetAddress(2), local.getGatewayAddress()} {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		requireProcessFailure(t, address+": bind: address already in use", local.listUpArguments()...)
		require.NoError(t, listener.Close())
		waitUntilPortsAreFree(t, local.ports)
	}
}

func TestUpStartsAfterAReplacement(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	local := newLocalCluster(t)
	up := local.startUp()
	requireProcessSuccess(t, "admin", "replace-replica", local.getPath("admin"), "--replica", "1", "--output", local.getPath("node-1-new"))
	decideAndStop := func(up *exec.Cmd) {
		statusCode, body := local.sendRequest("/v1/claims", exampleClaimJSON)
		require.Equal(t, http.StatusOK, statusCode, body)
		require.NoError(t, up.Process.Signal(os.Interrupt))
		require.NoError(t, up.Wait())
	}
	decideAndStop(up)
	decideAndStop(local.startUp())
}

func TestEmptyNodeAcceptsACorrectedClusterFile(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.StopNode(3)
	c.WipeNode(3)
	edited := *c.Config
	edited.ClientKeys = nil
	content, err := edited.Encode()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(deployment.GetClusterPath(c.Nodes[3].Directory), content, 0o600))
	requireProcessFailure(t, "copy cluster.json from one of them", "node", c.Nodes[3].Directory)
	// The test cluster holds the original configuration in memory.
	c.StartNode(3)
	c.WaitUntilNodeReady(3)
	c.StopNode(3)
	requireProcessFailure(t, "restore the original cluster.json", "node", c.Nodes[3].Directory)
}
