package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestOnlyASemanticCommitShowsAnAmount(t *testing.T) {
	for expected, decision := range map[string]claim.Decision{
		`payout +\$1,234,567\.05\n`:  {Outcome: claim.SemanticCommit, Verdict: claim.Approve, PayoutCents: new(int64(123_456_705))},
		`payout +none authorized`:    {Outcome: claim.VerdictCommit, Verdict: claim.Approve},
		`abort\nabort reason +expir`: {Outcome: claim.Abort, AbortReason: claim.Expired},
	} {
		var output strings.Builder
		require.NoError(t, WriteResult(&output, &verify.Result{Decision: decision}))
		require.Regexp(t, expected, output.String())
	}
}

func TestPromptVersionCannotControlTheTerminal(t *testing.T) {
	const version = "v1\x1b[2J\n0\ta"
	var output strings.Builder
	require.NoError(t, WriteStatus(&output, &api.StatusResponse{Status: record.Status{
		Replicas: []record.ReplicaStatus{{PromptVersion: version}},
		Families: []record.FamilyStatus{{PromptVersions: []string{version}}},
	}}))
	require.Equal(t, 2, strings.Count(output.String(), `v1\x1b[2J\n0\ta`))
}
