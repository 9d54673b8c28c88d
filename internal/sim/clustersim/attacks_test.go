package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// The Byzantine replicas use their whole budget, and set the pace with five honest replicas. The
// other four must fetch every Byzantine block, and their models have the longest latency.
func TestStarvedReplicasStillCount(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	plan := buildPlan(time.Second, buildProfile(dissenters, claim.Approve, 0),
		attackRule{Action: actionLoad, blockEdit: blockEdit{PaddingBytes: 1 << 17}},
		attackRule{Action: actionDrop, Receivers: fourHonest, Kinds: ^getKind("status")},
	)
	plan.MaxNetworkDelay, plan.Slow, plan.SlowLatency = 40*time.Millisecond, fourHonest, maxModelLatency
	require.Positive(t, requireOutcome(t, plan, claim.Abort).RelayedForgeryCount)
}

// Every model is slower than the answer window, and the dissenters are the slowest.
func TestCommitteeOfSlowModelsKeepsDissent(t *testing.T) {
	t.Parallel()
	plan := buildPlan(time.Second, buildProfile(dissenters, claim.Approve, 0))
	plan.Seed, plan.Slow, plan.FastLatency, plan.SlowLatency = buildTestOptions(t).Seed, dissenters, 11*time.Second, 14*time.Second
	result, err := runPlan(plan, Options{})
	require.NoError(t, err)
	require.Equal(t, 11, result.DisputedCommitCount)
	require.Zero(t, result.OwedCount+result.WaitingCount)
}

// The Byzantine replicas neither vote nor report, so the answer window must pass at every honest
// replica. Their empty blocks get split support, which delays the commits of an idle committee.
func TestSplitSlotsDoNotStopTimers(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	requireOutcome(t, buildPlan(peakClaimInterval, buildProfile(0, claim.Approve, infiniteLatency),
		sendOnlyStatuses, attackRule{Action: actionForge, Receivers: fiveHonest, Endorsees: fiveHonest},
	), claim.SemanticCommit)
}

// The same split slots make every commit wait for an anchor, and four consecutive anchors are Byzantine.
func TestSplitLeaderSlotsKeepWaitBound(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	plan := buildPlan(2*time.Second, buildProfile(0, claim.Approve, infiniteLatency),
		sendOnlyStatuses, attackRule{Action: actionForge, Receivers: fiveHonest, Endorsees: 1 << 5, blockEdit: blockEdit{ForgedBatchCount: 2}},
	)
	plan.MaxNetworkDelay = maxLocalDelay
	requireOutcome(t, plan, claim.SemanticCommit)
}

// Seven honest replicas answer, four against three. No further ballot could commit, but it could add to the dissent.
func TestWithheldVotesDelayACertainAbortOnlyUntilTheWindowEnds(t *testing.T) {
	t.Parallel()
	profile := buildProfile(dissenters, claim.Approve, infiniteLatency)
	profile.Abstaining = 1<<5 | 1<<6
	require.Greater(t, requireOutcome(t, buildPlan(peakClaimInterval, profile), claim.Abort).MaxWait, answerWindow)
}

// Eight honest replicas approve and the ninth abstains, so one withheld vote could commit.
func TestWithheldVotesDelayAnAbortAfterALastingAbstentionOnlyUntilTheWindowEnds(t *testing.T) {
	t.Parallel()
	profile := buildProfile(0, claim.Approve, infiniteLatency)
	profile.Abstaining, profile.Repeating = 1<<5, 1<<5
	require.Zero(t, requireOutcome(t, buildPlan(peakClaimInterval, profile), claim.Abort).MaxUnansweredWait)
}

// One call of one honest model outlasts the expiry, while the Byzantine replicas neither vote nor report.
func TestSlowCallDelaysOnlyItsOwnClaim(t *testing.T) {
	t.Parallel()
	var claims []*timedClaim
	_, err := runTimed(buildTestOptions(t), 2*time.Millisecond, firstFour, func(r *timedRun) {
		startAttack(newCoalition(r), completeRules(sendOnlyStatuses))
		r.submitClaim(approveQuickly)
		r.claims[0].replies[12][0].Latency = 25 * time.Second
		r.runLoad(lightClaimInterval, 5*time.Second, approveQuickly)
		claims = r.claims
	})
	require.NoError(t, err)
	for _, later := range claims[2:] {
		require.LessOrEqual(t, later.wait, waitLimit, later.claim.ID)
	}
}

// All four replicas spend their budget on signature checks, and withhold the certificates of those
// blocks for as long as the rounds stay uncollected.
func TestWithheldCertificatesKeepWaitBound(t *testing.T) {
	t.Parallel()
	requireOutcome(t, buildPlan(3*time.Second, buildProfile(0, claim.Approve, infiniteLatency), sendOnlyStatuses, attackRule{
		Action: actionForge, Receivers: fiveHonest, Endorsees: allHonest, EndorsementInterval: 3 * time.Second, blockEdit: blockEdit{ForgedBatchCount: 60},
	}), claim.SemanticCommit)
}

// Three Byzantine replicas show one block to six honest replicas and another to four, and withhold
// the certificate. Two of the six then lose their disks, one after the other has recovered, and are
// shown the second block. The simulation fails if that block becomes certifiable too.
func TestSequentialDiskLossesCertifyOneBlock(t *testing.T) {
	t.Parallel()
	const byzantine, firstSide, secondSide = 0b111, 0b1_1111_1000, 0b1_1110_0000_0000
	_, err := runTimed(buildTestOptions(t), 2*time.Millisecond, byzantine, func(r *timedRun) {
		c := newCoalition(r)
		startAttack(c, completeRules(attackRule{Action: actionDrop, Senders: 1, Receivers: allReplicas, Kinds: ^getKind("status")}))
		r.runLoad(peakClaimInterval, peakClaimInterval, approveQuickly)
		draft := block.Draft{Round: r.machines[3].process.GetRound() + 1, Parents: []replicaset.Set{firstSide | secondSide}}
		c.injectMessage(0, firstSide, wrapBlock(c.signDraft(draft)), 0)
		draft.Incarnation++
		second := wrapBlock(c.signDraft(draft))
		c.injectMessage(0, secondSide, second, 0)
		waitUntil(t, r.simulation, 3*time.Second, func() bool { return r.machines[3].process.GetRound() >= draft.Round })
		require.Positive(t, r.report.Counts[CoverageSplitSlot])

		for _, m := range r.machines[3:5] {
			r.wipeMachine(m, 0)
			require.True(t, r.runUntil(func() bool {
				c.injectMessage(0, 1<<m.index, second, 0)
				return !m.isUnrecovered
			}, pollInterval, livenessTimeout))
		}
	})
	require.NoError(t, err)
}

// The Byzantine replicas agree at once, and report that every timer has run out and that the
// slow replicas are unreachable.
func TestFalseReportsChangeNoOutcome(t *testing.T) {
	t.Parallel()
	for denying, expected := range map[replicaset.Set]claim.Outcome{0: claim.SemanticCommit, dissenters: claim.Abort} {
		plan := buildPlan(peakClaimInterval, buildProfile(denying, claim.Approve, 0), attackRule{
			Action: actionAlter, Receivers: allReplicas, Endorsees: allReplicas, blockEdit: blockEdit{FalsifiesClocks: true, OmittedParents: dissenters},
		})
		plan.Slow, plan.SlowLatency = dissenters, 3*time.Second
		requireOutcome(t, plan, expected)
	}
}

// The Byzantine replicas and five honest ones complete each round before a block of the dissenters arrives.
func TestDistantReplicasStillCount(t *testing.T) {
	t.Parallel()
	plan := buildPlan(time.Second, buildProfile(dissenters, claim.Approve, 0), attackRule{Action: actionLoad})
	plan.Distant, plan.DistantDelay, plan.Slow, plan.SlowLatency = dissenters, 100*time.Millisecond, dissenters, maxModelLatency
	require.Greater(t, requireOutcome(t, plan, claim.Abort).MaxAdmissionSpread, plan.DistantDelay/2)
}
