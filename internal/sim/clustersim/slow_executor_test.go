package clustersim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
