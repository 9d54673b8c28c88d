package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMain lets the test binary serve as the node process.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		main()
		return
	}
	os.Exit(m.Run())
}

// smallScenario has four replicas that always agree.
const smallScenario = `
duration: 2s
load: {rate: 20, amendment_fraction: 0}
models:
  rationale_bytes: 500
  defaults: {divergence: 0, latency: {min: 10ms, median: 10ms, p99: 10ms, max: 10ms}}
  families:
    - {name: a, temperatures: [0.2]}
    - {name: b, temperatures: [0.2]}
    - {name: c, temperatures: [0.2]}
    - {name: d, temperatures: [0.2]}
`

func runComparison(t *testing.T, scenarioText, settings string) (output string, err error) {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	require.NoError(t, os.WriteFile(path, []byte(scenarioText), 0o600))
	var buffer bytes.Buffer
	command := newRootCommand()
	command.SetOut(&buffer)
	command.SetArgs([]string{"--repeats", "1", "--smartbft", settings, path})
	err = command.ExecuteContext(t.Context())
	return buffer.String(), err
}

func parseLastRow(t *testing.T, table string) map[string]string {
	lines := strings.Split(strings.TrimSpace(table), "\n")
	cells := strings.Split(strings.Trim(lines[len(lines)-1], "|"), "|")
	require.Len(t, cells, len(columns))
	row := map[string]string{}
	for index, column := range columns {
		row[column] = cells[index]
	}
	return row
}

// The scenario runner verifies every certificate and checks the history against the promises.
// The leader timeout is too long for a slow machine to cause a view change; package leader tests
// those on a virtual clock.
func TestSmartBFTDecidesEveryClaim(t *testing.T) {
	output, err := runComparison(t, smallScenario, "leader_timeout: 5m")
	require.NoError(t, err)
	row := parseLastRow(t, output)
	require.Equal(t, "100.0", row["semantic %"])
	require.Equal(t, "0", row["leader timeouts"])
}

func TestUnsupportedInputIsRefused(t *testing.T) {
	_, err := runComparison(t, smallScenario, "batch_intervall: 1ms")
	require.ErrorContains(t, err, "batch_intervall")
	_, err = runComparison(t, smallScenario+"adversaries: [{replicas: [0], behavior: forge}]", "")
	require.ErrorContains(t, err, "no forge behavior")
}
