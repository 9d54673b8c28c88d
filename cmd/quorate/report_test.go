package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestReportAndReviewCommands(t *testing.T) {
	running := testcluster.Start(t, testcluster.Options{})
	t.Setenv("QUORATE_GATEWAY", running.GatewayURL)
	t.Setenv("QUORATE_TOKEN", running.Token)
	runCommand := func(commandLine string) string {
		output, err := executeCommandLine(t, "", strings.Fields(commandLine)...)
		require.NoError(t, err, commandLine)
		return output
	}
	subject := testcluster.NewClaim(0)
	subject.Narrative = "\x1b[2J\"Hail\"\nsecond line"
	_, err := executeCommandLine(t, string(subject.Encode()), "submit", "-")
	require.NoError(t, err)

	require.Regexp(t, subject.ID+` +semantic_commit`, runCommand("claims --min-claimed $0.01 --outcome "+string(claim.SemanticCommit)))
	require.NotContains(t, runCommand("claims --max-claimed 0"), subject.ID)
	require.Len(t, strings.Split(runCommand("claims --csv --limit 5"), "\r\n"), 3)
	require.Regexp(t, `\n\d{4}-\d\d +1 `, runCommand("report payments --by month --time-zone Europe/Paris"))
	require.Regexp(t, `(?s)admitted.*ballot of replica.*The decision waited for.*took effect at once.*not certified.*total +[1-9]`, runCommand("explain "+subject.ID))

	require.Regexp(t, `narrative +\\x1b\[2J"Hail"\n +second line\n`, runCommand("review show "+subject.ID))
	require.Contains(t, runCommand("review add "+subject.ID+" --verdict approve --payout-cents 1"), "differs from the commit")
	require.Regexp(t, `all +\(commits\) +1 +1 +0 +1 +100.00% \(100.00% to 100.00%\)`, runCommand("report errors"))

	exportPath := writeTemporaryFile(t, runCommand("export --claims"))
	require.Contains(t, runCommand("verify --complete --cluster "+running.ClusterPath+" "+exportPath), "complete export")
	sample := runCommand("review sample")
	require.Regexp(t, subject.ID+` +0\.\d{9} +true`, sample)
	require.Equal(t, sample, runCommand("review sample --export "+exportPath))
	require.Contains(t, runCommand("model eval --reviews-only --against "+exportPath), "a review for 1 ")
}
