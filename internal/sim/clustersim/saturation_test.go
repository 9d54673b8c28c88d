package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// The simulation has no admission control. A late ballot and a slow step stand for the queues of a saturated node.

func TestDissentOfASaturatedMinorityPreventsACommit(t *testing.T) {
	selection.SkipUnlessSelected(t)
	countCommits := func(dissentLatency time.Duration) int {
		result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
			r.submitClaim(func(index int) ballotReplies {
				if index > 0 && index%3 == 0 {
					return ballotReplies{{claim.Deny, dissentLatency}}
				}
				return approveQuickly(index)
			})
		})
		require.NoError(t, err)
		require.Len(t, result.Outcomes, 1)
		return result.Outcomes[claim.SemanticCommit]
	}
	require.Zero(t, countCommits(maxModelLatency+10*time.Second))
	commitCount := countCommits(maxModelLatency + 16*time.Second)
	knownissue.ExpectFailure(t, "bug-saturated-minority-loses-dissent.md", func(t testing.TB) { require.Zero(t, commitCount) })
}

func TestAdmittedClaimIsDecidedInTimeOnSaturatedNodes(t *testing.T) {
	selection.SkipUnlessSelected(t)
	result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
		for _, m := range r.machines {
			m.syncDelay = 850 * time.Millisecond
		}
		r.submitClaim(func(int) ballotReplies { return ballotReplies{{claim.Approve, maxModelLatency + 16*time.Second}} })
		require.True(t, r.runUntil(r.isEveryClaimCertified, pollInterval, 2*unansweredWaitLimit))
	})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "bug-saturated-processors-delay-claims.md", func(t testing.TB) {
		require.LessOrEqual(t, max(result.MaxWait, result.MaxUnansweredWait), unansweredWaitLimit)
	})
}

// The simulation stores no shards, so it needs a slower disk than real nodes do.
func TestDissentOfReplicasWithSlowDisksPreventsACommit(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	decideClaim := func(syncDelay time.Duration) map[claim.Outcome]int {
		result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
			r.impaired = firstFour
			for index := range firstFour.All() {
				r.machines[index].syncDelay = syncDelay
			}
			r.runFor(10 * time.Second)
			r.submitClaim(func(index int) ballotReplies {
				if firstFour.Contains(index) {
					return ballotReplies{{claim.Deny, maxModelLatency}}
				}
				return approveQuickly(index)
			})
		})
		require.NoError(t, err)
		return result.Outcomes
	}
	expected := map[claim.Outcome]int{claim.Abort: 1}
	require.Equal(t, expected, decideClaim(2*time.Second))
	outcomes := decideClaim(8 * time.Second)
	knownissue.ExpectFailure(t, "bug-slow-disk-drops-dissent.md", func(t testing.TB) { require.Equal(t, expected, outcomes) })
}
