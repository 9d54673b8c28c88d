package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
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

func TestResultSaysWhyItIsNotPayable(t *testing.T) {
	var output strings.Builder
	require.NoError(t, WriteResult(&output, &verify.Result{Decision: claim.Decision{
		Outcome: claim.VerdictCommit, Verdict: claim.Approve, Explanation: &claim.Explanation{
			Obstacle: claim.MissedTier, Threshold: 9, LargestAgreement: 10, Approvals: 10, Denials: 1, Abstentions: 2,
			Tier:        &claim.TierRequirement{AboveCents: 5_000_000, Supporters: 11},
			DenialCodes: []claim.VoteCount{{Name: "EXCLUDED_PERIL", Count: 1}},
			FailedRules: []claim.RuleFailure{{Rule: "ratio", Error: "division\nby zero", Count: 2}},
		},
	}}))
	require.Regexp(t, `cause +a payout above \$50,000\.00 needs 11 supporters, and 10 replicas agreed\n`+
		`votes +10 approve, 1 deny, 2 abstain, 0 missing; a commit needs 9\n`+
		`denial codes +EXCLUDED_PERIL \(1\)\nfailed rule +ratio \(2\): division\\nby zero\n`, output.String())
}

func TestQueueNamesTheObstacleAndTheFailedRule(t *testing.T) {
	var item client.QueueItem
	item.Record.Decision = &claim.Decision{Outcome: claim.VerdictCommit, Explanation: &claim.Explanation{
		Threshold: 9, LargestAgreement: 7, Approvals: 11, Abstentions: 2, FailedRules: []claim.RuleFailure{{Rule: "cap", Count: 2}},
	}}
	var output strings.Builder
	require.NoError(t, NewQueueWriter(&output, false).WritePage([]client.QueueItem{item}))
	require.Regexp(t, `11 approve.*; only 7 replicas agreed on the payout.*; failed rule cap\n`, output.String())
}

// A finalization does not record whether the amounts differ, or are equal and miss a tier.
func TestQueueClaimsNoDisagreementAfterAFinalization(t *testing.T) {
	item := client.QueueItem{Cause: string(claim.VerdictCommit), SuggestedCents: new(int64(1_500_000))}
	item.Record.Finalization = &record.Finalization{Verdict: claim.Approve}
	require.Equal(t, "no amount has the supporters that the threshold and its payout tier require; suggested payout $15,000.00", describeQueueItem(&item))
}

func TestStatusNamesEachImpairedNode(t *testing.T) {
	var output strings.Builder
	require.NoError(t, WriteStatus(&output, &api.StatusResponse{
		Status: record.Status{Replicas: []record.ReplicaStatus{{Version: "v2.0.1"}}},
		Nodes: []client.NodeHealth{
			{Index: 0, Reachable: true, ModelAvailable: true},
			{Index: 1, Reachable: true, ModelAvailable: true, ShardRebuildProgress: new(float32(0.25))},
			{Index: 2, Reachable: true, Stalled: true, CertifiedSize: 7},
			{Index: 3, Reachable: true, ModelAvailable: true, LostSegments: 2, AtRiskSegments: 5},
		},
	}))
	require.Regexp(t, `gateway\nnode 1 .*25% done\)\nnode 2 +is stalled at 7 certified records; has a model that does not answer\n`, output.String())
	require.Regexp(t, `node 3 +finds 2 rationale segments lost, and 5 one disk from loss`, output.String())
	require.Contains(t, output.String(), "v2.0.1")
}

func TestListKeepsItsColumnWidthsOnALaterPage(t *testing.T) {
	var output strings.Builder
	writer := newListWriter(&output, false, "CLAIM\tSEQUENCE\tOWED\n", func(claimID *string) string { return *claimID + "\t3\t$1\n" })
	require.NoError(t, writer.WritePage([]string{"CLM-1000"}))
	require.NoError(t, writer.WritePage([]string{"CLM-1"}))
	require.Equal(t, "CLAIM     SEQUENCE  OWED\nCLM-1000  3         $1\nCLM-1     3         $1\n", output.String())
}

func TestDiagnosisOmitsTheReferralToItself(t *testing.T) {
	const cause = "the log lacks records; check the connections"
	require.Equal(t, cause, trimDiagnoseReferral(cause+"; if they work, ask `quorate admin diagnose` for the next step"))
	require.Equal(t, cause, trimDiagnoseReferral(cause))
}

func TestLearnerWithoutLagIsNotShownAsBehind(t *testing.T) {
	require.Equal(t, "joining", describeLearnerState(record.ReplicaStatus{Responsive: true, Learner: &record.LearnerStatus{}}))
	require.Equal(t, "3 records behind", describeLearnerState(record.ReplicaStatus{Responsive: true, Learner: &record.LearnerStatus{LagRecords: 3}}))
}
