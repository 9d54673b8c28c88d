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

func TestDissentOfASaturatedMinorityPreventsThePayment(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	requireOnlyUndisputedOwed(t, func(r *timedRun) {
		for _, queueDelay := range []time.Duration{10 * time.Second, 16 * time.Second, 50 * time.Second} {
			r.submitClaimPair(maxModelLatency + queueDelay)
		}
	})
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
	knownissue.ExpectFailure(t, "saturated-processors-delay-claims.md", func(t testing.TB) {
		require.LessOrEqual(t, max(result.MaxWait, result.MaxUnansweredWait), unansweredWaitLimit)
	})
}

// The simulation stores no shards, so it needs a slower disk than real nodes do.
func TestDissentOfReplicasWithSlowDisksPreventsThePayment(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, syncDelay := range []time.Duration{2 * time.Second, 8 * time.Second} {
		requireOnlyUndisputedOwed(t, func(r *timedRun) {
			for index := range firstFour.All() {
				r.machines[index].syncDelay = syncDelay
			}
			r.runFor(10 * time.Second)
			r.submitClaimPair(maxModelLatency)
		})
	}
}
