package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// slownessOnset is the time after which a replica that misses every window is slow.
const slownessOnset = 17 * time.Second

// The slow replicas are heard at all times, but none of their blocks arrives in time to be ordered.
func TestReplicasOnSlowLinksAreAwaitedOnlyUntilTheExpiry(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	result := requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.impaired = firstFour
		for step := range 8 {
			r.scheduleAfter(time.Duration(step)*lightClaimInterval, func() {
				for index := range firstFour.All() {
					r.machines[index].siteDelay += time.Second
				}
			})
		}
		r.runFor(4 * time.Second)
		r.runLoad(lightClaimInterval, slownessOnset, approveQuickly)
		r.runLoad(lightClaimInterval, 2*time.Second, approveQuickly)
		require.Equal(t, 4, r.machines[12].process.GetStatus().FaultBudget.Slow)
	})
	require.Less(t, result.MaxWait, buildProductionParameters(0).expiry+500*time.Millisecond)
}

func TestDissentOfSlowModelsPreventsTheCommit(t *testing.T) {
	t.Parallel()
	const slowLatency = 12 * time.Second
	slowVerdict := claim.Approve
	getReplies := func(index int) ballotReplies {
		if firstFour.Contains(index) {
			return ballotReplies{{slowVerdict, slowLatency}}
		}
		return approveQuickly(index)
	}
	result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
		r.runLoad(lightClaimInterval, slownessOnset, getReplies)
		require.Equal(t, 4, r.machines[12].process.GetStatus().FaultBudget.Slow)
		slowVerdict = claim.Deny
		r.runLoad(lightClaimInterval, time.Second, getReplies)
	})
	require.NoError(t, err)
	require.Equal(t, map[claim.Outcome]int{claim.SemanticCommit: int(slownessOnset / lightClaimInterval), claim.Abort: 2}, result.Outcomes)
	require.Less(t, max(result.MaxWait, result.MaxUnansweredWait), slowLatency+500*time.Millisecond)
}

// The models of the returning site take three seconds for their first answers.
func TestReturningSiteDelaysClaimsOnlyUntilItsFirstAnswers(t *testing.T) {
	t.Parallel()
	result := requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.impaired = thirdSite
		r.cutLinks(thirdSite, firstSite|secondSite)
		r.runFor(absenceDelay + 1500*time.Millisecond)
		for index := range thirdSite.All() {
			r.machines[index].process.firstAnswerTime = r.now + 4*time.Second
		}
		r.scheduleAfter(time.Second, r.healPartition)
		r.runLoad(lightClaimInterval, 6*time.Second, approveQuickly)
		r.runFor(time.Second)
		require.Equal(t, 4, r.machines[0].process.GetStatus().FaultBudget.Remaining)
	})
	require.Less(t, result.MaxWait, 3*time.Second+approveQuickly(0)[0].Latency+250*time.Millisecond)
}

// An admission can wait for one fsync, and a vote for one more and then for its own.
func TestSlowDisksDelayAClaimByAtMostThreeFsyncs(t *testing.T) {
	t.Parallel()
	const syncDelay = 700 * time.Millisecond
	result := requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.impaired = firstFour
		for index := range firstFour.All() {
			r.machines[index].syncDelay = syncDelay
		}
		r.runLoad(peakClaimInterval, 3*time.Second, approveQuickly)
	})
	require.Less(t, result.MaxWait, approveQuickly(0)[0].Latency+3*syncDelay)
}
