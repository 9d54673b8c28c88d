package calibration_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/calibration"
)

const hardClaimModels = "models: {difficulty: {error_rate: 0.039, claim_share: 0.755, family_share: 0.19}, defaults: {divergence: 0.008, correlation: 0}}"

func TestJumpIsDetectedOnHardClaims(t *testing.T) {
	for seed := range 10 {
		c := newCommittee(t, fmt.Sprintf("{seed: %d, %s, events: [{at: 180s, set_family: {name: a, divergence: 0.23, correlation: 0.5}}]}", seed, hardClaimModels))
		require.Empty(t, c.observeUntil(180*time.Second).StatusChanges, "seed %d", seed)
		require.True(t, slices.ContainsFunc(c.observeUntil(187*time.Second).Recalibrations, func(change calibration.Recalibration) bool {
			return change.Family == "a" && change.Cause == calibration.CauseIncrease
		}), "seed %d", seed)
		require.Empty(t, c.observeUntil(300*time.Second).StatusChanges, "seed %d", seed)
		require.InDelta(t, 0.25, c.getBaseline(0), 0.05, "seed %d", seed)
		require.Empty(t, c.listAbstaining(), "seed %d", seed)
		require.Nil(t, c.GetCorrelatedPairs(), "seed %d", seed)
	}
}

// The liars take turns, so that none of them blocks as often as the replica whose errors they copy.
func TestCopiedReplicaLosesOnlyItsContestsWithTheLiars(t *testing.T) {
	const copied = 3
	c, liars := newCommitteeWithRules(t, 3, "seed: 1"), []int{6, 9, 12}
	c.editVotes = func(votes []calibration.Observation) {
		if c.claimCount%10 == 0 {
			votes[copied].Form, votes[liars[c.claimCount%len(liars)]].Form = wrongForm, wrongForm
		}
	}
	require.Empty(t, c.observeClaims(2000).StatusChanges)
	c.State = c.restoreState(t, c.Encode())
	require.Equal(t, liars, c.GetReport().Replicas[copied].CorrelatedWith)
	require.Equal(t, []int{copied}, c.GetReport().Replicas[liars[0]].CorrelatedWith)

	c.ResetReplica(liars[0])
	require.Equal(t, liars[1:], c.GetReport().Replicas[copied].CorrelatedWith)
	c.editVotes = nil
	require.Empty(t, c.observeClaims(1000).StatusChanges)
	require.Nil(t, c.GetCorrelatedPairs())
}

func TestSiblingsThatNeverDivergeDoNotMakeAWeakReplicaAbstaining(t *testing.T) {
	c := newCommittee(t, "models: {defaults: {divergence: 0}}")
	c.editVotes = func(votes []calibration.Observation) {
		if c.claimCount%5 == 0 {
			votes[5].Form = wrongForm
		}
	}
	require.Empty(t, c.observeClaims(6000).StatusChanges)
	require.Less(t, c.getBaseline(1), 0.016)
}

func TestRunOfAmbiguousClaimsChangesNoReplicaStatus(t *testing.T) {
	for _, rotation := range []int{0, 1} {
		for _, rivalCount := range []int{1, 2} {
			c := newCommittee(t, "models: {defaults: {divergence: 0}}")
			c.editVotes = func(votes []calibration.Observation) {
				for offset := range 4 + 2*rivalCount {
					dissent := wrongForm
					dissent.PayoutCents += int64(offset % rivalCount * 1000)
					votes[(c.claimCount*rotation+offset)%len(votes)].Form = dissent
				}
			}
			require.Empty(t, c.observeClaims(300).StatusChanges)
			require.Nil(t, c.GetCorrelatedPairs())
		}
	}
}
