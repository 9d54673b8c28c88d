package main

import (
	"context"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// narrativeDissenter denies the claims whose narrative lists its replica, and approves $7 on the others.
type narrativeDissenter struct {
	model.Model
	replica int
}

func (m narrativeDissenter) Ask(_ context.Context, call model.Call) (model.Reply, error) {
	text := `{"rationale":"Scripted.","verdict":"approve","payout":7,"reason_codes":["COVERED_LOSS"]}`
	if slices.Contains(strings.Fields(call.Claim.Narrative), strconv.Itoa(m.replica)) {
		text = `{"rationale":"Scripted.","verdict":"deny","payout":0,"reason_codes":["EXCLUDED_PERIL"]}`
	}
	return model.Reply{Text: []byte(text), PromptVersion: "v1"}, nil
}

func TestWaitingClaimsWaiversAndRetry(t *testing.T) {
	selection.SkipUnlessSelected(t)
	running := testcluster.Start(t, testcluster.Options{NodeCount: 13, IsReal: true, ConfigureNode: func(index int, options *node.Options) {
		options.Model = narrativeDissenter{options.Model, index}
	}})
	t.Setenv("QUORATE_GATEWAY", running.GatewayURL)
	t.Setenv("QUORATE_TOKEN", running.Token)
	adminDirectory, proposalPath := deployment.GetAdminDirectory(running.Directory), filepath.Join(t.TempDir(), "proposal.json")
	requireOutput := func(input, commandLine string, paths ...string) string {
		t.Helper()
		output, err := executeCommandLine(t, input, append(strings.Fields(commandLine), paths...)...)
		require.NoError(t, err, commandLine)
		return output
	}
	submitClaim := func(claimID, dissenters string) string {
		subject := testcluster.NewClaim(0)
		subject.ID, subject.Narrative = claimID, "Dissenters: "+dissenters
		return requireOutput(string(subject.Encode()), "submit - --csv")
	}
	stoppedReplicas := []int{1, 5, 8, 11}
	for _, replica := range stoppedReplicas {
		running.StopNode(replica)
	}
	require.Contains(t, submitClaim("WAIVED", ""), "approve,,COVERED_LOSS,,,false,awaiting_ballots,700,")
	require.Contains(t, submitClaim("ABORTED", "2"), "abort,")
	require.Regexp(t, `WAIVED .* \$7.00 +1,5,8,11\n$`, requireOutput("", "waiting"))
	require.Contains(t, requireOutput("", "get WAIVED"), "it is not owed yet, and needs no person")
	require.Regexp(t, `(?s)waiting +1 claim \(\$7.00\).*add-waiver DIR/admin --committee 0 --replica 1,5,8,11\n`, requireOutput("", "status"))
	require.NotContains(t, requireOutput("", "queue")+requireOutput("", "payments"), "WAIVED")

	requireOutput("", "admin add-waiver --replica 1,5,8", adminDirectory, "--proposal", proposalPath)
	require.Equal(t, 3, strings.Count(requireOutput("", "admin apply", adminDirectory, proposalPath), "add_waiver is certified"))
	require.Regexp(t, `(?s)decision 1 takes effect.*1 \(waiver\), 5 \(waiver\), 8 \(waiver\)`, requireOutput("", "get WAIVED --wait 1m"))
	require.Contains(t, submitClaim("WAIVED", ""), "approve,700,COVERED_LOSS,,,false,,,")
	require.Regexp(t, `WAIVED .* finalization +\$7.00`, requireOutput("", "payments"))
	requireOutput("", "admin remove-waiver --replica 1,5,8", adminDirectory)

	submitClaim("DISPUTED", "1 5")
	for _, replica := range stoppedReplicas {
		running.StartNode(replica)
	}
	require.Contains(t, requireOutput("", "get DISPUTED --wait 1m"), "decision 1 needs a person")
	require.Regexp(t, `DISPUTED .* late_dissent .* replica 1 denies; replica 5 denies`, requireOutput("", "queue"))
	require.Eventually(t, func() bool { return strings.Contains(requireOutput("", "status"), "4 of 4 remaining") }, time.Minute, 100*time.Millisecond)
	require.Regexp(t, `ABORTED +submitted attempt 2\n$`, requireOutput("", "retry"))
	require.Eventually(t, func() bool { return strings.Contains(requireOutput("", "payments"), "ABORTED") }, time.Minute, 100*time.Millisecond)
	require.NotContains(t, requireOutput("", "payments"), "DISPUTED")
	_, err := executeCommandLine(t, "", "admin", "set-retention", adminDirectory, time.Now().Format(time.RFC3339Nano))
	require.ErrorContains(t, err, "claim DISPUTED is older than the horizon")
}
