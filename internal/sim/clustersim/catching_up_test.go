package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The restarted replicas have never been absent, and are heard long before their slow links let them catch up.
func TestReplicasThatCatchUpDelayClaimsOnlyWhileTheirLinksAreSlow(t *testing.T) {
	t.Parallel()
	result := requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		setDelays := func(delay time.Duration) {
			for index := range firstFour.All() {
				r.machines[index].siteDelay = delay
			}
		}
		r.impaired = firstFour
		for index := range firstFour.All() {
			r.crashMachine(r.machines[index])
			r.scheduleAfter(time.Second, func() { r.startMachine(r.machines[index]) })
		}
		setDelays(1500 * time.Millisecond)
		r.runFor(2 * time.Second)
		r.runLoad(lightClaimInterval, 3*time.Second, approveQuickly)
		r.runFor(time.Second)
		require.Len(t, r.listMachines(isReady), 9)

		setDelays(0)
		r.runFor(6 * time.Second)
		require.Equal(t, 4, r.machines[12].process.GetStatus().FaultBudget.Remaining)
	})
	require.Less(t, result.MaxWait, 4*time.Second+catchUpLimit, "the links are slow for 4 s after the first claim")
}
