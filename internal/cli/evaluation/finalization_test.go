package evaluation

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// newWaitingLine returns a commit of the answer a that awaits ballots. A replica after the "|" votes late, or with a
// dot never. finalized, unless it is nil, follows an hour later.
func newWaitingLine(claimID, ballots string, finalized *record.Finalization) verify.ExportLine {
	line := newDecisionLine(claimID, 'a', ballots)
	audit, decided := line.Audit, &line.Audit.Result.Decision
	decided.RulesVersion, decided.Hold, decided.Ballots = 5, claim.AwaitingBallots, &claim.Ballots{}
	clear(audit.Inputs.Awaited)
	votes := audit.Votes
	audit.Votes = nil
	for _, vote := range votes {
		if vote.Answer.Verdict != "" {
			audit.Votes = append(audit.Votes, vote)
		}
	}
	if finalized != nil {
		finalized.Verdict, finalized.PayoutCents, finalized.ReasonCodes = decided.Verdict, decided.PayoutCents, decided.ReasonCodes
		audit.Result.Finalization = &verify.Event{Record: record.Entry{Finalization: finalized, Time: decided.Time.Add(time.Hour)}}
	}
	line.Record = record.Encode(record.Entry{Decision: decided})
	return line
}

func listOpenCommitLines() []verify.ExportLine {
	waiveLastFour := func(cause claim.WaiverCause) (waivers []claim.Waiver) {
		for replica := 9; replica < 13; replica++ {
			waivers = append(waivers, claim.Waiver{Replica: replica, Cause: cause})
		}
		return waivers
	}
	waivedAtOnce := newWaitingLine("waived-at-once", "aaaaaaaaa|....", nil)
	decided := &waivedAtOnce.Audit.Result.Decision
	decided.Hold, decided.Ballots, decided.Waived = "", nil, waiveLastFour(claim.WaivedByAdmin)
	successor := newWaitingLine("waiting~1", "aaaaaaaaaaaaa", nil)
	successor.Audit.History.Original = successor.Audit.Claim.GetSummary()
	return []verify.ExportLine{
		newWaitingLine("waiting", "aaaaaaaaa|..a.", nil), successor, waivedAtOnce,
		newWaitingLine("confirmed", "aaaaaaaaa|aall", &record.Finalization{LateVoters: []int{9}}),
		newWaitingLine("disputed", "aaaaaaaaa|dd..", &record.Finalization{LateVoters: []int{9, 10}, Hold: claim.LateDissent}),
		newWaitingLine("waived", "aaaaaaaaa|dd..", &record.Finalization{Waived: waiveLastFour(claim.WaivedByAdmin)}),
		newWaitingLine("timed-out", "aaaaaaaaa|....", &record.Finalization{Waived: waiveLastFour(claim.WaivedByTimeout)}),
	}
}

func TestReplayPolicyFinalizesOpenCommits(t *testing.T) {
	listChanges := func(replacement string) (changes []string) {
		candidate, err := checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(`"tiers":[]`), []byte(replacement), 1))
		require.NoError(t, err)
		report, err := ReplayPolicy(candidate, encodeExport(t, listOpenCommitLines()...))
		require.NoError(t, err)
		for _, change := range report.Changes {
			changes = append(changes, strings.TrimSpace(fmt.Sprintln(change.ClaimID, change.Candidate.Outcome, change.Candidate.Hold)))
		}
		return changes
	}
	require.Empty(t, listChanges(`"tiers":[]`))
	require.Empty(t, listChanges(`"tiers":[],"release_timeout_ms":7200000`))
	require.Equal(t, []string{"timed-out semantic_commit awaiting_ballots"}, listChanges(`"tiers":[],"release_timeout_ms":"never"`))
	require.Equal(t, []string{"disputed semantic_commit"}, listChanges(`"tiers":[],"release_timeout_ms":600000`))
	require.Equal(t, []string{
		"waiting verdict_commit awaiting_ballots", "waived-at-once verdict_commit", "disputed verdict_commit late_dissent", "waived verdict_commit", "timed-out verdict_commit missing_ballots",
	}, listChanges(`"tiers":[{"above_cents":200000,"supporters":11}]`), "late votes complete the tier of the confirmed claim, and a waiver completes none")
}

func TestOnlyCommitsInEffectAreGroundTruth(t *testing.T) {
	lines := listOpenCommitLines()
	report, err := EvaluateModels(t.Context(), encodeExport(t, lines...), ModelOptions{})
	require.NoError(t, err)
	require.Equal(t, []int{4, 0, 3}, []int{report.ClaimCount, report.ResolvedCount, report.UnresolvedCount})

	for _, entry := range []record.Entry{
		{Finalization: &record.Finalization{ClaimID: "disputed", Sequence: 2, DecisionSequence: 1, Verdict: claim.Approve}},
		{Resolution: &record.Resolution{ClaimID: "disputed", Sequence: 3, Verdict: claim.Deny, ReasonCodes: answers['d'].ReasonCodes, Terms: newClaim("disputed").GetSummary()}},
	} {
		lines = append(lines, verify.ExportLine{Record: record.Encode(entry)})
	}
	report, err = EvaluateModels(t.Context(), encodeExport(t, lines...), ModelOptions{})
	require.NoError(t, err)
	require.Equal(t, []int{5, 1, 2}, []int{report.ClaimCount, report.ResolvedCount, report.UnresolvedCount})
}
