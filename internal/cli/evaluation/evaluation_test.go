package evaluation

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// answers defines the letters in the ballots of a test.
var answers = map[rune]verify.Answer{
	'a': {Verdict: "approve", PayoutCents: 400_000, ReasonCodes: []string{"COVERED_LOSS"}},
	'l': {Verdict: "approve", PayoutCents: 100_000, ReasonCodes: []string{"COVERED_LOSS"}},
	'd': {Verdict: "deny", ReasonCodes: []string{"SUSPECTED_FRAUD"}},
	'x': {Verdict: "abstain", FailedRule: "earlier_rule"},
}

func newClaim(claimID string) *claim.Claim {
	return &claim.Claim{Narrative: "Hail.", Terms: claim.Terms{
		ID: claimID, Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 482_500,
		Coverage: claim.Coverage{Type: "auto", LimitCents: 2_500_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
	}}
}

// newDecisionLine returns a semantic commit of the answer committed, or an abort if that is 0. ballots
// has one letter for each replica. The votes after a "|" were awaited and late.
func newDecisionLine(claimID string, committed rune, ballots string) verify.ExportLine {
	policy := checker.GetDefaultPolicy()
	decided := claim.Decision{ClaimID: claimID, Attempt: 1, Sequence: 1, PolicyDigest: policy.GetDigest(), Outcome: claim.Abort, AbortReason: claim.SplitVerdict}
	if committed != 0 {
		form := getVoteForm(&verify.AuditVote{Answer: answers[committed]})
		decided.Outcome, decided.AbortReason = claim.SemanticCommit, ""
		decided.Verdict, decided.PayoutCents, decided.ReasonCodes = form.Verdict, &form.PayoutCents, form.ReasonCodes
	}
	audit := &verify.AuditBundle{Claim: newClaim(claimID), Policy: policy.GetDocument(), Result: verify.Result{Decision: decided}}
	counted, late, _ := strings.Cut(ballots, "|")
	for replica, letter := range counted + late {
		audit.Votes = append(audit.Votes, verify.AuditVote{Replica: replica, Late: replica >= len(counted), Answer: answers[letter]})
		audit.Inputs.Standings, audit.Inputs.Awaited = append(audit.Inputs.Standings, record.Active), append(audit.Inputs.Awaited, replica >= len(counted))
	}
	return verify.ExportLine{Record: record.Encode(record.Entry{Decision: &decided}), Audit: audit}
}

func newDenialLine(claimID string) verify.ExportLine {
	return verify.ExportLine{Record: record.Encode(record.Entry{Resolution: &record.Resolution{
		ClaimID: claimID, Sequence: 2, Verdict: claim.Deny, ReasonCodes: answers['d'].ReasonCodes, Terms: newClaim(claimID).GetSummary(),
	}})}
}

func encodeExport(t *testing.T, lines ...verify.ExportLine) *bytes.Reader {
	start := []verify.ExportLine{{Export: &verify.ExportHeader{Version: verify.ExportVersion}}, {Start: &verify.ExportStart{Families: strings.Split("pppqqqqrrrsss", "")}}}
	var encoded bytes.Buffer
	for _, line := range append(append(start, lines...), verify.ExportLine{End: &verify.ExportEnd{}}) {
		require.NoError(t, json.MarshalWrite(&encoded, line))
	}
	return bytes.NewReader(encoded.Bytes())
}

func TestReplayPolicy(t *testing.T) {
	replay := func(substring, replacement string) (*PolicyReport, []string) {
		candidate, err := checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(substring), []byte(replacement), 1))
		require.NoError(t, err)
		dropped := newDecisionLine("dropped", 0, "")
		dropped.Audit = nil
		report, err := ReplayPolicy(candidate, encodeExport(t, dropped,
			newDecisionLine("unanimous", 'a', "aaaaaaaaaa|aaa"), newDecisionLine("narrow", 'a', "aaaaaaaaaa|lll"),
			newDecisionLine("low", 'l', "llllllllllllx"), newDecisionLine("split", 0, "adadadadadada")))
		require.NoError(t, err)
		var changes []string
		for _, change := range report.Changes {
			changes = append(changes, fmt.Sprint(change.ClaimID, " ", change.Candidate.Outcome, " ", change.FailedRules))
		}
		return report, changes
	}

	report, changes := replay("", "")
	require.Empty(t, changes)
	require.Equal(t, []int{4, 1, 1}, []int{report.DecisionCount, report.SkippedCount, report.UnknownVoteCount})

	_, changes = replay(`"tiers":[]`, `"tiers":[{"above_cents":200000,"supporters":12}]`)
	require.Equal(t, []string{"narrow verdict_commit []"}, changes, "the late votes complete the tier of the unanimous claim")

	report, changes = replay(`"rules":[`, `"rules":[{"name":"cap","expression":"payout_cents <= 200000"},`)
	require.Equal(t, []string{"unanimous abort [cap]", "narrow abort [cap]", "split abort [cap]"}, changes)
	require.Equal(t, map[string]*RuleFailures{"cap": {ClaimCount: 3, VoteCount: 30, FirstClaimID: "unanimous", FirstError: "rule cap is violated"}}, report.Failures)

	report, _ = replay(`"tiers":`, `"facts":[{"name":"currency","type":"string","required":true}],"tiers":`)
	require.Equal(t, map[string]int{"facts.currency": 4}, report.Refusals)

	_, err := ReplayPolicy(checker.GetDefaultPolicy(), encodeExport(t))
	require.ErrorIs(t, err, errNoClaims)
	_, err = ReplayPolicy(checker.GetDefaultPolicy(), encodeExport(t, newDecisionLine("long", 0, "aaaaaaaaaaaaaa")))
	require.ErrorContains(t, err, "malformed")
}

// approvingModel approves every claim after a second, except that its reply to "garbled" is not JSON.
type approvingModel struct{}

func (approvingModel) Ask(_ context.Context, call model.Call) (model.Reply, error) {
	time.Sleep(time.Second)
	text := `{"verdict":"approve","payout":4000,"reason_codes":["COVERED_LOSS"],"rationale":"Covered."}`
	if call.Claim.ID == "garbled" {
		text = "Yes."
	}
	return model.Reply{Text: []byte(text), PromptTokenCount: 100, CompletionTokenCount: 10}, nil
}

func TestResolutionsAreTheGroundTruthOfAnEvaluation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report, err := EvaluateModels(t.Context(), encodeExport(t,
			newDecisionLine("right", 'a', "aaaaaaaaaaaad"), newDecisionLine("garbled", 'a', "aaaaaaaaaaaaa"),
			newDecisionLine("unasked", 'd', "ddddddddddddd"), newDecisionLine("settled", 0, "aaaaaadlllddx"), newDecisionLine("overturned", 'a', "aaaaaaaaaaddd"),
			newDecisionLine("open", 0, "adadadadadada"),
			newDenialLine("settled"), newDenialLine("overturned~1"),
		), ModelOptions{Candidate: approvingModel{}, MaxClaimCount: 4, Concurrency: 2, Timeout: time.Minute})
		require.NoError(t, err)
		require.Equal(t, []int{5, 2, 1}, []int{report.ClaimCount, report.ResolvedCount, report.UnresolvedCount})
		require.Equal(t, &ErrorOverlap{ClaimCount: 5, OwnErrorCount: 2, OtherErrorCount: 2, BothWrongCount: 2, SameAnswerCount: 1}, report.Families["p"].Overlaps["r"])
		lastFamily := report.Families["s"]
		require.Equal(t, []int{14, 1, 0}, []int{lastFamily.AnswerCount, lastFamily.DivergentCount, lastFamily.SharedErrorCount})

		candidate := report.Candidate
		require.Equal(t, []int{4, 3, 2, 1}, []int{candidate.AskedCount, candidate.AnswerCount, candidate.DivergentCount, len(candidate.Abstentions)})
		require.Equal(t, []int{2, 1, 0}, []int{candidate.Overlaps["q"].SameAnswerCount, candidate.Overlaps["r"].SameAnswerCount, candidate.Overlaps["s"].BothWrongCount})
		require.Equal(t, []int{5, 500, 50}, []int{candidate.CallCount, candidate.PromptTokenCount, candidate.CompletionTokenCount})
		require.EqualValues(t, 1000, candidate.MedianLatencyMs)
	})
}

// newAmendmentLine returns the second decision of the history A, under rules with holds.
func newAmendmentLine(committed rune, ballots string, hold claim.Hold) verify.ExportLine {
	line := newDecisionLine("A~1", committed, ballots)
	line.Audit.History.Original = line.Audit.Claim.GetSummary()
	decided := &line.Audit.Result.Decision
	decided.Sequence, decided.RulesVersion, decided.Hold = 2, 3, hold
	line.Record = record.Encode(record.Entry{Decision: decided})
	return line
}

func TestReplayPolicyAppliesHolds(t *testing.T) {
	listChanges := func(amendment verify.ExportLine) []Change {
		report, err := ReplayPolicy(checker.GetDefaultPolicy(), encodeExport(t, newDecisionLine("A", 'a', "aaaaaaaaaaaaa"), amendment))
		require.NoError(t, err)
		return report.Changes
	}
	require.Empty(t, listChanges(newAmendmentLine('l', "lllllllllllll", claim.PayoutDecrease)))
	changes := listChanges(newAmendmentLine(0, "ddddddddddddd", ""))
	require.Len(t, changes, 1)
	require.Equal(t, claim.PayoutDecrease, changes[0].Candidate.Hold)
}

func TestCommitThatNeedsAPersonIsNoGroundTruth(t *testing.T) {
	unheld, held := newAmendmentLine('l', "lllllllllllll", "").Audit, newAmendmentLine('l', "lllllllllllll", claim.EarlierDissent).Audit
	dissent := record.Entry{LateDissent: &record.LateDissent{}}
	kept := record.Entry{Resolution: &record.Resolution{Action: record.KeepTotal, Verdict: claim.Deny, Terms: held.Claim.GetSummary()}}
	for index, test := range []struct {
		audit    *verify.AuditBundle
		truth    groundTruth
		expected claim.Verdict
	}{
		{unheld, nil, claim.Approve},
		{held, nil, claim.NoVerdict},
		{held, groundTruth{{"A", 2}: kept}, claim.NoVerdict},
		{unheld, groundTruth{{"A", 2}: dissent}, claim.NoVerdict},
		{unheld, groundTruth{{"A", 2}: dissent, {"A", 3}: kept}, claim.Approve},
	} {
		form, _ := test.truth.findAnswer(test.audit)
		require.Equal(t, test.expected, form.Verdict, "case %d", index)
	}
}

// The amendment was admitted before the original was decided, so its context has no total.
func TestUnchangedPolicyChangesNoHoldInAPartialHistory(t *testing.T) {
	report, err := ReplayPolicy(checker.GetDefaultPolicy(), encodeExport(t, newAmendmentLine('l', "lllllllllllll", claim.PayoutDecrease)))
	require.NoError(t, err)
	require.Empty(t, report.Changes)
}

func TestLastResolutionIsTheGroundTruth(t *testing.T) {
	audit := newDecisionLine("A", 'a', "aaaaaaaaaaaaa").Audit
	newOverturn := func(verdict claim.Verdict) record.Entry {
		return record.Entry{Resolution: &record.Resolution{Verdict: verdict, ReasonCodes: []string{"CODE"}, Terms: audit.Claim.GetSummary()}}
	}
	form, isResolution := groundTruth{{"A", 1}: newOverturn(claim.Deny), {"A", 2}: newOverturn(claim.Approve)}.findAnswer(audit)
	require.True(t, isResolution)
	require.Equal(t, claim.Approve, form.Verdict)
}

func TestEvaluationStopsAtAPromptThatCannotRender(t *testing.T) {
	directory := t.TempDir()
	settingsPath := filepath.Join(directory, "model.json")
	require.NoError(t, os.WriteFile(settingsPath, []byte(`{"version": 1, "base_url": "https://models.invalid/v1", "model": "m", "prompt_version": "v1", "prompt_file": "prompt", "max_retries": 0}`), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prompt"), []byte("{{.Rulez}}"), 0o600))
	candidate, err := model.OpenReloadable(settingsPath, false)
	require.NoError(t, err)
	options := ModelOptions{Candidate: candidate, MaxClaimCount: 1, Concurrency: 1, Timeout: time.Second}
	_, err = EvaluateModels(t.Context(), encodeExport(t, newDecisionLine("right", 'a', "aaaaaaaaaaaaa")), options)
	require.ErrorContains(t, err, "can't evaluate field Rulez")
}

func newReviewLine(claimID string, answer record.ReviewAnswer) verify.ExportLine {
	return verify.ExportLine{Record: record.Encode(record.Entry{Review: &record.Review{ClaimID: claimID, Attempt: 1, ReviewAnswer: answer}})}
}

func TestOnlyTheReviewsOfTheRandomSampleCount(t *testing.T) {
	var lines []verify.ExportLine
	for number := range 20 {
		lines = append(lines, newDecisionLine(fmt.Sprint("C", number), 'a', "aaaaaaaaaaaaa"))
	}
	sample, err := report.DrawSampleFromExport(encodeExport(t, lines...), report.SampleQuery{Limit: len(lines)})
	require.NoError(t, err)
	lines = append(lines, newReviewLine(sample.Claims[10].ClaimID, record.ReviewAnswer{Verdict: claim.Deny}))
	options := ModelOptions{UsesOnlyReviews: true}
	_, err = EvaluateModels(t.Context(), encodeExport(t, lines...), options)
	require.ErrorIs(t, err, errNoSampledReviews)

	for _, sampled := range sample.Claims[:3] {
		lines = append(lines, newReviewLine(sampled.ClaimID, record.ReviewAnswer{Verdict: claim.Approve, PayoutCents: 400_000}))
	}
	evaluated, err := EvaluateModels(t.Context(), encodeExport(t, lines...), options)
	require.NoError(t, err)
	require.Equal(t, []int{3, 1, 0}, []int{evaluated.ReviewedCount, evaluated.UnusedReviewCount, evaluated.Families["p"].SharedErrorCount})

	options.SamplePeriod.Since = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	_, err = EvaluateModels(t.Context(), encodeExport(t, lines...), options)
	require.ErrorIs(t, err, errNoSampledReviews)
}

func TestReviewIsTheReferenceOfItsCommit(t *testing.T) {
	lines := []verify.ExportLine{
		newDecisionLine("unreviewed", 'a', "aaaaaaaaaaaaa"), newDecisionLine("right", 'a', "aaaaaaaaaaaaa"), newDecisionLine("wrong", 'a', "aaaaaaaaaaddd"),
		newReviewLine("right", record.ReviewAnswer{Verdict: claim.Approve, PayoutCents: 400_000}), newReviewLine("wrong", record.ReviewAnswer{Verdict: claim.Deny}),
	}
	for usesOnlyReviews, expectedClaimCount := range map[bool]int{false: 3, true: 2} {
		report, err := EvaluateModels(t.Context(), encodeExport(t, lines...), ModelOptions{UsesOnlyReviews: usesOnlyReviews})
		require.NoError(t, err)
		require.Equal(t, []int{expectedClaimCount, 2, 0}, []int{report.ClaimCount, report.ReviewedCount, report.UnresolvedCount})
		require.Equal(t, []int{1, 0}, []int{report.Families["p"].SharedErrorCount, report.Families["s"].SharedErrorCount})
	}
	_, err := EvaluateModels(t.Context(), encodeExport(t, lines[:3]...), ModelOptions{UsesOnlyReviews: true})
	require.ErrorIs(t, err, errNoReviews)
}
