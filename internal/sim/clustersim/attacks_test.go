package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

// The Byzantine replicas use their whole budget, and set the pace with five honest replicas. The
// other four must fetch every Byzantine block, and their models answer at the end of the window.
func TestStarvedReplicasStillCount(t *testing.T) {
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
	require.Equal(t, map[claim.Outcome]int{claim.Abort: 11}, result.Outcomes)
}
