package evaluation

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// newRetryLines returns an expired attempt with abortBallots, and a unanimous retry. Unless finalized is nil,
// the retry has waited an hour for the ballots of owedReplicas on the first attempt.
func newRetryLines(claimID, abortBallots string, finalized *record.Finalization, owedReplicas ...int) []verify.ExportLine {
	lines := []verify.ExportLine{newWaitingLine(claimID, abortBallots, nil), newWaitingLine(claimID, "aaaaaaaaaaaaa", finalized)}
	aborted, retried := &lines[0].Audit.Result.Decision, &lines[1].Audit.Result.Decision
	aborted.Outcome, aborted.AbortReason, aborted.Hold = claim.Abort, claim.Expired, ""
	aborted.Verdict, aborted.PayoutCents, aborted.ReasonCodes, lines[0].Audit.Inputs.Expired = claim.NoVerdict, nil, nil, true
	retried.Attempt, retried.Sequence, lines[1].Audit.Claim.Attempt, retried.Ballots.MissingEarlier = 2, 2, 2, owedReplicas
	if finalized == nil {
		retried.Hold, retried.Ballots = "", nil
	} else {
		finalized.RulesVersion = claim.AllBallotsRulesVersion
	}
	for index, decided := range []*claim.Decision{aborted, retried} {
		decided.RulesVersion = claim.AllBallotsRulesVersion
		lines[index].Record = record.Encode(record.Entry{Decision: decided})
	}
	return lines
}

func TestReplayPolicyJudgesARetryByTheLateBallotsOfItsAborts(t *testing.T) {
	listChanges := func(replacement string, lines []verify.ExportLine) (changes []string) {
		candidate, err := checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(`"tiers":[]`), []byte(replacement), 1))
		require.NoError(t, err)
		report, err := ReplayPolicy(candidate, encodeExport(t, lines...))
		require.NoError(t, err)
		for _, change := range report.Changes {
			changes = append(changes, strings.TrimSpace(fmt.Sprintln(change.ClaimID, change.Attempt, change.Candidate.Outcome, change.Candidate.Hold)))
		}
		return changes
	}
	const unchanged, shorterTimeout, tier = `"tiers":[]`, `"tiers":[],"release_timeout_ms":600000`, `"tiers":[{"above_cents":200000,"supporters":13}]`
	disputed := newRetryLines("disputed", "aaaaa|aaaaddaa", &record.Finalization{Hold: claim.EarlierDissent}, 9, 10, 11, 12)
	confirmed := newRetryLines("confirmed", "aaaaa|aaaaaaaa", &record.Finalization{}, 9, 10, 11, 12)
	opposed := newRetryLines("opposed", "aaaaa|aaaaaaad", nil)
	for _, lines := range [][]verify.ExportLine{disputed, confirmed, opposed} {
		require.Empty(t, listChanges(unchanged, lines))
		require.Empty(t, listChanges(unchanged, lines[1:]), "the export lacks the abort")
	}
	require.Equal(t, []string{"disputed 2 semantic_commit"}, listChanges(shorterTimeout, disputed))
	require.Empty(t, listChanges(shorterTimeout, confirmed))
	require.Equal(t, []string{"opposed 2 semantic_commit earlier_dissent"}, listChanges(tier, opposed))
	require.Empty(t, listChanges(tier, confirmed))

	knownDispute := newRetryLines("known", "aaaaa|aaaaddaa", &record.Finalization{Hold: claim.EarlierDissent}, 11, 12)
	require.Empty(t, listChanges(shorterTimeout, knownDispute), "both denials precede the retry")
}
