package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/node/model"
)

func writeModelsFile(t *testing.T, settings string) string {
	var families []string
	for _, name := range []string{"a", "b", "c", "d"} {
		families = append(families, fmt.Sprintf(`{"name": %q, "temperatures": [0.3], "settings": {"base_url": "http://127.0.0.1:1/v1", %s}}`, name, settings))
	}
	return writeTemporaryFile(t, `{"families": [`+strings.Join(families, ",")+`]}`)
}

func TestInitAppliesItsFlags(t *testing.T) {
	t.Parallel()
	local := newLocalCluster(t)
	policy := strings.Replace(string(checker.GetDefaultPolicy().GetDocument()), `"max_attempts":3`, `"max_attempts":5`, 1)
	requireProcessSuccess(t, "init", local.directory, "--committees", "2", "--hosts", "east.example,west.example", "--base-port", "9000", "--policy", writeTemporaryFile(t, policy))
	config, err := cluster.Load(local.getPath("node-25/cluster.json"))
	require.NoError(t, err)
	require.True(t, config.Simulated)
	require.Equal(t, "west.example:9025", config.Committees[1].Replicas[12].Address)
	require.JSONEq(t, policy, string(config.Policy))
	require.Contains(t, policy, `"max_attempts":5`)
	requireProcessFailure(t, "never overwritten", "init", local.directory)
	requireProcessFailure(t, "does not match the families", "node", local.getPath("node-0"), "--scenario", smallScenarioPath)
}

func TestClusterWithModelsNeverUsesTheSimulator(t *testing.T) {
	t.Parallel()
	local := newLocalCluster(t)
	requireProcessFailure(t, "families[0]: settings: model is required", "init", local.directory, "--models", writeModelsFile(t, `"prompt_version": "v1"`))
	require.NoDirExists(t, local.directory)

	requireProcessSuccess(t, "init", local.directory, "--models", writeModelsFile(t, `"model": "large", "prompt_version": "v1"`))
	content, err := os.ReadFile(local.getPath("node-3/model.json"))
	require.NoError(t, err)
	settings, err := model.ParseSettings(content)
	require.NoError(t, err)
	require.Equal(t, []any{"large", 0.3}, []any{settings.Model, *settings.Temperature})

	requireProcessFailure(t, "uses real models", "node", local.getPath("node-3"), "--scenario", smallScenarioPath)
	requireProcessFailure(t, "uses real models", "bench", smallScenarioPath, "--cluster", local.directory)
	require.NoError(t, os.Remove(local.getPath("node-3/model.json")))
	requireProcessFailure(t, "model.json is missing", "node", local.getPath("node-3"))
}
