package calibration_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/liar"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// TestMain sets a default that the command line can override.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

// claimInterval gives 11.1 claims per second.
const claimInterval = 90 * time.Millisecond

// committee closes the tallies of a scenario one after another.
type committee struct {
	*calibration.State
	scenario     *scenario.Scenario
	sampler      *simmodel.Sampler
	membership   *cluster.Membership
	claimCount   int
	rulesVersion uint32
	// editVotes, if set, changes the votes before calibration sees them.
	editVotes func(votes []calibration.Observation)
}

func newCommittee(t require.TestingT, document string) *committee {
	return newCommitteeWithRules(t, rules.LatestVersion, document)
}

func newCommitteeWithRules(t require.TestingT, rulesVersion uint32, document string) *committee {
	parsed, err := scenario.Parse([]byte(document))
	require.NoError(t, err)
	membership := simkeys.NewCommittee("test", len(parsed.ListReplicas())).Membership
	for index, replica := range parsed.ListReplicas() {
		membership.Replicas[index].Family, membership.Replicas[index].Temperature = replica.Family, replica.Temperature
	}
	created := &committee{scenario: parsed, sampler: simmodel.NewSampler(parsed), membership: membership, rulesVersion: rulesVersion}
	created.State = created.restoreState(t, calibration.New(membership).Encode())
	return created
}

func (c *committee) restoreState(t require.TestingT, encoded []byte) *calibration.State {
	restored, err := calibration.Restore(c.membership, encoded)
	require.NoError(t, err)
	restored.SetParameters(&rules.GetDefinition(c.rulesVersion).Calibration)
	return restored
}

func (c *committee) drawVotes() []calibration.Observation {
	facts := simmodel.GenerateClaim(c.scenario.Seed, uint64(c.claimCount), 0).GetFacts()
	elapsed := time.Duration(c.claimCount) * claimInterval
	c.claimCount++
	observation := &liar.Observation{
		Facts: &facts, Policy: checker.GetDefaultPolicy(), Reference: c.sampler.GetReference(&facts),
		Families: decision.GroupFamilies(c.membership.GetFamilyIndexes()),
	}
	votes := make([]calibration.Observation, c.membership.GetSize())
	for replica := range votes {
		answer := c.sampler.DrawAnswer(&facts, replica, elapsed)
		observation.Forms = append(observation.Forms, answer.Form)
		votes[replica] = calibration.Observation{Cast: true, PromptVersion: answer.PromptVersion, Sequence: uint64(c.claimCount)}
	}
	for _, adversary := range c.scenario.Adversaries {
		if observation.Liars = liar.FindLiars(c.scenario, adversary.Behavior, 0, elapsed); observation.Liars != 0 {
			liar.FindStrategy(adversary.Behavior)(observation)
		}
	}
	for replica, form := range observation.Forms {
		votes[replica].Form = form
	}
	if c.editVotes != nil {
		c.editVotes(votes)
	}
	return votes
}

// observeClaims closes claimCount tallies and returns all of their records.
func (c *committee) observeClaims(claimCount int) calibration.Changes {
	var all calibration.Changes
	for range claimCount {
		changes := c.Observe(c.drawVotes(), checker.GetDefaultPolicy(), unvotedTallies(0))
		all.Recalibrations = append(all.Recalibrations, changes.Recalibrations...)
		all.StatusChanges = append(all.StatusChanges, changes.StatusChanges...)
	}
	return all
}

// observeUntil closes the tallies of the claims that arrive before the time elapsed.
func (c *committee) observeUntil(elapsed time.Duration) calibration.Changes {
	return c.observeClaims(int((elapsed+claimInterval-1)/claimInterval) - c.claimCount)
}

func (c *committee) listAbstaining() []int {
	var replicas []int
	for replica := range c.membership.GetSize() {
		if c.IsAbstaining(replica) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

func (c *committee) getBaseline(family int) float64 { return c.GetReport().Families[family].Baseline }

// unvotedTallies is a number of open tallies without votes.
type unvotedTallies int

func (u unvotedTallies) GetOpenCount() int { return int(u) }

func (unvotedTallies) CountAgreeingVotes(int, uint64) int { return 0 }
