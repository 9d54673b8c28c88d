package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

// slownessOnset is the time after which a replica that misses every window may delay no decision. A claim
// that is submitted after 15 s is then as fast as if that replica were dead, with models that take 2 s.
const slownessOnset = 17 * time.Second

// requireUndelayedClaims applies a light load, whose claims may wait only for the fast models.
func (r *timedRun) requireUndelayedClaims(t *testing.T, duration time.Duration, getReplies func(int) ballotReplies) []*timedClaim {
	t.Helper()
	firstIndex := len(r.claims)
	r.runLoad(lightClaimInterval, duration, getReplies)
	r.runFor(time.Second)
	for _, c := range r.claims[firstIndex:] {
		require.True(t, c.isCertified, c.claim.ID)
		require.Less(t, c.wait, approveQuickly(0)[0].Latency+500*time.Millisecond, c.claim.ID)
	}
	return r.claims[firstIndex:]
}

// The slow replicas are heard at all times, but none of their blocks arrives in time to be ordered.
func TestSlowLinksCostNoMoreThanDeadReplicas(t *testing.T) {
	t.Parallel()
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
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
		r.requireUndelayedClaims(t, 2*time.Second, approveQuickly)
		require.Equal(t, 4, r.machines[12].process.GetStatus().FaultBudget.Slow)
	})
}

func TestDissentOfSlowModelsDelaysNothingAndReachesAPerson(t *testing.T) {
	t.Parallel()
	slowVerdict := claim.Approve
	getReplies := func(index int) ballotReplies {
		if firstFour.Contains(index) {
			return ballotReplies{{slowVerdict, 12 * time.Second}}
		}
		return approveQuickly(index)
	}
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.runLoad(lightClaimInterval, slownessOnset, getReplies)
		slowVerdict = claim.Deny
		contested := r.requireUndelayedClaims(t, time.Second, getReplies)
		r.runFor(12 * time.Second)
		dissentCount := 0
		for _, entry := range r.log.entries {
			if entry.LateDissent != nil {
				dissentCount++
			}
		}
		require.Len(t, contested, dissentCount)
	})
}

// The models of the returning site take three seconds for their first answers.
func TestReturningSiteDelaysNoClaim(t *testing.T) {
	t.Parallel()
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.impaired = thirdSite
		r.cutLinks(thirdSite, firstSite|secondSite)
		r.runFor(12 * time.Second)
		for index := range thirdSite.All() {
			r.machines[index].process.firstAnswerTime = r.now + 4*time.Second
		}
		r.scheduleAfter(time.Second, r.healPartition)
		r.requireUndelayedClaims(t, 6*time.Second, approveQuickly)
		require.Equal(t, 4, r.machines[0].process.GetStatus().FaultBudget.Remaining)
	})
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
