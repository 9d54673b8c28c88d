package verify

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
)

// newWaitingAudit returns the bundle of a commit that awaits ballots. ballots has one letter for each replica: a, l and e
// approve the right, a low and an excessive amount, d denies, and a dot is silent. An upper-case vote is late.
func (f *fixture) newWaitingAudit(ballots string) *AuditBundle {
	bundle := &AuditBundle{Version: AuditVersion, Claim: exampleClaim, Policy: policy.GetDocument()}
	input := decision.Input{Ballots: make([]decision.Ballot, 13)}
	digests := make([]decision.BallotDigests, 13)
	for replica, letter := range ballots {
		if letter == '.' {
			continue
		}
		vote := newApproval(map[rune]int64{'a': 432500, 'l': 100000, 'e': 9000000}[unicode.ToLower(letter)])
		if unicode.ToLower(letter) == 'd' {
			vote.Verdict, vote.ReasonCodes = uint32(claim.Deny), []string{"SUSPECTED_FRAUD"}
		}
		if vote.RulesVersion, vote.Ordinal = 5, decision.FirstOrdinal; unicode.IsUpper(letter) {
			vote.Ordinal = decision.LateOrdinal
		}
		auditVote, err := evidence.NewAuditVote(f.signVote(block.Draft{Author: replica, Round: 9}, vote), unicode.IsUpper(letter))
		require.NoError(f.t, err)
		if bundle.Votes = append(bundle.Votes, auditVote); !auditVote.Late {
			input.Ballots[replica], digests[replica].First = decision.Ballot{Cast: true, Form: decision.ParseForm(vote)}, sha256.Sum256(auditVote.Proof.Item)
		}
	}
	rule, err := decision.NewRule(f.membership.GetFamilyIndexes())
	require.NoError(f.t, err)
	result, _ := rule.Evaluate(input, policy, &exampleFacts)
	decided := claim.Decision{
		Kind: record.KindDecision, ClaimID: "CLM-1", Attempt: 1, Sequence: 1, Outcome: result.Outcome, Verdict: result.Form.Verdict,
		ReasonCodes: result.Form.ReasonCodes, Supporters: result.Supporters, Hold: claim.AwaitingBallots, RulesVersion: 5,
		Explanation: rule.Explain(input, result, policy), SuggestedCents: decision.ComputeSuggestedCents(input, result.Outcome, result.Form.Verdict),
		ClaimDigest: exampleFacts.ComputeDigest(), VotesDigest: decision.ComputeVotesDigest(input, digests), PolicyDigest: policy.GetDigest(),
	}
	if result.Outcome == claim.SemanticCommit {
		decided.PayoutCents = &result.Form.PayoutCents
	}
	decided.Ballots = decision.ExtractOpenBallots(input, rule.ReviewCommit(&decided, input, policy))
	decided.Ballots.Subject, decided.Ballots.ReleaseDeadlineMilliseconds = exampleFacts.ComputeSubject(policy.GetDigest()), policy.GetReleaseTimeout().Milliseconds()
	bundle.Inputs, bundle.Result = evidence.NewAuditInputs(input), f.newResult(decided, 9)
	return bundle
}

// addFinalization certifies a finalization that pays 432,500 cents and counts every late vote, after edit has changed it.
func (f *fixture) addFinalization(bundle *AuditBundle, edit func(*record.Finalization)) *AuditBundle {
	finalized := &record.Finalization{
		ClaimID: "CLM-1", Sequence: 2, DecisionSequence: 1, Verdict: claim.Approve, PayoutCents: new(int64(432500)), ReasonCodes: []string{"COVERED_LOSS"}, RulesVersion: 5,
	}
	for _, vote := range bundle.Votes {
		if vote.Late {
			finalized.LateVoters = append(finalized.LateVoters, vote.Replica)
		}
	}
	if edit != nil {
		edit(finalized)
	}
	log := &exampleLog{fixture: f, entries: []record.Entry{{Decision: &bundle.Result.Decision}, {Kind: record.KindFinalization, Finalization: finalized}}}
	bundle.Result.Certificate, bundle.Result.Finalization = log.certifyRecord(0, 2).Certificate, log.certifyRecord(1, 2)
	return bundle
}

func waiveReplicas(cause claim.WaiverCause, replicas ...int) func(*record.Finalization) {
	return func(finalized *record.Finalization) {
		for _, replica := range replicas {
			finalized.Waived = append(finalized.Waived, claim.Waiver{Replica: replica, Cause: cause})
		}
	}
}

func suggestPayout(cents int64) func(*record.Finalization) {
	return func(finalized *record.Finalization) {
		finalized.PayoutCents, finalized.ReasonCodes, finalized.SuggestedCents = nil, nil, &cents
	}
}

func holdForLateDissent(finalized *record.Finalization) {
	denial := claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
	finalized.Hold, finalized.Open, finalized.Dissents = claim.LateDissent, true, []claim.Dissent{{Replica: 0, Answer: denial}, {Replica: 12, Answer: denial}}
	finalized.QueueCause = string(claim.LateDissent)
}

func TestAuditRecomputesFinalization(t *testing.T) {
	f := newFixture(t, 1)
	for _, test := range []struct {
		ballots  string
		edit     func(*record.Finalization)
		expected string
	}{
		{"AaaaaaaaaaaaA", nil, "payout 432500 cents; finalized as approve, payout 432500 cents; recomputed from 11 votes, and the finalization with 2 more"},
		{"aaaaaaaaAAlll", nil, "verdict_commit, approve; finalized as approve, payout 432500 cents; recomputed"},
		{"aaaaaaaaLLlll", suggestPayout(432500), "finalized as approve, no payment authorized"},
		{"DaaaaaaaaaaaD", holdForLateDissent, "finalized as approve, payout 432500 cents; HELD for late_dissent, so it does not change what is owed"},
		{".aaaaaaaaaaa.", waiveReplicas(claim.WaivedByAdmin, 0), "cents; waived: replica 0 (waiver); recomputed"},
		{".aaaaaaaaaaa.", waiveReplicas(claim.WaivedByTimeout, 0, 12), "waived: replica 0 (timeout), replica 12 (timeout)"},
	} {
		description, err := f.verifier.VerifyDocument(encodeJSON(t, f.addFinalization(f.newWaitingAudit(test.ballots), test.edit)))
		require.NoError(t, err, test.ballots)
		require.Contains(t, description, test.expected)
	}
}

func TestAuditRejectsCertifiedFinalizationThatVotesDoNotYield(t *testing.T) {
	f := newFixture(t, 1)
	for index, test := range []struct {
		ballots  string
		edit     func(*record.Finalization)
		expected string
	}{
		{"DaaaaaaaaaaaD", nil, `yield the hold "late_dissent"`},
		{"Daaaaaaaaaaa.", nil, `yield the hold "awaiting_ballots"`},
		{"daaaaaaaaaaa.", waiveReplicas(claim.WaivedByTimeout, 12), `yield the hold "missing_ballots"`},
		{"DaaaaaaaaaaaD", waiveReplicas(claim.WaivedByAdmin, 0), "does not fit the ballots"},
		{"AaaaaaaaaaaaA", holdForLateDissent, `yield the hold ""`},
		{"AaaaaaaaaaaaA", func(r *record.Finalization) { r.Hold = claim.PayoutDecrease }, `yield the hold ""`},
		{"AaaaaaaaaaaaA", func(r *record.Finalization) { r.Open = true }, "differs from the certified finalization"},
		{"aaaaaaaaAAlll", func(r *record.Finalization) { *r.PayoutCents-- }, "differs from the certified finalization"},
		{"aaaaaaaaLLlll", suggestPayout(100000), "suggested_cents"},
		{"eeeeeeeeEElll", func(r *record.Finalization) { *r.PayoutCents = 9000000 }, "fails the checker"},
		{"AaaaaaaaaaaaA", func(r *record.Finalization) { *r.PayoutCents-- }, "changes the certified answer"},
		{"AaaaaaaaaaaaA", func(r *record.Finalization) { r.ClaimID = "CLM-1~1" }, "not a finalization of the decision"},
		{"AaaaaaaaaaaaA", func(r *record.Finalization) { r.DecisionSequence = 2 }, "not a finalization of the decision"},
		{"Aaaaaaaaaaaa.", func(r *record.Finalization) { r.LateVoters = []int{0, 12} }, "votes lacks a late vote"},
	} {
		require.ErrorContains(t, f.verifier.VerifyAudit(f.addFinalization(f.newWaitingAudit(test.ballots), test.edit)), test.expected, "case %d", index)
	}
	edited := f.addFinalization(f.newWaitingAudit("DaaaaaaaaaaaD"), holdForLateDissent)
	edited.Result.Finalization.Record.Finalization.Hold = ""
	require.ErrorContains(t, f.verifier.VerifyResult(&edited.Result), "differs from the certified record")
}

func TestAuditRecomputesHoldAndBallots(t *testing.T) {
	f := newFixture(t, 1)
	description, err := f.verifier.VerifyDocument(encodeJSON(t, f.newWaitingAudit(".aaaaaaaaaaa.")))
	require.NoError(t, err)
	require.Contains(t, description, "HELD for awaiting_ballots, so it does not change what is owed unless a finalization confirms it")
	for index, test := range []struct {
		falsify  func(*claim.Decision)
		expected string
	}{
		{func(d *claim.Decision) { d.Hold, d.Ballots = "", nil }, `yield the hold "awaiting_ballots"`},
		{func(d *claim.Decision) { d.Hold, d.Ballots, d.Sequence = "", nil, 2 }, `yield the hold "awaiting_ballots"`},
		{func(d *claim.Decision) {
			d.Hold, d.Ballots, d.Waived = "", nil, []claim.Waiver{{Replica: 0, Cause: claim.WaivedByTimeout}, {Replica: 12, Cause: claim.WaivedByTimeout}}
		}, "cannot precede the decision"},
		{func(d *claim.Decision) { d.Waived = []claim.Waiver{{Replica: 1, Cause: claim.WaivedByAdmin}} }, "does not fit the ballots"},
		{func(d *claim.Decision) { d.Ballots = nil }, "certified ballots"},
		{func(d *claim.Decision) { d.Ballots.Missing = []int{0} }, "certified ballots"},
		{func(d *claim.Decision) { d.Ballots.Answers[0].First.PayoutCents++ }, "certified ballots"},
		{func(d *claim.Decision) { d.Ballots.ReleaseDeadlineMilliseconds = 1 }, "certified ballots"},
	} {
		bundle := f.newWaitingAudit(".aaaaaaaaaaa.")
		test.falsify(&bundle.Result.Decision)
		bundle.Result = f.newResult(bundle.Result.Decision, 9)
		require.ErrorContains(t, f.verifier.VerifyAudit(bundle), test.expected, "case %d", index)
	}
}

func TestResponsesWithFinalizations(t *testing.T) {
	f := newFixture(t, 1)
	paid := f.addFinalization(f.newWaitingAudit("AaaaaaaaaaaaA"), nil).Result
	disputed := f.addFinalization(f.newWaitingAudit("DaaaaaaaaaaaD"), func(finalized *record.Finalization) {
		holdForLateDissent(finalized)
		finalized.NewestClaimID = "CLM-1~1"
	}).Result
	waiting := Event{Record: record.Entry{Kind: record.KindDecision, Decision: &paid.Decision}, Certificate: paid.Certificate}
	lateBallots := record.Entry{Kind: record.KindLateBallots, LateBallots: &record.LateBallots{Ballots: []record.LateBallot{{Replica: 12}}}}
	for index, test := range []struct {
		document any
		isValid  bool
	}{
		{Event{Record: lateBallots, Certificate: f.certifyEntry(lateBallots, 9)}, true},
		{latestResponse{Result: paid, OwedCents: 432500, Sequence: 2}, true},
		{map[string]any{"results": []Result{paid}, "finalizations": []*Event{paid.Finalization}}, true},
		{map[string]any{"finalizations": []Event{waiting}}, false},
		{paymentItem{ClaimID: "CLM-1", Sequence: 2, OwedCents: 432500, Event: *paid.Finalization}, true},
		{paymentItem{ClaimID: "CLM-1", Sequence: 2, OwedCents: 432500, Event: *disputed.Finalization}, false},
		{paymentItem{ClaimID: "CLM-1", Sequence: 1, OwedCents: 432500, Event: waiting}, false},
		{map[string]any{"claims": []waitingItem{{ClaimID: "CLM-1", Sequence: 1, MissingReplicas: []int{12}, Event: waiting}}, "missing_committees": []int{1}}, true},
		{waitingItem{ClaimID: "CLM-1", Sequence: 1, MissingReplicas: []int{11}, Event: waiting}, false},
		{queueItem{ClaimID: "CLM-1~1", Sequence: 2, Cause: "late_dissent", Event: *disputed.Finalization}, true},
		{queueItem{ClaimID: "CLM-1", Sequence: 2, Cause: "late_dissent", Event: *disputed.Finalization}, false},
		{queueItem{ClaimID: "CLM-1", Sequence: 2, Cause: "awaiting_ballots", Event: *paid.Finalization}, false},
	} {
		_, err := f.verifier.VerifyDocument(encodeJSON(t, test.document))
		require.Equal(t, test.isValid, err == nil, "case %d: %v", index, err)
	}
	require.ErrorIs(t, f.verifier.VerifyStream(bytes.NewReader(slices.Concat(encodeJSON(t, paid), encodeJSON(t, disputed))), io.Discard), ErrFork)
}
