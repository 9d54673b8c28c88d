package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

// The slow replicas are heard at all times, but none of their blocks arrives in time to be ordered.
func TestReplicasOnSlowLinksAreAwaitedOnlyUntilTheWindowEnds(t *testing.T) {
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
		r.runLoad(lightClaimInterval, 19*time.Second, approveQuickly)
	})
	require.Less(t, result.MaxWait, answerWindow+500*time.Millisecond)
}

func TestDissentOfSlowModelsPreventsThePayment(t *testing.T) {
	t.Parallel()
	result := requireOnlyUndisputedOwed(t, func(r *timedRun) {
		r.submitClaimPair(12 * time.Second)
		r.submitClaimPair(r.parameters.expiry + 4*time.Second)
	})
	require.Equal(t, 2, result.DisputedCommitCount)
	require.Less(t, result.MaxWait, answerWindow+250*time.Millisecond)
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
