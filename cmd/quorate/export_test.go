package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestExportProvesItsPeriodBeforeAndAfterRetention(t *testing.T) {
	running := testcluster.Start(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 }})
	t.Setenv("QUORATE_GATEWAY", running.GatewayURL)
	t.Setenv("QUORATE_TOKEN", running.Token)
	clusterClient := running.NewClient()
	runExport := func(arguments ...string) string {
		output, err := executeCommandLine(t, "", append([]string{"export"}, arguments...)...)
		require.NoError(t, err, arguments)
		return output
	}
	verifyExport := func(export string, arguments ...string) (string, error) {
		return executeCommandLine(t, export, append([]string{"verify", "-", "--complete", "--cluster", running.ClusterPath}, arguments...)...)
	}

	// Each element of results is the first record of committee 0 that has its time.
	var results []*verify.Result
	for index := 0; len(results) < 4; index++ {
		result, err := clusterClient.Decide(t.Context(), testcluster.NewClaim(index))
		require.NoError(t, err)
		require.NotZero(t, result.Decision.Time)
		if running.Config.FindCommittee(result.Decision.ClaimID) == 0 && (results == nil || result.Decision.Time.After(results[len(results)-1].Decision.Time)) {
			results = append(results, result)
		}
	}
	amendment := testcluster.NewClaim(0)
	amendment.ID += "~fraud"
	request := record.ResolutionRequest{ClaimID: amendment.ID, ExpectedSequence: 1, Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}, Note: "<é\u2028\"\x01>"}
	request.AllowDecrease = true
	_, err := clusterClient.Resolve(t.Context(), request, amendment)
	require.NoError(t, err)
	for _, claimID := range []string{testcluster.NewClaim(0).ID, results[3].Decision.ClaimID} {
		// A linearizable read makes the gateway learn of the newest records.
		_, err = executeCommandLine(t, "", "get", claimID, "--history")
		require.NoError(t, err)
	}

	full := runExport("--claims")
	description, err := verifyExport(full)
	require.NoError(t, err)
	require.Contains(t, description, "decisions recomputed from their votes")
	require.Contains(t, full, `"claim":{"claim_id":"`+amendment.ID)
	require.NotContains(t, full, `"rationale":`)

	since, until := results[2].Decision.Time.Format(time.RFC3339Nano), results[3].Decision.Time.Format(time.RFC3339Nano)
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	require.NoError(t, os.WriteFile(checkpointPath, []byte(results[0].Certificate.Checkpoint), 0o600))
	period := runExport("--since", since, "--until", until, "--extends", checkpointPath)
	description, err = verifyExport(period, "--extends", checkpointPath)
	require.NoError(t, err)
	require.Regexp(t, "from "+since+" until "+until+".*extends the checkpoint", description)
	for _, saved := range []string{results[0].Certificate.Checkpoint + "\n", strings.ReplaceAll(results[0].Certificate.Checkpoint, "\n", "\r\n")} {
		require.NoError(t, os.WriteFile(checkpointPath, []byte(saved), 0o600))
		_, err = verifyExport(period, "--extends", checkpointPath)
		require.NoError(t, err, "the line endings of a checkpoint file are not significant")
	}
	lines := slices.Collect(strings.Lines(period))
	require.Contains(t, lines[2], string(results[2].Certificate.Record))
	_, err = verifyExport(strings.Join(slices.Delete(lines, 2, 3), ""))
	require.ErrorContains(t, err, "is missing")

	admin, err := deployment.LoadAdmin(filepath.Join(running.Directory, "admin"))
	require.NoError(t, err)
	adminClient, err := client.New(admin.Cluster, admin.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	require.Eventually(t, func() bool {
		event, err := adminClient.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: results[3].Decision.ClaimID})
		return err == nil && event.Record.Admin.Applied
	}, time.Minute, 100*time.Millisecond)
	_, err = executeCommandLine(t, "", "get", results[3].Decision.ClaimID, "--history")
	require.NoError(t, err)
	description, err = verifyExport(runExport("--claims"))
	require.NoError(t, err)
	require.Contains(t, description, "; 1 claims are absent after a certified erasure")
	require.NotContains(t, description, "retention")

	_, err = adminClient.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionSetRetention, Horizon: results[1].Decision.Time})
	require.NoError(t, err)
	// A node that has not executed the command yet can still serve the audit.
	require.Eventually(t, func() bool { full = runExport("--claims"); return strings.Count(full, `"dropped":true`) > 1 }, time.Minute, 10*time.Millisecond)
	description, err = verifyExport(full)
	require.NoError(t, err)
	require.Contains(t, description, "claims are absent, and that retention")
}
