package decision_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// A tally is conclusive if no values of its missing ballots dispute the committed form. This test tries them all.
func TestConclusiveTallyMatchesBruteForce(t *testing.T) {
	familyIndexes, policy := []int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}, checker.GetDefaultPolicy()
	rule, err := decision.NewRule(familyIndexes)
	require.NoError(t, err)
	newApproval := func(cents int64) claim.Form {
		return claim.Form{Verdict: claim.Approve, PayoutCents: cents, ReasonCodes: []string{"COVERED_LOSS"}}
	}
	// The first four amounts are a chain in which only neighbors agree.
	forms := []claim.Form{
		newApproval(400_000), newApproval(406_000), newApproval(412_000), newApproval(418_000), newApproval(100_000), {},
		{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}, {Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}},
	}
	facts := &claim.Facts{Terms: claim.Terms{
		ID: "A", Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 482_500,
		Coverage: claim.Coverage{Type: "auto", LimitCents: 2_500_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
	}}
	var canBeDisputed func(input decision.Input, committed claim.Form, replica int) bool
	canBeDisputed = func(input decision.Input, committed claim.Form, replica int) bool {
		if replica == len(input.Ballots) {
			return false
		}
		ballot, values := &input.Ballots[replica], forms
		if ballot.Cast || input.Waivers.ByAdmin.Contains(replica) {
			values = []claim.Form{ballot.Form}
		}
		isRival := func(replica int) bool {
			form := &input.Ballots[replica].Form
			return form.Verdict != claim.NoVerdict && !decision.Agree(form, &committed, policy) && !input.Waivers.WithDissent.Contains(replica)
		}
		for _, ballot.Form = range values {
			for other := range replica {
				otherForm := &input.Ballots[other].Form
				if familyIndexes[other] != familyIndexes[replica] && isRival(replica) && isRival(other) &&
					(decision.Agree(&ballot.Form, otherForm, policy) || ballot.Form.Verdict == claim.Deny && otherForm.Verdict == claim.Deny) {
					return true
				}
			}
			if canBeDisputed(input, committed, replica+1) {
				return true
			}
		}
		return false
	}
	random, counts := rand.New(rand.NewPCG(39, 0)), map[claim.Hold]int{}
	for range 20_000 {
		input := decision.Input{Ballots: make([]decision.Ballot, len(familyIndexes))}
		for replica := range input.Ballots {
			switch draw := random.IntN(100); {
			case draw < 72:
				input.Ballots[replica] = decision.Ballot{Cast: true, Form: forms[random.IntN(2)]}
			case draw < 87:
				input.Ballots[replica] = decision.Ballot{Cast: true, Form: forms[random.IntN(len(forms))]}
			}
			if random.IntN(5) == 0 {
				input.Ballots[replica].Status = decision.Abstaining
			}
			input.Waivers.ByAdmin.SetMember(replica, random.IntN(8) == 0)
			input.Waivers.WithDissent.SetMember(replica, random.IntN(12) == 0)
		}
		require.NoError(t, input.SetCorrelatedPairs([][2]int{{random.IntN(4), 4 + random.IntN(9)}}))
		result, _ := rule.Evaluate(input, policy, facts)
		if result.Outcome != claim.SemanticCommit {
			continue
		}
		decided := &claim.Decision{Outcome: result.Outcome, Verdict: result.Form.Verdict, PayoutCents: &result.Form.PayoutCents, ReasonCodes: result.Form.ReasonCodes}
		review := rule.ReviewCommit(decided, input, policy)
		decided.Ballots = decision.ExtractOpenBallots(input, review)
		restored := rule.RestoreInput(decided)
		require.NoError(t, restored.SetWaivers(input.ListWaivers()))
		require.Equal(t, review, rule.ReviewCommit(decided, restored, policy))

		require.Equal(t, !canBeDisputed(restored, result.Form, 0), review.IsConfirmed, "%+v", input)
		counts[review.Hold]++
	}
	require.Len(t, counts, 3)
	require.Greater(t, min(counts[""], counts[claim.AwaitingBallots], counts[claim.DiscountedDissent]), 200)
}
