package calibration_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const driftEvent = "events: [{at: 0s, set_family: {name: a, divergence: 0.25}}]"

var wrongForm = claim.Form{Verdict: claim.Approve, PayoutCents: 1, ReasonCodes: []string{"PARTIAL_COVERAGE"}}

func TestHealthyCommitteeStaysActive(t *testing.T) {
	c := newCommittee(t, "seed: 1")
	changes := c.observeClaims(50_000)
	require.Empty(t, changes.StatusChanges)
	require.Less(t, len(changes.Recalibrations), 5)
	require.Nil(t, c.GetCorrelatedPairs())
	require.InDelta(t, 0.03, c.getBaseline(0), 0.015)
}

func TestLowBaselineDecreasesOnlyByRefinement(t *testing.T) {
	recalibrations := newCommittee(t, "models: {defaults: {divergence: 0}}").observeClaims(2000).Recalibrations
	require.NotEmpty(t, recalibrations)
	for _, recalibration := range recalibrations {
		require.Equal(t, calibration.CauseRefinement, recalibration.Cause)
	}
}

func TestBaselineFollowsAFamily(t *testing.T) {
	for _, test := range []struct {
		name, events, cause string
		// The first recalibration is due detection after 60 s, and the baseline at settledAt.
		detection, settledAt time.Duration
		baseline             float64
	}{
		{"jump", "{at: 60s, set_family: {name: a, divergence: 0.25}}", calibration.CauseIncrease, 7 * time.Second, 120 * time.Second, 0.25},
		{"ramp", "{at: 60s, set_family: {name: a, divergence: 0.25, prompt_version: v2, ramp: 60s}}", calibration.CausePromptVersion, 3 * time.Second, 180 * time.Second, 0.25},
		{"rollout", "{at: 60s, set_family: {name: a, divergence: 0.25, prompt_version: v2, rollout: 120s}}", "", 63 * time.Second, 210 * time.Second, 0.25},
		{"return", "{at: 0s, set_family: {name: a, divergence: 0.25}}, {at: 60s, set_family: {name: a, divergence: 0.03}}", calibration.CauseDecrease, 7 * time.Second, 120 * time.Second, 0.03},
		{"two families", "{at: 60s, set_family: {name: a, divergence: 0.25}}, {at: 60s, set_family: {name: b, divergence: 0.25}}", calibration.CauseIncrease, 9 * time.Second, 120 * time.Second, 0.25},
	} {
		for seed := range 10 {
			t.Run(fmt.Sprint(test.name, " seed ", seed), func(t *testing.T) {
				c := newCommittee(t, fmt.Sprintf("{seed: %d, events: [%s]}", seed, test.events))
				require.Empty(t, c.observeUntil(time.Minute).StatusChanges)
				changes := c.observeUntil(time.Minute + test.detection)
				require.Empty(t, changes.StatusChanges)
				var causes []string
				for _, recalibration := range changes.Recalibrations {
					if recalibration.Family == "a" {
						causes = append(causes, recalibration.Cause)
					}
				}
				require.NotEmpty(t, causes)
				if test.cause != "" {
					require.Contains(t, causes, test.cause)
				}
				require.Empty(t, c.observeUntil(test.settledAt).StatusChanges)
				require.InDelta(t, test.baseline, c.getBaseline(0), 0.05)
				require.InDelta(t, 0.03, c.getBaseline(3), 0.03)
			})
		}
	}
}

// The baselines are frozen by writing their initial value back into the serialized state.
func TestFrozenBaselinesTreatDriftAsLying(t *testing.T) {
	require.Empty(t, newCommitteeWithRules(t, 3, driftEvent).observeClaims(2000).StatusChanges)

	c := newCommitteeWithRules(t, 3, driftEvent)
	for range 2000 {
		if len(c.observeClaims(1).Recalibrations) == 0 {
			continue
		}
		var stored wire.CalibrationState
		require.NoError(t, stored.UnmarshalVT(c.Encode()))
		for _, family := range stored.Families {
			family.Baseline = 30_000
		}
		c.State = c.restoreState(t, wire.Encode(&stored))
	}
	require.Subset(t, c.listAbstaining(), []int{2, 3})
}

func TestFlippingReplicasAbstainAndReturn(t *testing.T) {
	for _, liars := range [][]int{{6}, {4, 5}, {4, 5, 6}, {3, 6, 9, 12}, {0, 1, 2, 3}} {
		t.Run(fmt.Sprint(liars), func(t *testing.T) {
			list, err := json.Marshal(liars)
			require.NoError(t, err)
			c := newCommitteeWithRules(t, 3, fmt.Sprintf("adversaries: [{replicas: %s, behavior: flip, from: 9s, until: 900s}]", list))
			c.observeUntil(9 * time.Second)
			firstCount := c.GetReport().Replicas[liars[0]].ScoredCount
			for c.GetReport().Replicas[liars[0]].ScoredCount < firstCount+20 {
				c.observeClaims(1)
			}
			require.Equal(t, liars, c.listAbstaining())
			require.Equal(t, calibration.ReasonDivergesOnMostClaims, c.GetReport().Replicas[liars[0]].Reason)
			require.Empty(t, c.observeUntil(900*time.Second).StatusChanges)
			require.Len(t, c.observeClaims(500).StatusChanges, len(liars))
			require.Empty(t, c.listAbstaining())
			require.Empty(t, c.observeClaims(1000).StatusChanges)
			require.InDelta(t, 0.03, c.getBaseline(c.membership.GetFamilyIndexes()[liars[0]]), 0.03)
		})
	}
}

func TestLiesScoredAmongEarlierHonestVotesAreDetected(t *testing.T) {
	c := newCommitteeWithRules(t, 3, "seed: 1")
	c.editVotes = func(votes []calibration.Observation) {
		if c.claimCount%10 == 0 {
			votes[6].Form = wrongForm
			votes[6].Sequence += 2000
		}
	}
	c.observeClaims(20 * 10)
	require.Equal(t, []int{6}, c.listAbstaining())
	require.Empty(t, c.observeClaims(1000).StatusChanges)
}

func TestOneOutlierAbstainsAndCannotMoveItsBaseline(t *testing.T) {
	c := newCommitteeWithRules(t, 3, "seed: 1")
	c.editVotes = func(votes []calibration.Observation) {
		if c.claimCount%3 == 0 {
			votes[5].Form = wrongForm
		}
	}
	changes := c.observeClaims(3000)
	require.Equal(t, []int{5}, c.listAbstaining())
	require.Equal(t, calibration.ReasonAboveFamilyBaseline, changes.StatusChanges[0].Reason)
	require.InDelta(t, 0.03, c.getBaseline(1), 0.02)

	c.ResetReplica(5)
	require.Empty(t, c.listAbstaining())
	require.Zero(t, c.GetReport().Replicas[5].ScoredCount)
}

func TestRepeatedBlockingMakesDissentersAbstainUnderRulesVersion2(t *testing.T) {
	for reason, buildDissent := range map[string]func(claim.Form) claim.Form{
		calibration.ReasonBlocksVerdicts: func(form claim.Form) claim.Form {
			return claim.Form{Verdict: claim.Approve + claim.Deny - form.Verdict}
		},
		calibration.ReasonBlocksForms: func(form claim.Form) claim.Form { return claim.Form{Verdict: form.Verdict} },
	} {
		c := newCommittee(t, "seed: 1")
		c.SetParameters(&rules.GetDefinition(2).Calibration)
		c.editVotes = func(votes []calibration.Observation) {
			// One claim in seven stays below the rate that would make either an outlier.
			if c.claimCount%7 == 0 {
				votes[3].Form, votes[6].Form = buildDissent(votes[0].Form), buildDissent(votes[0].Form)
				votes[9].Cast, votes[12].Cast = false, false
			}
		}
		changes := c.observeClaims(2000).StatusChanges
		require.NotEmpty(t, changes, reason)
		require.Equal(t, reason, changes[0].Reason)
		for _, change := range changes {
			require.Contains(t, []int{3, 6}, change.Replica)
		}
	}
}

func TestSecondBallotsAffectReplicaStatusAndSupportMarginButNoBaseline(t *testing.T) {
	c := newCommitteeWithRules(t, 3, "seed: 1")
	liars := []int{4, 5, 7, 8}
	c.editVotes = func(votes []calibration.Observation) {
		for _, replica := range liars {
			votes[replica].Form, votes[replica].SecondForm = claim.Form{}, wrongForm
		}
	}
	c.observeClaims(12)
	require.Positive(t, c.GetSupportMargin())
	c.observeClaims(500)
	require.Equal(t, liars, c.listAbstaining())
	require.Zero(t, c.GetReport().Replicas[4].ScoredCount)
	require.InDelta(t, 0.03, c.getBaseline(1), 0.03)
}

func TestSilenceAndAbstentionAreNotScored(t *testing.T) {
	c := newCommittee(t, "seed: 1")
	c.editVotes = func(votes []calibration.Observation) {
		votes[3], votes[6].Form = calibration.Observation{Form: wrongForm}, claim.Form{}
	}
	require.Empty(t, c.observeClaims(500).StatusChanges)
	require.Zero(t, c.GetReport().Replicas[3].ScoredCount)
	require.Zero(t, c.GetReport().Replicas[6].ScoredCount)
}

func TestSupportMarginFollowsDriftAndSharedErrors(t *testing.T) {
	c := newCommitteeWithRules(t, 4, "events: [{at: 0s, set_family: {name: a, divergence: 0.25}}, {at: 60s, set_family: {name: a, divergence: 0.03}}]")
	c.observeUntil(15 * time.Second)
	require.EqualValues(t, 2, c.GetSupportMargin())
	c.observeClaims(20_000)
	require.Zero(t, c.GetSupportMargin())

	c = newCommitteeWithRules(t, 4, "models: {shared_divergence: 0.01}")
	c.observeClaims(5000)
	require.Less(t, c.getBaseline(0), 0.1)
	require.EqualValues(t, 2, c.GetSupportMargin())
}

func TestHostilePromptVersionsAreBoundedAndEncodable(t *testing.T) {
	c := newCommittee(t, "seed: 1")
	c.editVotes = func(votes []calibration.Observation) {
		votes[4].PromptVersion = fmt.Sprint(c.claimCount/20, "\xff", strings.Repeat("é", 4000))
		votes[5].PromptVersion = votes[4].PromptVersion
	}
	changes := c.observeClaims(640)
	require.NotEmpty(t, changes.Recalibrations)
	require.LessOrEqual(t, len(changes.Recalibrations), 640/32)
	_, err := json.Marshal([]any{changes, c.GetReport()})
	require.NoError(t, err)
	require.Less(t, len(c.Encode()), 2000)
}

func TestRestoredStateContinuesIdentically(t *testing.T) {
	c := newCommittee(t, "adversaries: [{replicas: [6, 9], behavior: flip, from: 20s, until: 40s}]\n"+driftEvent)
	restored := calibration.New(c.membership)
	for range 1000 {
		restored = c.restoreState(t, restored.Encode())
		votes := c.drawVotes()
		require.Equal(t, c.Observe(votes, checker.GetDefaultPolicy(), unvotedTallies(0)), restored.Observe(votes, checker.GetDefaultPolicy(), unvotedTallies(0)))
		require.Equal(t, c.Encode(), restored.Encode())
	}
}

func TestRestoreRejectsAnotherFormatOrCommittee(t *testing.T) {
	c := newCommittee(t, "seed: 1")
	_, err := calibration.Restore(c.membership, wire.Encode(&wire.CalibrationState{Version: 2}))
	require.EqualError(t, err, "calibration state has version 2, expected 1")
	other := newCommittee(t, "models: {families: [{name: a, temperatures: [1, 1]}, {name: b, temperatures: [0, 0]}]}")
	_, err = calibration.Restore(c.membership, other.Encode())
	require.EqualError(t, err, "calibration state has 2 families and 4 replicas, expected 4 and 13")
}

func BenchmarkObserve(b *testing.B) {
	c := newCommittee(b, "seed: 1")
	tallies := make([][]calibration.Observation, 1024)
	for index := range tallies {
		tallies[index] = c.drawVotes()
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		c.Observe(tallies[index%len(tallies)], checker.GetDefaultPolicy(), unvotedTallies(0))
	}
}
