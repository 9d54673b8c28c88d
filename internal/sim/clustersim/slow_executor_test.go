package clustersim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// The executor of one replica falls so far behind that it proposes no block, and later catches up. Three others
// are down, so every commit stays open for the ballot of that replica.
func TestReplicaWithASlowExecutorAccumulatesAndOrdersNoObsoleteVotes(t *testing.T) {
	t.Parallel()
	const slowIndex, claimInterval = 0, 200 * time.Millisecond
	var run *timedRun
	var addedRequestCount uint64
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		slow := r.machines[slowIndex]
		run, r.impaired, slow.executionDelay = r, firstFour, 100*time.Millisecond
		for _, m := range r.machines[1:4] {
			r.crashMachine(m)
		}
		r.runLoad(claimInterval, 25*time.Second, approveQuickly)
		requestCount := slow.process.requestCount
		r.runLoad(claimInterval, 15*time.Second, approveQuickly)
		addedRequestCount, slow.executionDelay = slow.process.requestCount-requestCount, 0
	})
	require.Zero(t, addedRequestCount, "the replica requests ballots while it can order none")
	for _, c := range run.claims {
		require.Len(t, run.listVotes(c.submission, slowIndex, math.MaxUint64), 1, c.claim.ID)
	}
}

func TestReplicaWithASlowExecutorNeitherDelaysDecisionsNorWithholdsBallots(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	const slowIndex, claimInterval = 0, 200 * time.Millisecond
	var voteCount int
	result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
		slow := r.machines[slowIndex]
		r.impaired = firstFour
		for _, m := range r.machines[1:4] {
			r.crashMachine(m)
		}
		r.runFor(maxDetectionDelay)
		slow.executionDelay = 100 * time.Millisecond
		r.runLoad(claimInterval, 25*time.Second, approveQuickly)
		awaited := r.claims[len(r.claims)-1]
		r.runLoad(claimInterval, 15*time.Second, approveQuickly)
		voteCount, slow.executionDelay = len(r.listVotes(awaited.submission, slowIndex, math.MaxUint64)), 0
	})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "obsolete-votes-fill-the-budget.md", func(t testing.TB) { require.Positive(t, voteCount) })
	knownissue.ExpectFailure(t, "obsolete-votes-fill-the-budget.md", func(t testing.TB) { require.Less(t, result.MaxWait, 3*time.Second) })
}
