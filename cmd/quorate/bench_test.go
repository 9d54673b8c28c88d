package main

import (
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/bench"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// extendSmallScenario returns the path of the small scenario with further keys.
func extendSmallScenario(t *testing.T, keys string) string {
	content, err := os.ReadFile(smallScenarioPath)
	require.NoError(t, err)
	return writeTemporaryFile(t, string(content)+keys)
}

func parseReport(t *testing.T, output string) (report bench.Report) {
	require.NoError(t, json.Unmarshal([]byte(output), &report), output)
	return report
}

// The wipe and the restore hit one node, because the rationales of 4 nodes survive the loss of one disk.
func TestBenchPlaysEveryEvent(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	scenarioPath, dataDirectory := extendSmallScenario(t, `
duration: 6s
load: {rate: 20, amendment_fraction: 0.2, duplicate_fraction: 0.1, conflict_fraction: 0.1, retry_aborted: true}
events:
  - {at: 0s, set_network: {delay: 1ms, jitter: 1ms, node_mbit_s: 100}}
  - {at: 200ms, burst: 20}
  - {at: 500ms, backup: [0]}
  - {at: 1s, kill: [0, 1]}
  - {at: 1s, wipe: [0]}
  - {at: 1200ms, start: [0, 1]}
  - {at: 2s, set_rate: 40}
  - {at: 2s, set_family: {name: a, prompt_version: v2}}
  - {at: 2400ms, kill: [0]}
  - {at: 2400ms, restore: [0]}
  - {at: 2600ms, start: [0]}
  - {at: 3s, pause: [2]}
  - {at: 3500ms, resume: [2]}
  - {at: 4s, partition: [[0, 1], [2, 3]]}
  - {at: 5s, heal: true}
`), t.TempDir()
	report := parseReport(t, requireProcessSuccess(t, "bench", scenarioPath, "--json", "--data-directory", dataDirectory))
	require.Empty(t, report.Violations)
	require.Zero(t, report.Undecided)
	require.Zero(t, report.ReferenceMismatches)
	require.Greater(t, report.Submitted, 150)
	require.Positive(t, report.SemanticCommits)
	require.Positive(t, report.Refused["content_conflict"])
	require.Positive(t, report.Reads.Found)
	require.Equal(t, report.Submitted, report.Checked.FeedDecisions)
	require.Equal(t, report.Submitted, report.Checked.FinalReads)
	require.Positive(t, report.Checked.AuditBundles)
	require.Len(t, report.Recoveries, 4)
	require.NotNil(t, report.Recoveries[3].ResumeTime)
	require.Positive(t, *report.ConsensusBytesPerClaim)
	require.Positive(t, *report.RationaleBytesPerClaim)
	remaining, err := os.ReadDir(dataDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestBenchChecksEvidenceThroughTheGateway(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	scenarioPath := extendSmallScenario(t, "adversaries: [{replicas: [2], behavior: invalid}]\n")
	report := parseReport(t, requireProcessSuccess(t, "bench", scenarioPath, "--json", "--via", "http", "--rate", "30", "--duration", "2s", "--seed", "5",
		"--https-models="+strconv.FormatBool(runtime.GOOS == "linux")))
	require.Equal(t, []int{2}, report.Excluded)
	require.Equal(t, 1, report.Checked.Evidence)
	require.Positive(t, report.SemanticCommits)
	require.Zero(t, report.ReferenceMismatches, "the nodes and the report must use the same seed")
}

func TestBenchDrivesARunningClusterAndFailsOnAViolation(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	local := newLocalCluster(t)
	local.scenarioPath = extendSmallScenario(t, "adversaries: [{replicas: [2], behavior: invalid}]\n")
	local.startUp()
	arguments := []string{"--cluster", local.directory, "--json", "--rate", "30", "--duration", "1s"}
	require.Positive(t, parseReport(t, requireProcessSuccess(t, append([]string{"bench", local.scenarioPath}, arguments...)...)).SemanticCommits)

	// This scenario names no adversary, so the exclusion is that of an honest replica.
	stdout, stderr, exitCode := runProcess(t, append([]string{"bench", smallScenarioPath}, arguments...)...)
	require.Equal(t, 1, exitCode, stderr)
	violations := parseReport(t, stdout).Violations
	require.Len(t, violations, 1)
	require.Equal(t, "honest_replica_excluded", violations[0].Kind)

	requireProcessFailure(t, "with --cluster", "bench", extendSmallScenario(t, "events: [{at: 1s, kill: [0]}]\n"), "--cluster", local.directory)
}
