package calibration_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
)

var fraudDenial = claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}

func newApproval(payoutCents int64) claim.Form {
	return claim.Form{Verdict: claim.Approve, PayoutCents: payoutCents, ReasonCodes: []string{"COVERED_LOSS"}}
}

// observeForms closes one tally, and returns its changes of replica status.
func (c *committee) observeForms(getForm func(replica int) claim.Form) []calibration.StatusChange {
	c.claimCount++
	votes := make([]calibration.Observation, c.membership.GetSize())
	for replica := range votes {
		votes[replica] = calibration.Observation{Cast: true, Form: getForm(replica), Sequence: uint64(c.claimCount)}
	}
	return c.Observe(votes, checker.GetDefaultPolicy(), unvotedTallies(0)).StatusChanges
}

// observeDispute closes a tally in which one replica of each family gives dissent, and the others give majority.
func (c *committee) observeDispute(majority, dissent claim.Form) []calibration.StatusChange {
	return c.observeForms(func(replica int) claim.Form {
		if slices.Contains([]int{0, 4, 7, 10}, replica) {
			return dissent
		}
		return majority
	})
}

func TestSortedBatchMutesNoDissenterUnderRulesVersion4(t *testing.T) {
	for name, test := range map[string]struct{ majority, dissent claim.Form }{
		"denials": {newApproval(400_000), fraudDenial}, "approvals": {fraudDenial, newApproval(400_000)}, "amounts": {newApproval(400_000), newApproval(100_000)},
	} {
		c := newCommitteeWithRules(t, 4, "{seed: 1}")
		for claimIndex := range 10_000 {
			majority, dissent := test.majority, test.dissent
			if claimIndex%4 == 0 {
				majority, dissent = dissent, majority
			}
			require.Empty(t, c.observeDispute(majority, dissent), "%s, claim %d", name, claimIndex)
			require.Nil(t, c.GetCorrelatedPairs(), "%s, claim %d", name, claimIndex)
		}
	}
}

// The liars choose an amount that agrees with three honest replicas of the other families, and not with the target.
func TestLiarsCannotMakeASupporterDivergent(t *testing.T) {
	const target = 12
	c, random, liars := newCommittee(t, "{seed: 1}"), rand.New(rand.NewPCG(1, 0)), []int{0, 1, 4, 7}
	for range 500 {
		var amounts, others []int64
		for replica := range 13 {
			if amounts = append(amounts, 399_000+random.Int64N(3000)); replica < 10 && !slices.Contains(liars, replica) {
				others = append(others, amounts[replica])
			}
		}
		slices.Sort(others)
		for _, liar := range liars {
			if amounts[liar] = others[3] * 51 / 50; amounts[target] > others[2] {
				amounts[liar] = others[2]*50/51 + 1
			}
		}
		require.Empty(t, c.observeForms(func(replica int) claim.Form { return newApproval(amounts[replica]) }))
	}
	require.Zero(t, c.GetReport().Replicas[target].DivergentCount)
}

func TestLastingDivergenceMakesAbstainingUntilItEnds(t *testing.T) {
	for _, test := range []struct {
		interval, claimCount int
		reason               string
	}{{1, 10_100, calibration.ReasonDivergesOnMostClaims}, {2, 30_300, calibration.ReasonAboveFamilyBaseline}} {
		c := newCommittee(t, "{seed: 1}")
		for claimIndex := range test.claimCount {
			dissent := newApproval(400_000)
			if claimIndex%test.interval == 0 {
				dissent = fraudDenial
			}
			c.observeDispute(newApproval(400_000), dissent)
		}
		require.Equal(t, []int{0, 4, 7, 10}, c.listAbstaining())
		require.Equal(t, test.reason, c.GetReport().Replicas[0].Reason)
		for range 2000 {
			c.observeDispute(fraudDenial, fraudDenial)
		}
		require.Empty(t, c.listAbstaining())
		require.Nil(t, c.GetCorrelatedPairs())
	}
}

// Two pairs take turns and report their own prompt version, so each liar stays below the limit of 55% for a replica status.
func TestOnlyCorrelatedPairsStopLiarsThatAlternate(t *testing.T) {
	c, pairs := newCommittee(t, "{seed: 1}"), [][]int{{0, 4}, {7, 10}}
	votes := make([]calibration.Observation, c.membership.GetSize())
	for claimIndex := range 20_500 {
		for replica := range votes {
			votes[replica] = calibration.Observation{Cast: true, Form: newApproval(400_000), Sequence: uint64(claimIndex)}
		}
		for _, liar := range slices.Concat(pairs...) {
			votes[liar].PromptVersion = "other"
		}
		for _, liar := range pairs[claimIndex%2] {
			votes[liar].Form = fraudDenial
		}
		require.Empty(t, c.Observe(votes, checker.GetDefaultPolicy(), unvotedTallies(0)).StatusChanges)
	}
	require.Equal(t, []int{4}, c.GetReport().Replicas[0].CorrelatedWith)
	require.Equal(t, []int{10}, c.GetReport().Replicas[7].CorrelatedWith)
}
