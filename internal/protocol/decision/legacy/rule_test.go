package legacy_test

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

var defaultFamilies = []int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}

var testFacts = claim.Facts{Terms: claim.Terms{
	ID: "CLM-1", Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 250_000,
	Coverage: claim.Coverage{Type: "auto", LimitCents: 2_500_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
}}

func newApproval(payoutCents int64, extraCodes ...string) claim.Form {
	return claim.Form{Verdict: claim.Approve, PayoutCents: payoutCents, ReasonCodes: append([]string{"COVERED_LOSS"}, extraCodes...)}
}

func newDenial(code string) claim.Form {
	return claim.Form{Verdict: claim.Deny, ReasonCodes: []string{code}}
}

func newTieredPolicy(t *testing.T, aboveCents int64, supporterCount int) *checker.Policy {
	tiers := fmt.Appendf(nil, `"tiers":[{"above_cents":%d,"supporters":%d}]`, aboveCents, supporterCount)
	policy, err := checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(`"tiers":[]`), tiers, 1))
	require.NoError(t, err)
	require.Len(t, policy.GetTiers(), 1)
	return policy
}

// parseBallots reads the notation that testdata/rule.txt describes.
func parseBallots(t testing.TB, text string) []decision.Ballot {
	var ballots []decision.Ballot
	for field := range strings.FieldsSeq(text) {
		var ballot decision.Ballot
		answer, replicaStatus, hasStatus := strings.Cut(field, ":")
		if hasStatus {
			require.NoError(t, ballot.Status.UnmarshalText([]byte(replicaStatus)))
		}
		switch answer {
		case "awaited":
			ballot.Awaited = true
		case "silent":
		case "abstain":
			ballot.Cast = true
		case "deny":
			ballot.Cast, ballot.Form = true, newDenial("SUSPECTED_FRAUD")
		default:
			parts := strings.Split(answer, "+")
			payoutCents, err := strconv.ParseInt(parts[0], 10, 64)
			require.NoError(t, err)
			ballot.Cast, ballot.Form = true, newApproval(payoutCents, parts[1:]...)
		}
		ballots = append(ballots, ballot)
	}
	require.Len(t, ballots, len(defaultFamilies))
	return ballots
}

func TestRuleTranscripts(t *testing.T) {
	rule := newRule(t, defaultFamilies, 4)
	datadriven.RunTest(t, "testdata/rule.txt", func(t *testing.T, data *datadriven.TestData) string {
		input := decision.Input{Ballots: parseBallots(t, data.Input), Expired: data.HasArg("expired")}
		data.MaybeScanArgs(t, "margin", (*uint64)(&input.SupportMargin))
		policy := checker.GetDefaultPolicy()
		var aboveCents, supporterCount int
		if data.MaybeScanArgs(t, "tier", &aboveCents, &supporterCount) {
			policy = newTieredPolicy(t, int64(aboveCents), supporterCount)
		}
		result, certain := rule.Evaluate(input, policy, &testFacts)
		switch {
		case !certain:
			return "uncertain"
		case result.Outcome == claim.Abort:
			return fmt.Sprintln(result.Outcome, result.AbortReason)
		default:
			return fmt.Sprintln(result.Outcome, result.Form.Verdict, result.Form.PayoutCents, result.Supporters)
		}
	})
}

func TestUncertainEvaluationDoesNotAllocate(t *testing.T) {
	rule, policy := newRule(t, defaultFamilies, 4), checker.GetDefaultPolicy()
	input := decision.Input{Ballots: parseBallots(t, strings.Repeat("9000 ", 9)+strings.Repeat("awaited ", 4))}
	require.Zero(t, testing.AllocsPerRun(10, func() {
		if _, certain := rule.Evaluate(input, policy, &testFacts); certain {
			t.Error("expected an uncertain outcome")
		}
	}))
}

// BenchmarkTally measures all evaluations of one claim, up to its decision.
func BenchmarkTally(b *testing.B) {
	rule, policy := newRule(b, defaultFamilies, 4), checker.GetDefaultPolicy()
	votes := parseBallots(b, "9000 9010 8990 9020 9001 8995 deny 9003 9004 8985 9000 9030 9002")
	input := decision.Input{Ballots: make([]decision.Ballot, len(votes))}
	for b.Loop() {
		for replica := range votes {
			input.Ballots[replica] = decision.Ballot{Awaited: true}
		}
		for replica, vote := range votes {
			input.Ballots[replica] = vote
			if _, certain := rule.Evaluate(input, policy, &testFacts); certain {
				break
			}
		}
	}
}

// Each window of nine has two rivals, which are within the tolerance of its median.
func TestOnlyRulesVersion4ExemptsRivalsThatAgreeWithThePayout(t *testing.T) {
	ballots := parseBallots(t, "98500 101500 100000 100000 98500 101500 100000 100000 100000 100000 100000 abstain abstain")
	for rulesVersion, expected := range map[uint32]claim.Outcome{0: claim.VerdictCommit, 2: claim.VerdictCommit, 3: claim.VerdictCommit, 4: claim.SemanticCommit} {
		result, _ := newRule(t, defaultFamilies, rulesVersion).Evaluate(decision.Input{Ballots: ballots}, checker.GetDefaultPolicy(), &testFacts)
		require.Equal(t, expected, result.Outcome, "rules version %d", rulesVersion)
	}
}

func TestExplanationListsNoDissentThatAgreesWithTheLeadingAnswer(t *testing.T) {
	rule, policy := newRule(t, defaultFamilies, 4), checker.GetDefaultPolicy()
	input := decision.Input{Ballots: parseBallots(t, "98500 101500 50000 100000 98500 101500 50000 100000 100000 100000 100000 100000 100000")}
	result, _ := rule.Evaluate(input, policy, &testFacts)
	require.Equal(t, claim.VerdictCommit, result.Outcome)
	expected := []claim.Dissent{{Replica: 2, Answer: newApproval(50_000)}, {Replica: 6, Answer: newApproval(50_000)}}
	require.Equal(t, expected, rule.Explain(input, result, policy).Dissents)
}
